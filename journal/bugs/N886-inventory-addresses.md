# N886: An inventory address became another address

**Found by** independent tests of access rules and of real inventories, by models.

**Symptom.** `192.0.2.010` became `192.0.2.8`, and Ansible evaluated `{{7*7}}.example`.

**Cause.** Addresses were parsed as the host of a URL, which permits octal numbers, fewer than four parts, and braces.

**Fix.** An IPv4 address must be written as it prints. A host name has the characters of a node's name. The gateway's address has the same rule.

**Tests.** `test_init_names_the_inventory_defect` in tests/test_deploy.py.
