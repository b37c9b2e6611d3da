# N56: a merge kept a deleted round without its slices

**Found by** an independent test of operator tools, by a model.

**Symptom.** After `--skip-silent` and a merge, a round that `round delete` had removed was the latest, and `fetch` gave `data_lost`.

**Cause.** A merge of diverged logs applies no deletion, because it could not tell an operator's from retention's.

**Fix.** From feature version 5, the state and each head list the rounds that `round delete` removed. A merge repeats those, except for a pinned round
or needed frozen tensors.

**Kept on purpose.** A round that only the lost log's retention deleted stays if the merged retention is longer, since the other aggregators may have
all of it. If they do not, `status` reports it as lost until `round delete`.

**Test.** `test_merge_keeps_a_deleted_round_deleted_unless_it_is_pinned` in tests/test_merges.py.

**Cost.** A few bytes in each head.
