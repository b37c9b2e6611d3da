# K32: an interrupted publish left weights without their optimizer state

**Found by** a review of the documented limits, by a model.

**Symptom.** The second round of a publish from an archive stayed live until `round abort`. An optimizer could then continue from the first
round, with zero state.

**Cause.** No timer covered a round without sites, and the first round looked like any publish.

**Fix.** The publisher's polls are that round's heartbeat, and it aborts after the site timeout. The first round is marked before its offer,
and an optimizer refuses it as a base. This entry does not cover the exchange of ranks.

**Test.** `test_interrupted_import_aborts_and_no_optimizer_continues_without_its_state`, which fails on 0.3.0.

**Cost.** One more action record. The mark needs feature version 4 and a 0.4.0 client.
