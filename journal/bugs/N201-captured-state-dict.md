# N201: the site loop submitted a state dict that its module did not use

**Found by.** An independent test of the clients, by a model.

**Symptom.** `SiteLoop(client, module.state_dict())` committed the untrained base in every round if the module was FSDP1's, or was later converted
with `.to()`.

**Cause.** The loop finds copies by listing the model twice, and a mapping gives the same tensors each time.

**Fix, for FSDP1.** The loop refuses its state dict with the check of `fetch_into`, if the process has a process group.

**Failed attempt.** Without that condition, the loop refused a checkpoint file that FSDP1 had saved, as a second test by a model showed.
`test_state_dict_from_a_file_of_fsdp1_is_trained_directly` covers that. A function that returns a captured state dict is not checked.

**Open, for `.to()`.** A state dict has no reference to its module, and its tensors stay valid. Nothing separates it from a mapping that a program
trains directly and has not changed in this iteration, which is legal. No fix was tried.

**Tests.** `test_fsdp1_module_is_loaded_by_the_loop_and_refused_as_a_target` in python/tests/test_ranks.py, and the expected failure
`test_state_dict_that_its_module_stops_using_is_not_submitted` in python/tests/test_site_loop_start.py.

**Cost.** A program that copies between FSDP1's state dict and its module in each iteration, or trains such a file in a process with a group,
must detach the tensors first, as the error says.
