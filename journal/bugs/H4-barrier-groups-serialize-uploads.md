# H4: sites that were dropped twice uploaded one at a time

**Found by** an independent test of the fold, by a model.

**Symptom.** Without a spool, the round after two outages of 20 sites took 62 s instead of 4 s.

**Cause.** No pass after a barrier group got credit until the barrier's site had sent all its bytes.

**Fix.** The scheduler ignores barriers, also in rounds that opened below feature version 4, and [new rounds have
none](H3-barrier-groups-fill-disks.md).

**Test.** `test_sites_that_were_dropped_twice_delay_no_other_upload`.

**Cost.** As for H3: see [N40](N40-repeated-drops-cost-resends.md).
