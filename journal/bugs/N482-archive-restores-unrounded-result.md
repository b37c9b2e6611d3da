# N482: an archived BF16 result is restored unrounded

**Found by** an independent test of archives, by a model.

**Symptom.** After `model publish` of the archive, sites download float32 weights instead of the BF16 ones. A round of weights then commits other bits than the uninterrupted run.

**Cause.** An archive holds the unrounded result and does not record the result's dtype, and neither a publish nor an import of state rounds.

**Fix.** Open. [narrow-results.md](../narrow-results.md#not-built) has the design. The first test of the import expected the unrounded result, so it did not show the difference.

**Test.** `tests/known_issues/test_archives.py`.
