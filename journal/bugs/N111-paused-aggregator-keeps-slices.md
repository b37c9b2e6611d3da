# N111: an aggregator that was paused most of the time kept its slices

**Found by** an independent test of recurring faults, by a model.

**Symptom.** With one aggregator paused for 1.6 s of every 1.65 s, a round of 12 s took 142 s, and 137 s with 0.4.0. No slice moved, no site was dropped, and
the result was correct. Pauses of 1.9 s moved the slices, and the round took 23 s.

**Cause.** Each pause is shorter than `REPORT_TIMEOUT_MS`, so the aggregator never counts as down. Its rate was measured on the clock that charges sites, which counts
at most 200 ms of a pause. After 40 s that clock showed 5 s, the shortest measurement, and the rate was eight times too high.
Also, `plan_load_shedding` had no median if the other owners had finished in under 5 s, however slow the last one was.

**Fix.** Reports have `paused_ms`, and the rate includes it. One pause counts for at most 2 s, one sample, so the peak rate of an aggregator that has hung once stays high.
An owner that has finished without a measurement contributes its mean rate to the median.

**Regression.** In an independent review, by a model, the process test missed its limit of 50 s in 11 of 27 runs on a loaded machine, and most passes were near it.
Both slices had left the paused aggregator after 9 s. The review traced it to the fix of [N139](N139-low-max-egress-stops-copies.md): a copy read only 20 ms
of `max_ingress` at a time, so little arrived between two pauses. It now reads 250 ms. The test then passed 12 of 12 runs on a loaded machine, in 24 to 29 s with its setup.
Without that change, 1 of 3 runs beside them failed.

**Copies.** Its few bytes kept the copies to it from timing out. A copy to an aggregator that has been paused for over 3 s, and for most of the round, now gets a second destination at once
(`add_a_second_destination_at_once_beside_one_that_is_mostly_paused`).

**What remains.** It still delays the round until its slices move, and as the only source of a sum. No series of runs shows that the limit always holds.

**Tests.** `move_slices_from_a_mostly_paused_aggregator_although_the_others_finished_at_once`. The process test is an expected failure again, with its limits and workload unchanged:
tests/known_issues/test_pauses.py.

**Cost.** A field in the reports. A short round with one slow aggregator now moves slices, and so has resends, if that gains 5 s.
