# N808: the replacement of an aggregator stopped all rounds

**Found by** an independent test of storage, by a model.

**Symptom.** After `node add`, `drain` and `remove` on disks that were 78% full, both old disks had 30 kB free and the new one 20 MB. No round opened again.

**Cause.** A drain's copies ignored the reserve even if another disk had space, and no copy ever moved.

**Fix.** A repair takes a disk that keeps two shares of the next round free, or else one, before any other. If a round still does not fit, copies move. [The design](../disk-space-on-demand.md) has the details.

**Cost.** A repair waits for a busy disk with space, where it used to take an idle one without.

**Tests.** `test_rounds_continue_after_a_replacement_on_nearly_full_disks`, `test_one_added_aggregator_gives_all_its_space_to_full_disks`
and `open_a_round_exactly_if_it_fits_beside_two_copies_of_the_kept_rounds`.
