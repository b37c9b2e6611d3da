# N201: the site loop submitted a state dict that its module did not use

**Found by.** An independent test of the clients, by a model.

**Symptom.** `SiteLoop(client, module.state_dict())` committed the untrained base if the module was FSDP1's, or was converted with `.to()`
after the call. So did a full state dict of FSDP2.

**Cause.** The loop found copies by listing the model twice, and a mapping gives the same tensors each time.

**Fix.** `submit` refuses a tensor that is unchanged and belongs to no module, while a module has trained its counterpart
([trained-copies.md](../trained-copies.md)). The refusal of an update that equals its base is not enough: `.to(memory_format=...)` leaves the
biases in use, and `.to(dtype)` the integer buffers.

**Earlier fix, removed.** The constructor refused the marks of FSDP1 in a process with a process group. That missed a function that returns
the captured mapping, and refused programs that copy in both directions.

**Tests.** `test_tensors_that_their_module_stops_using_are_refused` and its neighbours in python/tests/test_site_loop_models.py, and
`test_full_state_dict_of_fsdp_is_refused_and_its_module_trains` in python/tests/test_site_loop_frameworks.py.
