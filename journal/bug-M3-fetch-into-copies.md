# M3: `fetch_into` wrote into copies

**Found by.** An independent test of the Python package, by a model.

**Symptom.** `fetch_into(model.state_dict())` of an FSDP1 module returned, and left the module unchanged.

**Cause.** That state dict has clones of the parameters.

**Fix.** A target that FSDP1 has marked as a clone is refused. For any other module's state dict, the call releases its target and raises if
that frees memory that it wrote.

**Not done.** Unmarked copies that the caller keeps cannot be told from a staging buffer.

**Test.** The tests of M2.

**Cost.** A program that fetched into FSDP1's state dict and then loaded it must use `fetch_state_dict`.
