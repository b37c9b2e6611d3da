# N95: the checks of cold rounds hid a stalled copy

**Found by** an independent test under random faults, by a model.

**Symptom.** In a cluster with cold rounds, [H13](H13-input-copies-never-time-out.md) and [H14](H14-sent-bytes-count-as-progress.md) were back: a round stalled for good,
nothing was excluded, and `status` was healthy.

**Cause.** Any change in an aggregator's number of sums counted as progress of its copies. The leader lists a batch of cold rounds every 10 s, and a stall takes 15 s.

**Fix.** Besides received bytes, only a new sum counts that was ordered as a copy or belongs to the live round.

**Test.** tests/test_stalled_copies.py, `test_checks_of_cold_rounds_do_not_hide_a_stalled_copy`.

**Cost.** None.
