# N165: a scheduled round aborted during an outage of all aggregators

**Found by** an independent test of [N143](N143-announced-round-reused.md)'s fix, by a model.

**Symptom.** A round opened while every aggregator was down. No waiting site learned of it, and it aborted at its cutoff.

**Cause.** `round next` waited without limit for an aggregator to store the opening, while the cutoff ran.

**Fix.** Release 0.6.0 went on once confirmations had stalled for 1 s, which left N143 open. Now the cutoff starts with the round's logged announcement.

**Test.** `test_cutoff_of_a_withheld_round_starts_with_its_announcement`.
