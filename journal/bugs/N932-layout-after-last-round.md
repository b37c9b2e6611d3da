# N932: a layout from after `last_round` failed a finished loop

**Found by** an independent test of clients, by a model.

**Symptom.** A restarted site raised `LayoutMismatchError` for a round that it did not need.

**Cause.** The loop always downloaded the latest round.

**Fix.** It downloads no round above `last_round`.

**Cost.** Such a restart takes 2 s to learn that it has ended, and saves a download.

**Test.** `test_layout_after_last_round_does_not_fail_the_loop` in python/tests/test_site_loop_faults.py.
