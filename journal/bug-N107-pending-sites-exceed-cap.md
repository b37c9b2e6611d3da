# N107: thousands of pending sites beside downloads exceed 64 MB

**Found by** a measurement of [H20](bug-H20-memory-for-sites.md)'s budget with full buffers, by a model.

**Symptom.** These periods ran on two aggregators of 64 MB, with concurrent downloads. Peaks are sampled from outside, with the queued socket bytes.

| Sites | Update | Slices | Peak |
|---|---|---|---|
| 1,800, of which 560 offered in time | 3 MB | 135 | 51 MB |
| 5,000, of which 3,223 offered in time | 1 MB | 16 | 57 MB |
| 6,000 | 1 MB | 4 | 63 and 60 MB. In the second run and in a third, aggregators reported 67 and 72 MB, which count outstanding credit as socket memory |

**Cause.** The first 11 MB of the sites' state are charged to no budget, and at this limit neither is half of the [mapped code](bug-K15-mapped-code.md).

**Open.** No fix was tried. Admitting fewer sites would refuse rounds that run far below the cap, such as 5,000 invited sites of which 160 upload. A fix should
take the memory of the sites that are actually pending from the blocks and the readers.

**Test.** `test_most_admitted_sites_stay_under_the_cap_beside_downloads`, an expected failure under `--large`.
