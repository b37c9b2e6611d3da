# N188: setting `--max-norm` aborted a round on full disks (fixed)

**Found by** an independent test of disk limits, by a model.

**Symptom.** The disks only just admitted a round. The limit was set after some sums were sealed. Their owners became `disk_failing`, the
slices moved every 10 s, and the round aborted at its deadline for lack of space.

**Cause.** An owner [computes a sum again](K21-understated-norm.md) if it lacks the norms of its sites, and keeps the stored one meanwhile. No admission counts that space.

**First fix.** A leader that had seen the round closed without the check did not start it. That missed an open round, and a new leader.

**Fix.** From feature version 7, a round stores `--max-norm`, `--require-content-proof` and `--max-norm-ratio` when it opens. It replaces the first fix.
A round that opened before the upgrade still follows the current settings.

**Test.** `test_norm_limit_in_an_open_round_needs_no_disk_space`, `test_norm_limit_after_the_last_offer_needs_no_disk_space` and `test_norm_limit_is_fixed_when_a_round_opens`.

**Cost.** A change reaches the live round no more. `--max-magnitude` still does, because it needs no measurement.

| Not built | Why |
|---|---|
| Deleting the stored sum first | An acceptance that is in flight may count it, and would commit with one copy |
| Charging the space at each admission | It would refuse rounds that fit, on clusters that never set the limit |
| Measuring without writing a sum | Later passes read their upstream from the task's file, so it needs a second kind of task |
