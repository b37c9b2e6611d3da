# N847: Healthy ranks timed out while rank 0 sent the list of parts

**Found by** an independent test of large sizes, by a model.

**Symptom.** With 18,867 tensors, all ranks raised `lost rank 0 of this site`, while rank 0 sent at the rate of its link. Its memory grew with the square of the ranks.

**Cause.** The silence timeout applied to a whole message, and each link copied the whole list.

**Fix.** A gather travels in pieces of 64 KiB, which each link cuts from one shared string. Each piece is a sign of life.

**Cost.** The ranks of one site need the same release. Each rank still receives every rank's list, about 175 bytes for each part, so rank 0's traffic grows with the square of the ranks.

**Test.** `receive_a_list_of_parts_for_longer_than_the_timeout` in crates/client/tests/ranks.rs.
