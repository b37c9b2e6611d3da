# N92: An interrupted `archive --overwrite` destroyed the optimizer state of the old round

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** The key kept the old weights without their state, and `model publish` of it exited 0.

**Cause.** The state was replaced or deleted before the upload of the weights began.

**Fix.** The parts of both objects are stored first. Then the state is completed, then the weights, and a state that the new round lacks is
deleted last.

**Not done.** S3 changes one key at a time. A command that ends between two of those last requests leaves a pair that `model publish`
refuses, until the command is repeated.

**Test.** `test_failed_overwrite_leaves_the_weights_with_their_state` in tests/test_archive_state.py, which fails with 0.4.0.

**Cost.** A repeated command uploads the state again.
