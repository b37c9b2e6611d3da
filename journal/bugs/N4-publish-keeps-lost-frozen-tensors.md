# N4: A publish relied on frozen tensors that were lost

**Found.** An independent test of the operator's tools, by a model. After both holders of a frozen slice restarted with empty
disks, `model publish` of a site's whole copy exited 0 with a round that could not be fetched.

**Cause.** The publish took any listed holder as proof that the slice was stored. The leader listed the holders at the commit
(N16), and it lists aggregators that are down.

**Fix.** With N16, an aggregator that has reported without the slice is not listed. The publish also needs a working holder for
each slice, and otherwise stores the frozen tensors again. It waits for the first reports to a new leader, so that an election
alone changes no model.

**Test.** `test_publish_stores_frozen_tensors_that_no_holder_can_serve` in `tests/test_frozen_tensors.py`, with holders that are
empty or down. Both cases fail with 0.3.0.

**Cost.** A publish while all holders of a slice are down sends the frozen tensors, and counts as a change of the model.
