# N67: one restored coordinator blocked every election

**Found by** an independent test of restores, by a model.

**Symptom.** After `backup restore` on one of three stopped coordinators and a start of all, no leader was elected, although two disks were intact.

**Cause.** A restored log has a far higher term, so it became the floor of the others' restart gates. Its owner has other Raft IDs, and could not lead them.

**Fix.** A gate counts a restored log that no leader has continued as an empty disk. The intact majority elects a leader, and the restored coordinator rejoins it.

**Test.** `test_intact_majority_elects_a_leader_beside_one_restored_coordinator`.

**Cost.** None.
