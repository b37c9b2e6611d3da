# N165: a scheduled round aborted during an outage of all aggregators

**Found by** an independent test of [N143](N143-announced-round-reused.md)'s fix, by a model.

**Symptom.** A round opened while every aggregator was down. No waiting site learned of it, and it aborted at its cutoff.

**Cause.** `round next` waited without limit for an aggregator to store the opening, while the cutoff ran.

**Fix.** It goes on once confirmations have stalled for 1 s.

**Test.** `test_announcement_waits_briefly_for_an_aggregator_to_store_the_opening`.

**Cost.** In such an outage sites learn of the round up to 2 s late, and N143 remains.
