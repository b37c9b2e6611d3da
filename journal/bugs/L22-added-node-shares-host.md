# L22: `node add` put both copies on one host

**Found by** an independent test of access control, by a model.

**Symptom.** `node add` with an inventory of only the new node accepted a second failure domain on a member's host, and rounds committed with both
copies there.

**Cause.** Hosts and the spelling of domains were compared only within the inventory file.

**Fix.** Each new node is also compared with the cluster's members, before any node is added. A test of this fix, by a model, bypassed it with two
concurrent commands, so `node add` locks its directory. Commands on different copies of that directory still passed: all 4 of 4 on a slow link.

From feature version 7 the same check also runs when the entry is applied. A check of the request on the leader would not do, because the
other additions may be proposed and not applied yet. Loopback addresses are exempt in both places, so a local cluster needs no flag in its state.

**Tests.** tests/test_firewalls.py, `test_added_aggregator_has_the_failure_domain_of_a_member_on_its_host`, tests/test_node_add.py, and
`host_gets_one_failure_domain_from_feature_version_7`.

**Cost.** A host changes its domain only after its aggregators are removed.

**Merges.** An independent test of restores, by a model, added one aggregator of a host in each of two logs. After the merge, 6 of 96 slices of a round were on that host alone. From feature version 8 on,
the lost log's node gets the member's domain, and is drained. A drain alone would count both copies until its end, and the new domain alone would separate the node from others of its declared one. The merge also ends drains that leave fewer than two domains, and `status` names such nodes.
`test_merge_gives_the_aggregators_of_one_host_one_failure_domain` in tests/test_merge_conflicts.py shows it.
