# A10: a cancelled `node add` left a member without files

**Found by** an independent test of keys and membership, by a model.

**How it showed.** On a local cluster, the repeated command added another node, and the first stayed `down`.

**Cause.** The log entry precedes the files, and the next name was chosen after all members.

**Fix.** The repeated command completes a member of its role that has no files, under that member's name and address.
A test of this fix, by a model, found that it also recreated a drained node whose directory was deleted. Such a node is now skipped.

**Test.** `test_node_add_does_not_recreate_a_drained_node` and `test_repeated_node_add_completes_a_cancelled_one` in `tests/test_renewal.py`.

**Cost and limits.** A command that was cancelled after it wrote the files has added its node. `local start` starts it.
