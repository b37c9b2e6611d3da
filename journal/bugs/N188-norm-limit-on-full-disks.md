# N188: setting `--max-norm` aborted a round on full disks (partly fixed)

**Found by** an independent test of disk limits, by a model.

**Symptom.** The disks only just admitted a round. The limit was set after every site had offered and some sums were sealed. Their owners became `disk_failing`, the
slices moved every 10 s, and the round aborted at its deadline for lack of space.

**Cause.** An owner [computes a sum again](K21-understated-norm.md) if it lacks the norms of its sites, and keeps the stored one meanwhile. No admission counts that space.

**Fix.** A limit applies only to later offers. So a leader that has seen a round closed without the check does not start it in that round.

**Test.** `test_norm_limit_after_the_last_offer_needs_no_disk_space`. `test_norm_limit_that_is_set_during_the_uploads_keeps_earlier_offers` now has an open round too, so that it
still covers the start of the check.

**Cost.** None.

**Open.** The limit is set while the round is open and has sealed sums, or a new leader starts the check. `test_norm_limit_in_an_open_round_needs_no_disk_space` is the expected failure.

| Not built | Why |
|---|---|
| Deleting the stored sum first | An acceptance that is in flight may count it, and would commit with one copy |
| Charging the space at each admission | It would refuse rounds that fit, on clusters that never set the limit |
| Measuring without writing a sum | Later passes read their upstream from the task's file, so it needs a second kind of task |
