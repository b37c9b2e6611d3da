# N887: A refused `ca rotate` rewrote authority.toml

**Found by** an independent test of access rules, by a model.

**Symptom.** With a `reader` or `rounds` profile, the command was refused after it had added a CA to the file. `node add` then failed.

**Cause.** The key is saved before it is sent, and the first request that needs the role `admin` is the one that sends it.

**Fix.** The command checks the profile's role first.

**Tests.** `test_rotation_without_the_admin_role_keeps_the_authority` in tests/test_refused_commands.py.
