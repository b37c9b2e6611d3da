# N16: a lost round was reported as unavailable

**Found by** an independent test of operator tools, by a model.

**Symptom.** One holder's disk was replaced, and both later holders were lost and removed. `fetch` gave the retryable `unavailable`, and a publish
reused the lost frozen tensors.

**Cause.** Without a reported copy, a download named the holders at the commit, even one whose complete report lacked the slice.

**Fix.** A download names such an aggregator only while it is not up, has a failed disk or an unreadable file, or has not indexed the round.

**Test.** `test_round_is_lost_although_a_holder_at_its_commit_is_up`.

**Cost.** `fetch` now also gives `data_lost` while both holders run on empty data directories.
