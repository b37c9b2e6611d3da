# N301: an untrained update passed after a resumed `fetch` (fixed)

**Found by** an independent test of [the check for untrained updates](../unchanged-updates.md), by a model, before its release.

**Symptom.** Under `--output-dtype f32`, a site's `fetch` was killed and repeated. The site submitted the result, rounded to BF16, and the round committed it.

**Cause.** `fetch` hashed only the slices that it wrote. One widened slice without a digest turns the comparison off.

**Fix.** The read that verifies the staged slices also feeds the hasher. It needs no further read or write.

**Test.** `test_rounding_of_a_resumed_float32_download_is_refused`.
