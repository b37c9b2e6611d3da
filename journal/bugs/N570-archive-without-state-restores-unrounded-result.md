# N570: an archived BF16 result without optimizer state was restored unrounded

**Found by** reading the fix of [N482](N482-archive-restores-unrounded-result.md), which documented this case.

**Symptom.** After `model publish` of a round without an optimizer, or with `--no-optimizer-state`, sites downloaded float32 values instead of the BF16 ones that the archived round had served.

**Cause.** Only the state's file recorded the result's dtype.

**Fix.** The weights' metadata has `shardfold.result_dtype`, which no model takes over. A publish of such a file always adds the round that rounds it, with or without state.

**Test.** `test_archive_without_optimizer_state_is_rounded_again` in `tests/test_narrow_results.py`.
