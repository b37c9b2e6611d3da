# N883: The playbook installed a removed coordinator

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** While the cluster had no leader, the playbook gave the wiped machine of a removed coordinator its configuration, with the CA's key, and started it.

**Cause.** It took a missing leader for a cluster that had never started. For the same reason it could copy the first log entry to a wiped member of a running cluster.

**Fix.** Without a leader it starts the enabled units and asks again. If there is still none, it fails, unless the operator names the members or this is the first installation. That needs a marker
which `init` writes and the first sight of a leader deletes, a run on all hosts, and machines that look like a first run. The marker alone is wrong after a manual installation, and the
machines alone after all have been wiped. Dropping removed nodes from the inventory was rejected, because `node remove` needs no cluster directory.

**Cost.** Reinstalling a majority of the coordinators needs `shardfold_members`.

**Tests.** `test_playbook_without_a_leader_installs_no_removed_node` in tests/test_playbook.py.
