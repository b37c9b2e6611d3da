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

## Two tests that failed once in CI

Both failed at 6ffe1bf7 on a full CPU, and passed in the two CI runs before. No node logged a warning. Neither has been investigated or changed.

- `test_cache_serves_cold_rounds_with_frozen_tensors`: 6,000 of 881,446 bytes did not come from the cache.
- `test_both_copies_of_each_slice_are_correct[aggregator-forward=328*off->return]`: no aggregator had staged any bytes, so the test stopped before it compared the copies.
