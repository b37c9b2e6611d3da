# M7: a damaged saved update was submitted

**Found by.** An independent test of the Python package, by a model.

**Symptom.** One flipped bit entered a result, or made an update enter two.

**Cause.** The files had no checksum.

**Fix.** The header has CRC-32 checksums of itself and of the tensor file. All ranks discard a damaged update and train again. Files of
0.3.0 load unchecked.

**Test.** `test_update_with_a_flipped_bit_is_trained_again` and `test_update_that_release_0_3_0_saved_is_submitted` in
python/tests/test_site_loop_state.py.

**Cost.** One more pass over an update before its upload.
