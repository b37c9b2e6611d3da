# N87: a rollback reported another round as its own

**Found by** an independent test of operator tools, by a model.

**Symptom.** A recovery replaced a waiting rollback by the lost commit of the same number, and `model rollback` exited 0.

**Cause.** [L12](L12-discard-drops-both-rounds.md)'s fix replaces a live round without offers, which a rollback always is.

**Fix.** The command, and the import of optimizer state, check that the committed round is a rollback to their base, and otherwise exit 4. Refusing
the import would have cost the lost round.

**Test.** `test_rollback_that_a_lost_commit_replaces_is_reported_as_aborted` in tests/test_merges.py.

**Cost.** It needs a new client.
