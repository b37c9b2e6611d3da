# N922: A failed fetch turned off the check of a rewritten configuration

**Found by** an independent test of the fixes of N813, N828, N829 and D14, by a model.

**Symptom.** A fetch of a changed model failed and restored the old files. The site saved, and its next fetch kept the old `config.json` beside the new weights.

**Cause.** The record had the old and the new digest, and one match counted as an unchanged file.

**Fix.** Every recorded digest must be the published one.

**Cost.** None.

**Test.** `test_fetch_that_cannot_replace_the_tensors_restores_the_files` in tests/test_model_file_changes.py.
