# N131: A restarted `skip_frozen` loop trained on frozen tensors that a publish had replaced

**Found by** an independent test of the clients, by a model.

**Symptom.** The loop followed the publish. After a kill, the same program loaded its initial file, and its update committed.

**Cause.** [N96](N96-skip-frozen-after-model-change.md)'s fix kept the first model's origin only in memory.

**Fix.** The frozen tensors' digest is saved in `state_directory` before the first iteration. Without that directory, a restart cannot be told from a first start.

**Test.** `test_restarted_skip_frozen_loop_loads_replaced_frozen_tensors` in python/tests/test_site_loop_start.py.

**Cost.** After a change of the frozen tensors, each restart downloads the frozen tensors, until the file `frozen-digest` is deleted.
