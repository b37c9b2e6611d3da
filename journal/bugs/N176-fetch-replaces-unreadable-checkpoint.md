# N176: `fetch` replaced a checkpoint that it could not read

**Found by** an independent test of the clients, by a model. safetensors gives its files the mode 0600, so a container that saves as root is enough.

**Symptom.** `--skip-frozen` deleted the frozen tensors of a whole model, and an adapter replaced a base model. Both exited 0.

**Cause.** A read error counted as a file without tensors, which any result may replace.

**Fix.** An error from the file system refuses the fetch. A file without a valid header is still replaced, and a truncated one counts with the names in its header.

**Test.** `test_skip_frozen_replaces_no_unreadable_file` and `test_adapter_replaces_no_unreadable_checkpoint` in tests/test_unreadable_files.py.

**Cost.** `fetch DIR` also refuses an unreadable checkpoint of the cluster's own model. Naming the file still replaces it.
