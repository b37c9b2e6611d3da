# N27: a read error other than `EIO` was never repaired

**Found by** an independent test of recorded histories, by a model.

**Symptom.** A running aggregator kept reporting a sum whose reads failed with another code.

**Cause.** That of [L18](L18-corrupt-inode.md).

**Fix.** That of L18.

**Test.** `test_corrupt_inode_is_repaired`, without a restart.

**Cost.** As for L18.
