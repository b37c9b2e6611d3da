# N884: A refused `settings set` changed settings

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** `--read-access all --site-timeout 0s` exited 2, and had opened read access.

**Cause.** The command sent up to five requests, one for each generation of settings.

**Fix.** It sends one `ChangeSettings`, which applies all values or none. `ca rotate` had the same fault (N887). `site add`, `site invite` and `node add` send one request for each batch or node, check
their input first, and can be repeated.

**Cost.** The command needs feature version 7. `audit actions` names every such change `change_settings`.

**Tests.** `test_settings_with_one_invalid_value_change_none` in tests/test_refused_commands.py.
