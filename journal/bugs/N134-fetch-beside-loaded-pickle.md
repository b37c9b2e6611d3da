# N134: `fetch DIR` replaced another file than the `.bin` file that the library loads

**Found by** an independent test of the clients, by a model.

**Symptom.** With `pytorch_model.bin` beside `update.safetensors` or `model.fp16.safetensors`, the fetch exited 0, and `from_pretrained` kept loading the old weights.

**Cause.** [N62](N62-fetch-beside-pickled-variant.md)'s check ran only in a directory without safetensors files.

**Fix.** The chosen output is compared with each `.bin` file of a library. It needs a library's stem and that file's variant, and otherwise the fetch is refused.
A whole model's file does not hide an adapter.

**Test.** `test_fetch_is_refused_if_a_library_would_load_a_pickle_instead` in tests/test_checkpoint_directories.py.

**Cost.** The site must name the file, or move the `.bin` file.
