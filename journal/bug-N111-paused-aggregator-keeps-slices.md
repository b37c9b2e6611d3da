# N111: an aggregator that is paused most of the time keeps its slices

**Found by** an independent test of recurring faults, by a model.

**Symptom.** With one aggregator paused for 1.6 s of every 1.65 s, a round of 12 s took 142 s, and 137 s with 0.4.0. No slice moved, no site was dropped, and
the result was correct. With 0.03 s between the pauses, one round had not ended after 150 s, and another took 56 s. Pauses of 1.9 s moved the slices,
and the round took 23 s.

**Cause.** Each pause is shorter than `REPORT_TIMEOUT_MS`, so the aggregator never counts as down. Why `plan_load_shedding` does not move its slices is unknown.

**Fix.** Open. None was tried.

**Test.** `test_round_meets_its_deadline_with_a_mostly_paused_aggregator` in tests/known_issues/test_pauses.py is an expected failure. With pauses of 2.5 s,
it passes in 22 s.
