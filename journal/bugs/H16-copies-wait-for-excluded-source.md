# H16: each copy first waited for an unreachable source

**Found by** an independent test of recorded histories, by a model.

**Symptom.** The others could not dial one aggregator. An optimizer round of 512 slices took over 160 s, although every input had a reachable copy.

**Cause.** Each order began with its first source, and learned nothing from the timeouts of other orders or from the exclusion.

**Fix.** The leader lists excluded sources and failed disks last. An aggregator remembers when each source last failed, other than by a busy reply,
and starts with the one that failed least recently.

**Test.** `test_one_timeout_of_a_source_makes_all_copies_use_the_other`. The case that showed the bug commits after 11 s.

**Cost.** None measured.
