# N890: The playbook could not reinstall a machine with its disk

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** After a new operating system gave the service user another ID, the node kept exiting with `Permission denied`.

**Cause.** The playbook changed the owner of two directories, and not of their contents.

**Fix.** If `config.toml` has another owner, it changes that of the node's whole directory. Other runs do not walk the data.

**Tests.** `test_playbook_takes_over_a_kept_disk_of_another_user_id` in tests/test_playbook.py.
