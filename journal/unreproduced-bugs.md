# Bugs that were seen once

No run has repeated these symptoms of the README's known issues, so no test shows them. A run that passes does not show that the bug is gone.
Unless stated, the runs used a build between 0.3.0 and 0.4.0 with the fixes of H15 and H19, on loopback, and on two or three cores that other tests shared.

| ID | First seen | Attempt | Result |
|---|---|---|---|
| K7 | [444 s instead of 70](sender-limit.md), with 5.8 bytes sent for each accepted one | Two rounds of 1,800 x 12 MB with dropouts, restarts and a spool of 150 MB | 123 and 135 s, at 1.15 and 1.21 bytes |
| K7 | The same | Before 0.5.0, one round of 1,800 x 4 MB on two aggregators, with dropouts, restarts, a killed leader and a spool of 50 MB | 161 s, at 1.93 bytes. No run compared it with another build |
| K7 | The same | Before 0.6.0, one round of 1,800 x 6 MB on four cores, with dropouts, restarts, stalls, a cap of 96 MB and a spool of 50 MB | 88 s, at 1.72 bytes |
| K10 | [A healthy site was dropped as silent](bugs/K10-healthy-site-dropped-as-silent.md) | 34 rounds, which that file lists | No site was dropped as silent |

K14 and K29 had no script either. Both were reproduced, and have tests.

## Three tests that failed once in CI

All three failed on a full CPU before 0.7.0, and their logs are gone. Each symptom was reproduced on four cores over loopback, and each was an error of the test.

| Symptom | Cause | Reproduction | Change, and its result |
|---|---|---|---|
| `test_sums_of_a_round_with_an_unknown_outcome_stay_while_aggregators_are_skipped`: 49 of 50 files remained | It counted `work/` too. The kill left an unfinished third copy there, which the next start deletes | None in 166 ordinary runs. With the stop timed into the third copies, 34 of 40 runs lost exactly their files in `work/`, four of them 1 of 50. No run lost a sealed file | It compares the holder, slice and digest of the sealed copies. 12 of 12 timed runs pass, 8 of them with files in `work/` |
| `test_cache_serves_cold_rounds_with_frozen_tensors`: 6,000 bytes bypassed the cache | After 5 s, a download [samples the aggregators' rate](../docs/caches.md#which-source-a-download-uses) with one block, here a slice of 6,000 bytes | None in 30 downloads under 5 s. Beside busy loops, all 4 downloads of 7 to 20 s bypassed the cache, two of them with 6,000 bytes. The cache answered every request with 200 | The site cannot reach the aggregators. 4 downloads of 9 to 16 s came wholly from the cache |
| `test_both_copies_of_each_slice_are_correct[aggregator-forward=328*off->return]`: nothing was staged | The failpoint counted the blocks of a whole process. A speculative pass used them up before the last site offered, and its stream was discarded | 1 of 15 runs, six at a time | `return(BYTES)` ends each stream, so the later rounds continue streams too. 15 of 15 runs, twelve at a time, staged at least 14 MB |

A wrong guess for the first was that the count raced with the round's move to `cold/`. The move had always ended before, and a count during it was too high, never too low.

**The same kinds elsewhere.**

- `test_order_continues_a_stream_that_ended_early` and `test_staged_bytes_that_fail_the_digest_are_copied_again` also counted blocks for a process. With one site
  1.5 s late, the latter's condition failed in 6 of 6 runs. It now has one site, and so no speculation.
- Three tests listed or damaged files that a third copy or a deletion could still be changing. None is known to have failed.
- `Path.glob` of Python 3.11 raises if a directory is deleted during the search. The listings that wait for a deletion in `cold/` use `find_paths`.

**Left.** Other cache tests also expect no sample, but download three slices, and need a stall of 5 s for one. The tests that expect staged bytes fail if all their streams
wait over 250 ms for the replica. No stream did in 48 rounds, twelve at a time.
