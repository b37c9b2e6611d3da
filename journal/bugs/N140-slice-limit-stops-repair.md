# N140: at its slice limit, an aggregator received no repair during a round

**Found by** an independent test, by a model.

**Symptom.** Two aggregators with `memory_limit = "64MB"` had the 166 slices that it admits, and ran scheduled rounds back to back. After one disk was wiped,
about 10 of 664 slices were repaired between two rounds, so the kept rounds stayed on one disk. With 165 slices the cluster was healthy after 34 s.

**Cause.** The destination of any unplanned copy needed room for one more slice under its limit, and admission fills that limit.

**Fix.** Only a copy of the live round needs that room. A repair adds no slice to the round, and the limit never bounded how many repairs an aggregator receives.

**Test.** `repair_during_a_round_that_fills_the_slice_limit`.

**Cost.** None. During a round, an aggregator still receives one repair at a time.
