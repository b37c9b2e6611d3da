# N282: Trainer and Accelerate resumed from `pytorch_model.bin` beside a fetched index

**Found by** an independent test of the clients, by a model.

**Symptom.** After `save_state(safe_serialization=False)` and `fetch DIR`, `load_state` loaded the site's earlier weights without an error. So did Trainer from a checkpoint with that file.

**Cause.** A directory without safetensors files got an index. `from_pretrained` prefers that to the pickle, but both of these load a single file first.

**Fix.** Beside `pytorch_model.bin` and the state of either library, the result is `model.safetensors`. An index of an earlier fetch is deleted.

**Rejected.** A single file beside every pickle: a sharded save would then leave [two checkpoints](../checkpoint-directories.md) in a download.

**Test.** The two tests whose names end in `beside_its_pickle`, in python/tests/test_resumption.py.
