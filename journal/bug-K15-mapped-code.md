# K15: mapped code exceeded its part of the memory budget

**Found by** the [measurements of the allocator](allocator-arenas.md).

**Symptom.** An aggregator mapped 21 to 23 MB of files, where the budget had 16 MiB for them and the small heap together.

**Cause.** The budget assumed only the pages in use, but the kernel maps many pages around each fault.

**Fix.** The budget has 25 MiB for code and 3 MiB for the heap. The readers' share pays for it, so the blocks and the upload connections are unchanged. At 256 MB,
2,000 sites with 3 MB updates, 200 slices and concurrent downloads peaked at 138 MB, in one run.

**Open.** Below 128 MB the readers cannot spare all of it, and at 64 MB nothing. Taking it from the blocks would leave about 50, and a pass needs 130.
The kernel can reclaim those pages, but they count in the peaks of [N107](bug-N107-pending-sites-exceed-cap.md) and [N110](bug-N110-admitted-dtype-runs-exceed-cap.md).
Part of the state of a round with nearly the most sites or slices also rests on the slack of the other budgets ([H20](bug-H20-memory-for-sites.md)).

**Failed attempt.** Unmapping the program's pages at each measurement. The kernel had mapped 18 to 20 MB again by the next one.

**Test.** `test_mapped_code_fits_its_part_of_the_budget`, and the expected failure `test_mapped_code_fits_the_smallest_budget`.

**Cost.** At 256 MB, readers share about 29 MB instead of 42, and have about 1,800 connections instead of 2,500.
