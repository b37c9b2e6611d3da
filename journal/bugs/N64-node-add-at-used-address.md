# N64: `node add` accepted the address of a running member

A review of the deploy commands, by a model, found it. Addresses were compared only within the inventory, so one that listed only the new nodes
could add a member that nobody can reach. Its name cannot be used again.

`node add` now refuses the `address` or `public_address` of a member, unless that is down or draining: the replacement of a lost machine may
reuse them, and must be added before the second-to-last aggregator can be removed. Behind a gateway only `address` is compared.

`test_node_add_refuses_an_address_of_a_running_member` in tests/test_node_add.py covers it. The fix has no cost.
