# N107: thousands of pending sites beside downloads exceed 64 MB

**Found by** a measurement of [H20](bug-H20-memory-for-sites.md)'s budget with full buffers, by a model.

**Symptom.** These periods ran on two aggregators of 64 MB, with concurrent downloads. Peaks are sampled from outside, with the queued socket bytes.

| Sites | Update | Slices | Peak |
|---|---|---|---|
| 1,800, of which 560 offered in time | 3 MB | 135 | 51 MB |
| 5,000, of which 3,223 offered in time | 1 MB | 16 | 57 MB |
| 6,000 | 1 MB | 4 | 63 and 60 MB. In the second run and in a third, aggregators reported 67 and 72 MB, which count outstanding credit as socket memory |

**Cause.** The first 11 MB of the sites' state were charged to no budget, and at this limit neither is half of the [mapped code](bug-K15-mapped-code.md).

**Failed attempts.**

- Since [N110](bug-N110-admitted-dtype-runs-exceed-cap.md), sites displace blocks from 4 MB on. That stays, but it is not enough: a round gives up only socket
  memory, and at most half of its credit. The test then reported 66.6 MB, with 3,704 of 6,000 sites accepted (one run on a busy machine).
- Admitting only what fits means under 3,000 sites at 64 MB. It was withdrawn before a run, because it refuses rounds that stay under the cap, such as the
  5,000 invited sites of `test_ten_times_the_readers_that_fit_cost_no_fetch_and_no_aggregator`, of which 160 upload.

**Open.** A fix should limit the sites that are actually pending, or take their memory from the block pool and the readers.

**Test.** `test_most_admitted_sites_stay_under_the_cap_beside_downloads`, an expected failure under `--large`.
