# N14: rewriting a `.pt` file killed its `submit`

**Found by.** An independent test of the Python package, by a model.

**Symptom.** `torch.save` to the path of a running upload ended the process with SIGBUS.

**Cause.** The file is memory-mapped, and the save truncates it.

**Fix.** The client reads the mapping with `process_vm_readv`, for which a missing page is an error, and raises `invalid_file`.

**Test.** `test_pickle_that_is_truncated_during_its_upload_is_an_invalid_file` in python/tests/test_tensors.py.

**Cost.** A system call for each read. Tensors that are not contiguous are copied into memory when the file is opened.

**Failed attempt.** Reading `/proc/self/mem` failed in a process that had dropped its privileges, as a second test by a model showed.
