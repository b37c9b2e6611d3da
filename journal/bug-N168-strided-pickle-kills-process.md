# N168: Rewriting a `.pt` file with a strided tensor kills its `submit` (open)

**Found by** an independent test of [N147](bug-N147-pickle-changed-before-scan.md)'s fix, by a model.

**Symptom.** `torch.save` to the path, while `submit` opens it, ends the process with SIGBUS. Nothing wrong is committed.

**Cause.** `open_update` makes such a tensor contiguous directly from the mapping, outside [N14](bug-N14-truncated-pickle.md)'s guarded read.

**No fix was tried.** The tensor's storage could first be copied with that guarded read.

**Test.** `test_truncated_pickle_with_a_strided_tensor_kills_no_process` in python/tests/test_tensors.py is the expected failure.
