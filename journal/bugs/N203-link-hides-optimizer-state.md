# N203: `model publish` of a link skipped the optimizer state

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** `latest.safetensors` linked to downloaded weights of an archive. Its publish exited 0 without the state, and the next round started with zero momentum.

**Cause.** The state's name was derived only from the given path.

**Fix.** Without a state beside the link, that beside its target counts.

**Test.** `test_state_is_found_beside_the_target_of_a_link` in tests/test_archive_state.py.

**Cost.** None.
