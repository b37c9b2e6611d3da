# N168: Rewriting a `.pt` file with a strided tensor killed its `submit`

**Found by** an independent test of [N147](N147-pickle-changed-before-scan.md)'s fix, by a model.

**Symptom.** `torch.save` to the path, while `submit` opened it, ended the process with SIGBUS. Nothing wrong was committed.

**Cause.** `open_update` made such a tensor contiguous directly from the mapping, outside [N14](N14-truncated-pickle.md)'s guarded read.

**Fix.** It splits the tensor into blocks that span at most 4 MiB of the file, and copies each with that read. A tied tensor is copied once.

**Test.** `test_truncated_pickle_with_a_strided_tensor_kills_no_process` and `test_strided_tensors_of_a_pickle_are_copied_in_blocks` in python/tests/test_tensors.py.

**Cost.** One more copy of the file's range that such a tensor spans, 4 MiB at a time. It was not timed.
