# K21: a modified client could understate its norm

**Found by.** A review of the documents, by a model.

**Symptom.** With `--max-norm 2`, an update of norm 64 was committed after an offer that stated 1.

**Cause.** Aggregators checked each value against the offered magnitude, and nobody computed the norm.

**Fix.** From feature version 5, while `--max-norm` is set, the job that adds a block also sums its squares. A task records each site's norm for its slice
once the bytes match the offer, and the owner reports the total of its slices. The leader accepts no site until the figures cover every slice, and drops one
whose norm is above both the limit and its offer. It needs nothing from the client. Three rules make the figure exact:

- Nothing is rebased, because a site could send other values in its masked lanes.
- An owner computes a stored sum again if it lacks the norms of its sites, as after a restart or a move. If the two differ, the round aborts (K16).
- The leader ignores a report that lists a slice that has moved, so no value counts twice.

**What failed.** Measuring blocks as they arrive kept rebasing, but gave only a lower bound: a restart or a lost slice reset it, and a resend could differ.

With the limit toggled at random in the simulator's seeds, the first version stalled in 3 of them. One cause was a sum that the owner had set aside and
that was then accepted, so that no copy was ordered. The other was a sealed but unmeasured checkpoint that superseded the earlier ones, whose acceptance had to
free the disk for it. After those fixes seeds 0 to 5,999 and 10,400 to 10,799 passed. That toggle is not in the fixed seeds.

**Tests.** In tests/test_update_rules.py: `test_site_that_understates_its_norm_is_dropped`, `test_norm_of_a_sum_from_before_a_restart_is_measured_again`,
`test_true_norm_at_the_limit_survives_moved_slices` and `test_norm_limit_that_is_set_during_the_uploads_keeps_earlier_offers`.
`test_no_pass_is_rebased_under_a_norm_limit` is in tests/test_rebasing.py.

**Cost.** Only under `--max-norm`, and not timed: one more pass over each block, the resends of [a round without rebasing](../rebasing.md#against-chained-passes),
and no acceptance while a slice's owner has not measured it.
