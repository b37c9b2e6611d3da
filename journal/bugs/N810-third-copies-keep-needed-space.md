# N810: third copies kept the space of repairs, drains and rounds

**Found by** an independent test of storage, by a model.

**Symptom.** Five slices kept one copy beside 135 MB of third copies. A publish of 384 slices after one of 24 never opened. After a replacement the disks held 63 rounds instead of 74.

**Cause.** The reserve was counted in shares of the next round, which can be less than one old slice, and with the current model's slice count. A blocked repair recorded nothing.
Only the last holder in a fixed order could delete its copy, and after a replacement that was always the new aggregator.

**Fix.** A waiting round or repair sets the free space that each disk must have, and the disk that lacks it deletes its own copy. The replacement's case holds 90 rounds with
either copy count. [The design](../disk-space-on-demand.md) has the details.

**What remained.** Its test once stalled in CI. Third copies had taken the space of an ordered repair, which kept its destination and so demanded nothing. A repair now gives up a
destination that lacks its space (`demand_the_space_of_a_repair_again_that_its_destination_has_lost_since_the_order`).

**Cost.** A new leader may log one empty `ExpireRounds` before its first deletion.

**Tests.** `test_third_copies_of_large_rounds_give_their_space_to_repairs`, `test_third_copies_give_their_space_to_a_publish_of_many_more_slices`,
`test_disks_hold_as_many_rounds_after_a_replacement`, `finish_the_repairs_if_they_fit_and_open_a_round_if_that_fits_too` and `delete_a_copy_only_once_the_other_holders_ignore_earlier_leaders`.
