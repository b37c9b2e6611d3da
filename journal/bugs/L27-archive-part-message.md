# L27: A model with many small slices could not be archived

**Found.** An independent test of the archives, by a model. `archive` of a 4 MB model in 3,072 slices exited 5 with a broken pipe.

**Cause.** A part has at least 5 MB, and one message of at most 512 KiB listed all of its slices and ranges. One slice with 40,000
tensors of alternating alignment exceeded it too.

**Fix.** The aggregator requests the list in batches that each fit a message. A higher limit was rejected, because the list would
then need memory that the budget does not reserve. An aggregator of 0.3.0 still gets one message.

**Test.** `test_model_of_many_small_slices_is_archived` and `test_slice_of_many_ranges_is_archived` in
`tests/test_archive_identity.py`. Both fail with 0.3.0.

**Cost.** Two round trips for each further 250 slices of a part.
