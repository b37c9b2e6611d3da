# L22: `node add` put both copies on one host

**Found by** an independent test of access control, by a model.

**Symptom.** `node add` with an inventory of only the new node accepted a second failure domain on a member's host, and rounds committed with both
copies there.

**Cause.** Hosts and the spelling of domains were compared only within the inventory file.

**Fix.** Each new node is also compared with the cluster's members, before any node is added. A test of this fix, by a model, bypassed it with two
concurrent commands, so `node add` now locks its directory. Commands on different copies of that directory are not excluded.

**Test.** tests/test_firewalls.py, `test_added_aggregator_has_the_failure_domain_of_a_member_on_its_host`, and tests/test_node_add.py.

**Cost.** A host changes its domain only after its aggregators are removed.

**Open.** The check is in the client, because the nodes of a local cluster share a host on purpose. The expected failure is
`test_additions_from_copies_of_the_directory_give_one_host_one_failure_domain` in tests/known_issues/test_concurrent_commands.py.
