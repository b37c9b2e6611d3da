# N482: an archived BF16 result was restored unrounded

**Found by** an independent test of archives, by a model.

**Symptom.** After `model publish` of the archive, sites downloaded float32 weights instead of the BF16 ones. A round of weights then committed other bits than the uninterrupted run.

**Cause.** An archive held the unrounded result and did not record the result's dtype, and the import of its state did not round.

**Fix.** The archive has `shardfold.result_dtype`, and the import's step rounds to it. The first test of the import expected the unrounded result, so it did not show the difference.

**Test.** `test_training_continues_from_an_archive` in `tests/test_narrow_results.py`.
