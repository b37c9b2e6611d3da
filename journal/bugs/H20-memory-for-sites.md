# H20: memory grew with the site count

**Found by** an independent test of scale, by a model.

**Symptom.** 10,000 to 14,000 sites took 76 to 85 MB under a cap of 64 MB.

**Cause.** A pending site's state, about 2 kB, was in no budget. The connection counter of every site that had ever connected also stayed.

**Fix.** Each invited site is charged 2 kB, like the slices of [H1](H1-sites-times-slices.md), and idle counters are freed. At 64 MB, 5,000 sites
with 16 slices peaked at 53 MB, and 6,200 with 2 slices at 56 MB (updates of 400 kB, one run each).

**Failed attempts.** The first budget gave sites 4 MB of the fixed memory. It refused rounds that had run far below the cap, such as 5,000 invited
sites of which 160 upload, so it is now 11 MB. That share rests on the slack of the other budgets (K15): many pending sites beside full block pools
and many readers are unmeasured.

**Test.** tests/test_site_memory.py, and `hold_the_documented_sizes` in crates/core/src/slice_memory.rs.

**Cost.** A round has under 6,500 sites at 64 MB, and under 30,500 at 256 MB.
