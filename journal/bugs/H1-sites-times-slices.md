# H1: memory grew with sites times slices

**Found by** an independent test of the fold, by a model.

**Symptom.** 1,800 sites and a large admitted `--slices` took 145 MB under a cap of 96 MB, and 495 MB under 256 MB.

**Cause.** Each pending site keeps a proven digest for each owned slice, in a B-tree. No budget had it.

**Fix.** A digest is 24 bytes in a vector of exact size. Each site adds 32 bytes to the charge of each owned or replicated slice, in the check at the
opening, in placement and in the aggregator's credit. With two aggregators, updates of 400 kB and 1% of the sites absent, the most admitted slices for
1,800 sites, 135, peaked at 43 and 45 of 64 MB in two runs.

**Failed or rejected.** Requesting each proof only at its seal would need no memory. It was not built, because a site whose bytes are all spooled
would then have to be connected again, and would need a timeout for that.

**Test.** tests/test_site_memory.py, and `hold_the_documented_sizes` in crates/core/src/slice_memory.rs.

**Cost.** Rounds with many sites admit fewer slices: 750 instead of 4,166 for each aggregator at 256 MB and 2,000 sites.
