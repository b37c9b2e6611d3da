# N901: the base of a live round without an optimizer could be deleted

**Found by** an independent test of the core, by a model.

**Symptom.** `round delete` or retention removed the base of an open round. A site without a copy could not join it.

**Cause.** Only a base that the round's step reads was spared.

**Fix.** From feature version 8 on, every live round keeps its base and its stale bases.

**Cost.** Those rounds stay until the round ends.

**Test.** `bases_of_the_live_round_are_neither_deleted_nor_expired` in `cluster/tests.rs`.
