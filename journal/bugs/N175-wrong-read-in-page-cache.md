# N175: one wrong read in the page cache stalled every step

**Found by** an independent test of disk faults, by a model.

**Symptom.** One read of a base slice returned a flipped bit, and the disk was intact afterwards. Every optimizer round and `model rollback` then stalled, also after a
restart of the aggregator, while `status` was `healthy`.

**Cause.** The step reads its inputs through the page cache, and has an input verified if its digest differs. The verification reads with direct I/O, so it found
the file intact, and the step read the same cached page again. Uncompressed downloads served that page too, which their readers refused.

**Fix.** Each verification of a sum first evicts its file from the page cache.

**Test.** `test_step_reads_its_base_again_after_a_wrong_read_in_the_page_cache`, which times out without the fix.

**Cost.** After each background scrub of a sum, its next buffered read comes from the disk. That was not measured.
