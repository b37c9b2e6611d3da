# M2: the site loop never loaded a model that returns copies

**Found by.** An independent test of the Python package, by a model.

**Symptom.** An FSDP1 site, or one with a PEFT prompt adapter, committed its random initialization.

**Cause.** The loop wrote into the tensors of `state_dict()`, which were copies.

**Fix.** The loop lists the model twice and compares the addresses. A module with copies is loaded with `load_state_dict`, and read back. A
function that returns copies is refused.

**Test.** `test_state_dict_of_copies_is_loaded_or_refused` in python/tests/test_site_loop_start.py.
`test_fsdp1_module_is_loaded_by_the_loop_and_refused_as_a_target` in python/tests/test_ranks.py.

**Cost.** Two state dicts exist at once at the start, and such a module is listed once more in each iteration. FSDP1 needs `group=`.

**Failed attempt.** FSDP1 with `rank0_only=True` deadlocked in `load_state_dict`, as a second test by a model showed. It is now refused.
