# N7: a publish from memory dropped ties

**Found by.** An independent test of the Python package, by a model.

**Symptom.** Freezing the embedding of a live state dict made its tied head an averaged tensor, which then overwrote it at each site.

**Cause.** A layout from memory ignored shared storage.

**Fix.** A tie in the model's metadata stays if its names still share memory. Freezing only its alias is refused, and so is freezing a
stored tensor whose memory an unrecorded name shares.

**Test.** `test_frozen_tensor_of_a_live_state_dict_keeps_its_tie` in python/tests/test_models.py.

**Cost.** To store such a name separately, pass a clone.

**Failed attempt.** Tying every new name that shared memory also tied a new layer to the one that it started from, as a second test by a
model showed.
