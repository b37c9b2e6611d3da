# K15: mapped code exceeded its part of the memory budget

**Found by** the [measurements of the allocator](../allocator-arenas.md).

**Symptom.** An aggregator mapped 21 to 23 MB of files, where the budget had 16 MiB for them and the small heap together.

**Cause.** The budget assumed only the pages in use, but the kernel maps many pages around each fault.

**Fix.** The budget has 25 MiB for code and 3 MiB for the heap. The readers' share pays for it, so the blocks and the upload connections are unchanged. At 256 MB,
2,000 sites with 3 MB updates, 200 slices and concurrent downloads peaked at 138 MB, in one run.

**Open.** Below 128 MB the readers cannot spare all of it, and at 64 MB nothing. Taking it from the blocks would leave about 50, and a pass needs 130.
The kernel can reclaim those pages, but they count in the peak. Since [N107](N107-pending-sites-exceed-cap.md) the readers' pool follows the measured memory, which
covers about 6 MB of them. The rest, and the first 4 MB of a round's sites, rely on archives, copies, the step and full pools not all peaking at once.

**Failed attempts.**

- Unmapping the program's pages at each measurement. The kernel had mapped 18 to 20 MB again by the next one.
- Cutting the program's mapping into small ones with alternating `madvise` flags, because the kernel maps around a fault only within one mapping. After two rounds,
  21.8 MB of files were mapped without it, 15.7 with parts of 16 KiB, 13.5 with 8 KiB and 11.3 with 4 KiB (one run each, without LTO). Only the last is safely within the budget, and its 13,000
  mappings take an estimated 2.7 MB of kernel memory that cannot be reclaimed. That is worse under an enforced limit.

**Test.** `test_mapped_code_fits_its_part_of_the_budget`, and the expected failure `test_mapped_code_fits_the_smallest_budget`.

**Cost.** At 256 MB, readers share about 29 MB instead of 42, and have about 1,800 connections instead of 2,500.

## Content hashes are outside the credit

A site sends each aggregator 32 bytes for each slice of the model, and no credit covers them. With 4,096 slices and 1,800 sites, that is 236 MB if all wait in the sockets at once.

Four runs with 700 or 1,800 sites and 4,096 or 8,000 slices paused an aggregator of 128 or 256 MB repeatedly. None exceeded the cap. The highest sample was 179 of 256 MB, of which 84 were queued in
sockets. That is more than the credit, but it did not repeat, and its cause is not confirmed. Charging the hashes to the credit was built and withdrawn: it changes which sites may send at the start of
every round with over 512 slices, and no run showed a gain.
