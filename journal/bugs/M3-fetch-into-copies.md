# M3: `fetch_into` wrote into copies

**Found by.** An independent test of the Python package, by a model.

**Symptom.** `fetch_into(model.state_dict())` of an FSDP1 module returned, and left the module unchanged.

**Cause.** That state dict has clones of the parameters.

**Fix.** FSDP1's state dicts are refused. Otherwise the call releases its target, and raises if that frees a PyTorch tensor that it wrote.

**Not done.** Unmarked copies that the caller keeps cannot be told from a staging buffer.

**Test.** The tests of M2.

**Cost.** A program that fetched into FSDP1's state dict and then loaded it must pass a dict of the tensors' `detach()`.

**Failed attempt.** Checking only FSDP1's mark on full tensors, and only a module's own dict, missed sharded state dicts and PEFT's prompt
adapters in a second test, by a model.
