# N63: `node add` signed with an outdated `authority.toml`

A review of the deploy commands, by a model, found it. With a copy of `authority.toml` from before `ca rotate`, `node add` made a member whose
certificate the cluster refuses after `ca retire`. A coordinator also got the old CA's key.

Only `ca rotate` compared the file with the cluster's CA. `node add` now does so before it changes anything.

`test_node_add_needs_the_current_authority_and_passes_on_the_retirement` in tests/test_keys.py covers it. The fix costs one request.
