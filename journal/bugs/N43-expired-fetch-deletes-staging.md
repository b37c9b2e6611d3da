# N43: A fetch of a deleted round removed another round's staged slices

**Found by.** An independent test of the fixes, by a model.

**Symptom.** A killed fetch of round 2 started over after a fetch of the deleted round 1 to the same output.

**Cause.** The fix of M36 removed the staging directory after any `expired`, and the directory did not name its round.

**Fix.** The `progress` file names the round, and the directory is removed only if that round is deleted.

**Test.** `test_fetch_of_a_deleted_round_keeps_the_staged_files_of_another` in tests/test_output_files.py, which fails with 0.4.0.

**Cost.** A directory that 0.4.0 staged stays until the next fetch to its output.
