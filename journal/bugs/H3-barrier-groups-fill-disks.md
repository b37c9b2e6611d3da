# H3: no round opened after the same sites were dropped twice

**Found by** an independent test of the fold, by a model.

**Symptom.** 20 of 40 sites were dropped in two rounds. Every later round was refused with `disk_full`, on disks that were 89% free.

**Cause.** Each such site got a barrier group, which is never a checkpoint, and an owner needs space for every pass up to the next checkpoint. Only a
committed round resets a site's drop count.

**Fix.** From feature version 4 on, a round's groups do not depend on earlier drops. Older log entries keep their groups.

**Test.** `test_round_fits_after_the_same_sites_were_dropped_twice`.

**Other attempts.** A bound on the barrier groups was rejected. One barrier already splits a group in three, so disks that hold the plain round could
still refuse every later one, and it still doubles the upload time ([H4](H4-barrier-groups-serialize-uploads.md)).

**Cost.** A site's third drop caused resends like its first, until the fix of [N40](N40-repeated-drops-cost-resends.md). In the only [measurement](../figures-0.1.0.md#sites-that-fail-in-every-round), barriers
saved 100 MB of resends and made the round take 21.8 s instead of 14.3 s.
