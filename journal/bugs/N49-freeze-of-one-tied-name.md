# N49: A publish froze one name of a tie that the model did not record

**Found by.** An independent test of the client, by a model.

**Symptom.** GPT-2's `lm_head` was frozen while `wte` was averaged, so the fetched model was untied.

**Cause.** The check of N7 compared only a new name with a stored one, and only in one direction.

**Fix.** Any names that share memory must be all frozen, all copied or all averaged, unless the model's metadata ties them.

**Test.** `test_freezing_one_name_of_an_unrecorded_tie_is_refused` in python/tests/test_models.py, which fails with 0.4.0.

**Cost.** A frozen teacher that shares its student's memory must be passed as a clone.
