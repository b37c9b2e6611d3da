# N960: Retention deleted the base of a running `verify`

**Found by** independent tests of the core and of the clients, by models.

**Symptom.** Under `--keep-rounds 2`, one further commit made `verify` of an optimizer round exit 5. The error was marked retryable, and no repetition could succeed.

**Cause.** `verify` released the base's pin at once and read the base last, which at production's size is hours later. Every failed read became `unavailable`.

**Fix.** It renews the pin until it ends. If `round delete` removes the base all the same, the error is `expired`. The cost is that retention keeps one more round meanwhile, as for a download.

**Tests.** tests/test_verify_retention.py.
