# H13: an owner that could not copy its input stalled the round

**Found by** an independent test of recorded histories, by a model.

**Symptom.** An aggregator that could not dial its peers owned slices whose base it lacked. The round outlasted its overtime, and `status` said
`healthy`.

**Cause.** Only replicas had a timer. The copy of a base or of an accepted checkpoint to its owner was ordered without one.

**Fix.** Input copies use the same timer. After 15 s without bytes in an idle cluster, the owner is excluded and its slices move. `status` is degraded
while any copy of the live round is stalled.

**Test.** `test_slices_move_from_an_owner_that_cannot_copy_their_base`. The case that showed the bug commits after 22 s.

**Cost.** An exclusion ends with its round, so each round pays the 15 s until the network is corrected.
