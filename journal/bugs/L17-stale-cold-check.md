# L17: a returning aggregator skipped the check of cold rounds

**Found by** an independent test of durability, by a model.

**Symptom.** A paused aggregator returned after its replacement had been lost. `status` said `healthy`, although the rounds that had become cold
meanwhile had one copy.

**Cause.** The leader remembered the set of aggregators with which all cold rounds were replicated, and skipped the check when that set returned. It
did not remember which rounds were cold then.

**Fix.** The leader keeps the rounds with the fingerprint, and checks all others. A round counts as checked at its eviction only if the aggregators
still match the fingerprint.

**Test.** `check_the_rounds_that_became_cold_while_an_aggregator_was_silent`.

**Cost.** One more compressed set of round numbers in the leader.
