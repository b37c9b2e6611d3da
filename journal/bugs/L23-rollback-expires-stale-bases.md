# L23: a rollback expired the rounds that `--max-staleness` keeps

**Found by** an independent test of storage, by a model.

**Symptom.** Under `--keep-rounds 1` and `--max-staleness 3`, a rollback left one kept round instead of four.

**Cause.** Retention used the last round's staleness, which is 0 for a rollback or a publish.

**Fix.** From feature version 4, the staleness of the last round with sites stays in force across those. The newest K + 1 rounds are kept,
as promised; an older ancestor of the target is still a valid base, but may be deleted.

**Test.** `test_rollbacks_keep_the_rounds_that_max_staleness_requires`, which fails on 0.3.0.

**Cost.** A publish or rollback no longer frees those rounds.
