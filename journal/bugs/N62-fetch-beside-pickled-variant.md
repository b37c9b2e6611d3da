# N62: `fetch DIR` wrote a checkpoint that the directory's variant hid

**Found by.** An independent test of the client, by a model.

**Symptom.** Beside `diffusion_pytorch_model.fp16.bin`, `from_pretrained(DIR, variant="fp16")` kept loading the old file.

**Cause.** A directory without safetensors files got the stem without a variant.

**Fix.** Such a directory is refused, because it does not show which variant the site loads.

**Test.** `test_fetch_beside_a_pickled_variant_is_refused` in tests/test_checkpoint_directories.py, which fails with 0.4.0.

**Cost.** The site must name the file, or move the `.bin` file.
