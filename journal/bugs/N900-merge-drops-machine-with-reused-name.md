# N900: a merge dropped an aggregator whose name both logs had added

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** Both logs had added `a4` and `a5`, at different addresses. `recover` exited 0, and a round with both copies on the lost log's two machines read as `data_lost`.

**Cause.** A merge kept the restored log's specification of a name without comparing the other.

**Fix.** `recover` exits 3 and names both addresses. A certificate has the name, so only one machine can be the member. `--skip-silent` goes on and deletes nothing, and `status` then asks to add the other
machine under a new name, on its data directory.

Of two reports under one name, the leader now keeps the head that its log lacks. It kept the one with more timelines, which could hide a lost log.

**Cost.** That manual step.

**Test.** `test_merge_names_two_machines_of_one_name_and_loses_none_of_their_copies` in tests/test_merge_conflicts.py follows it to a readable round.
