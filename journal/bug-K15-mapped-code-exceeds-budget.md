# K15: mapped code exceeds its part of the memory budget (partly fixed)

**Found by.** A review of the documents, by a model.

**Symptom.** Code and the small heap exceeded their 16 MiB by 9 to 11 MB. The kernel can reclaim those pages, but they count in the peaks of [N107](bug-N107-pending-sites-exceed-cap.md) and [N110](bug-N110-admitted-dtype-runs-exceed-cap.md), which exceeded the cap.

**Fix.** The budget charges up to 25 MiB for code, and takes the difference from the readers' share. From `memory_limit` 128 MB on, that covers it.

**Open.** Smaller limits cannot spare it, and charge as little as 13 MiB. Part of the state of a round with nearly the most sites or slices also rests on the
slack of the other budgets ([H20](bug-H20-memory-for-sites.md)).

**Tests.** `test_mapped_code_fits_its_part_of_the_budget` in tests/test_site_memory.py, and the expected failure `test_mapped_code_fits_the_smallest_budget`.

**Cost.** Less memory for readers.
