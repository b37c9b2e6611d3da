# M41: Rank files had no digest cache

**Found.** An independent test of the client, by a model. A restarted `submit` of rank files read the whole update before it sent
a byte.

**Cause.** A tensor that is joined from parts counted as memory, which has no fingerprint.

**Fix.** Such a tensor's fingerprint covers its parts' files, offsets and regions.

**Test.** `test_restarted_submit_of_rank_files_uses_cached_digests` in `tests/test_update_files.py`.

**Cost.** One `fstat` for each part.
