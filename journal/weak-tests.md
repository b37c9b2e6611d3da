# Weakened tests and checker exemptions

A review of 0.3.0 listed twelve changes to tests and checkers, several of which had followed a failure. A model that wrote none of them
read each with its commit, and decided whether it hides a broken promise.

| | Change | Hides a broken promise? | Outcome |
|---|---|---|---|
| W1 | The lone site behind slow aggregator links got a deadline of 90 s instead of 10, which its upload of 18 s never reaches | **Yes**, K9: it is dropped 22 s into an overtime of 5 minutes | The case is back, and passes since [K9](bugs/K9-last-site-behind-slow-aggregator-links.md) |
| | Three tests of slow links gained `max_overtime` | No. With equal cutoff and deadline, all bytes are due by the cutoff, and other tests require that | Kept |
| W2 | The harness damages no second disk while a flipped bit remains, and two overlapping disk failures disable three checks | **In part**, K1: `status` was `healthy` meanwhile, and a removal gave up the intact copy. Two copies cannot survive two damaged disks | Drains and removals verify first. The rest is an expected failure |
| | A failing disk counts as a holder | No. It counts only during the injected fault, which destroys the evidence. But the harness missed L15, because none of its disks stays failed | Narrowed to the slices whose files the fault hit. `tests/test_readable_copies.py` holds that fault |
| W3 | A stale `fetch` is excused during a partial restore | **Yes**, K3 | [Fixed](bugs/K3-skip-silent-reuses-numbers.md), and the exemption is removed |
| | Revocations are checked only while every aggregator runs | **Yes**, K19: skipped revocations do not hold until then | Kept, because no fix is possible. It is a known issue |
| W4 | A simulated handshake skips the uplink's queue | **Yes**, K11. It is right for other connections' unsent blocks, but the model has no queue on the link, where a real handshake waits | A test on real processes |
| W5 | Queued blocks take the uplink's current rate, and one slice on one connection has a longer progress timeout | No. A real link does the former. The timeout is computed from the rates and round trips, so a stall still fails | Kept |
| W6 | The simulator permits a drop after three lost calls, after any fault of the site in that round, and after an overload | **It can.** A site that was away for under half the site timeout must not be dropped, and the simulator would permit it. The harness checks that rule | Open. See below |
| | It permits `dropped_overtime` | No. That is the contract, and the checker requires that the overtime has ended | Kept |
| W7 | The health check is skipped in a seed with a clone | Not in seeds 0 to 3,999, which pass without the exemption, with 511 clones | Kept, until more seeds have run |
| | An acceptance may count a copy that was just lost, and P4 uses the ready time after an outage | No. No protocol knows of a loss before its report, and the second is the documented rule | Kept |
| | 15% of the seeds may abort or lose a round | **It can**: it would permit a false abort such as N3. The other 85% have the strict rule | Kept |
| W8 | The leak test has 200 rounds instead of 3,000, without glibc's cache | No overrun of the cap is known. It misses a leak below 4 kB a round, which the runs of 5,000 and 50,000 rounds of `--large` would show, but those have no optimizer | Kept. K15 has an expected failure |
| W9 | CI starves 4,000 sites instead of 10,000, on two cores | **Yes**, K29: 10,000 sites on one core sent 7 of 40 MB in 150 s | An expected failure under `--large` |
| | The outage of one second runs only under `--large` | No. An additional election breaks no promise | Kept |
| W10 | Rebasing tests limit threads, and allow `PASS_SIZE - 1` resent updates instead of 1 | No. The bound is the same, the other sites of the lost site's pass, which grew from 2 sites to 9 | Kept |
| | A missing libfaketime skips | No, because `.ci/run` installs it | Kept |
| W11 | The last commits of 0.3.0 had no full run of CI | **Yes**, K35 failed in 3 of 11 runs | Each release needs a full run of its last commit |
| W12 | Power loss was untested | No. `tests/test_power_loss.py` passes on 0.3.0 | Added |
| | The last independent check omitted restores, staleness, Python and more | **Yes**: most of the bugs that 0.4.0 fixes are there | [docs/promises.md](../docs/promises.md) lists what is still untested |

## Measurements

- **W6.** Seeds 0 to 3,999 dropped 3,813 sites. Only 4 needed `is_paused_alone` or `is_too_slow`. Three of those had paused for over half the site timeout, and the
  uplink and pauses of the fourth missed its deadline. How many of the other 3,809 had only a short fault was not measured, because the checker records no duration.
- **W7.** Those seeds had 16 aborts, each after some copy had been lost.
- **W12.** With `fsync` and `fdatasync` replaced by empty functions on the aggregators, the power-loss test fails on an unreadable round. With the same on the
  coordinators, it fails on a suspended cluster. On ext4 any fsync commits the whole journal, so it cannot show a missing fsync of a directory.
