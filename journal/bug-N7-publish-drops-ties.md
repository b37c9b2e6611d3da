# N7: a publish from memory dropped ties

**Found by.** An independent test of the Python package, by a model.

**Symptom.** Freezing the embedding of a live state dict made its tied head an averaged tensor, which then overwrote it at each site.

**Cause.** A layout from memory ignored shared storage.

**Fix.** A new name that shares memory with a stored, frozen or copied tensor is recorded as a tie.

**Test.** `test_frozen_tensor_of_a_live_state_dict_keeps_its_tie` in python/tests/test_models.py.

**Cost.** To store such a name separately, pass a clone.
