# N144: `recover` committed a round and deleted its result

**Found by** an independent test of restores, by a model.

**Symptom.** The coordinators were lost just after a commit. After `recover`, sites were told `committed`, the round was deleted, and `status` was healthy.

**Cause.** An aggregator stores a round's record before the head that names it. Since [K33](K33-old-records-lost-in-restore.md)'s fix it reported such a file among its
old records, and the import deleted the result, because the head did not list it as kept.

**Fix.** A recovery reads only the records of rounds that have ended in the head, and no page beyond the head's. Without a head the commit was never confirmed, so the round aborts.

**Test.** `test_recovery_does_not_commit_a_round_whose_record_precedes_its_head`.

**Cost.** None.
