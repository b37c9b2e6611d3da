# N811: a refused publish deleted every third copy

**Found by** an independent test of storage, by a model.

**Symptom.** `model publish --files` of a model that did not fit got `disk_full` after all third copies were deleted. They did not return until another round opened.

**Cause.** A round with slices of uneven sizes was assumed to fit after the deletions, and its size stayed in the reserve.

**Fix.** One function, `can_hold_round`, judges the present and the possible free space. Nothing is deleted for a round that fails it, and a request's size lapses after 2.5 s.

**Cost.** None.

**Tests.** `test_refused_publish_with_files_deletes_no_third_copy`.
