# N107: thousands of pending sites beside downloads exceed 64 MB

**Found by** a measurement of [H20](H20-memory-for-sites.md)'s budget with full buffers, by a model.

**Symptom.** These periods ran on two aggregators of 64 MB, with concurrent downloads. Peaks are sampled from outside, with the queued socket bytes.

| Sites | Update | Slices | Peak |
|---|---|---|---|
| 1,800, of which 560 offered in time | 3 MB | 135 | 51 MB |
| 5,000, of which 3,223 offered in time | 1 MB | 16 | 57 MB |
| 6,000 | 1 MB | 4 | 63 and 60 MB. In the second run and in a third, aggregators reported 67 and 72 MB, which count outstanding credit as socket memory |

**Cause.** The large test was run with heaptrack on one aggregator, and with `/proc/PID/smaps` sampled on the other. It reported 69.5 MB.

| Part | MB |
|---|---|
| Mapped code, of which [13.6 are in the budget](K15-mapped-code.md) | 22.6 |
| Block pool, disk chunks and other anonymous mappings | 12 |
| Live heap at its peak: about 6 for 730 connections, 3.6 for two vectors of the sites' states, 2 for the other state of the sites | 17 |
| Free pages that glibc's arenas kept | 12, and 21 once the readers had left |
| Credit and the readers' sockets | 7 |

So the sites' state is under 1 kB each, and was not the main part. Each offer replaced the vector of states, 1.8 MB. Freeing it raised glibc's thresholds for
`mmap` and for trimming, after which each of six arenas kept such vectors. The round's charge for its sites was also cut off at half of the credit.

**Fix.**

- The states are changed in place, and both thresholds are fixed in proportion to `memory_limit`.
- What the credit cannot pay comes from up to half of the block buffers, whose pages are returned to the kernel.
- The resident memory is measured every 200 ms. The readers' pool is what the limit leaves, from a quarter to all of its budget. Below all, the heap is trimmed once a second.
- An aggregator that starts a round without slices reserves memory for the most that it may get.

**Failed attempts.** Displacing only credit left 66.6 MB. Admitting only what fitted meant under 3,000 sites at 64 MB, and was withdrawn because it refuses rounds that stay
under the cap, such as 5,000 invited sites of which 160 upload.

**Test.** `test_most_admitted_sites_stay_under_the_cap_beside_downloads`, under `--large`: 56.3 MB with 5,970 sites accepted. `charge_sites_and_slices_to_the_blocks` and
`serve_the_present_connections_of_a_shrunken_pool` cover the parts.

**Cost.** That round took 118 s instead of 106, in one run each on a busy machine, and with the hashing of [K16](K16-colliding-checksums.md).

**Not covered.** The memory of repairs, which [N184](N184-repairs-exceed-cap.md) bounds.
