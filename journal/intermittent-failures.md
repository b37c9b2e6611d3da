# Intermittent failures of the process tests

## Problem

Each full run of CI had one to four failures among 1,500 process tests, and different ones each time. A single test failed too rarely for a repetition to show it.

## How to find them

Each pass ran 30 workers on 12 cores of a 32-core virtual machine, beside builds and other tests, at load averages of about 90 to 210. Passes 2 to 4 and 6 left out the tests with the most CPU time.

| Pass | Code | Perturbation | Tests | Failures |
|---|---|---|---|---|
| 1 | bec95aa5 | None | About 1,500 | None |
| 2 | bec95aa5 | A pause of 2 s after each of a test's first four commits | About 1,400 | None. In a separate run it failed the rollback test |
| 3 | bec95aa5 | Random pauses of up to 0.7 s before commands and kills | About 1,400 | Rollback, rebasing, and two tests of forwarding |
| 4 | bec95aa5 | Random delays of up to 0.8 s in the start of submits, fetches and nodes | About 1,400 | Cold cache, and two tests of forwarding |
| 5 | dc347a62 and the rebasing fix | As pass 3, on the fault harness and the tests of copies | 204 | N650 |
| 6 | 094113df | As pass 3 | 1,367 | None |

The passes reserved 0.8 times each test's load instead of 1.5, which failed one test of that reservation in passes 1 and 2. The tests with `isolated_cores` ran once, apart, and passed.
The wheel's tests passed twice, and the 11 Rust test programs that use sockets or real time passed 23 times each, without a perturbation.

**Decision.** Load alone found nothing in a whole pass, and random pauses found four failures. They are the plugin `tests/scheduling/pauses.py`. CI does not use it, because a pause can
also make a correct test miss a short cutoff. The start delays found the same kinds, and were not kept. Reading about half of the tests found one of the failures, and two races that no run showed.

## Causes

| Test | Cause | Fix |
|---|---|---|
| `test_rollback_that_a_lost_commit_replaces_is_reported_as_aborted` | It needs slices that only the skipped aggregators have. With third copies the other two had all, and the rollback could commit before the recovery | Two copies |
| The tests that use `upload_later_passes` | They kill each site's first submit, and wait until the second has sent a whole update. If the 27 submits started slowly, the first had delivered blocks. With MXFP4 and pauses, 8 of 12 runs failed | The first submits send 10 bytes a second. None of 6 runs failed |
| `test_random_faults_break_no_promise` | The product: concurrent panics truncated a log line ([N650](bugs/N650-truncated-panic-message.md)) | One write |
| Forwarding, the cold cache and an unknown outcome | [A speculative pass, a rate sample and an unfinished third copy](unreproduced-bugs.md) | See there |
| `Cluster.kill_nodes`, not seen | A run uses all 32,768 process IDs about every 30 s, so the wait could continue on another test's thread | It compares the start time |
| The fixture of `test_long_history.py`, not seen | It waited until round 3 was cold, and a test used round 4 | It waits for all four |

A wrong guess for the rebasing tests was a stall of the scheduler, because three aggregators had files of only their first slice. The status showed that the later passes were complete.

## What is not intermittent

- `plan` is deterministic for a build, so `tests/test_plan.py` fails only after a change of the fold or the simulator. Its memory case names the memory at seeds 0 to 11 of bec95aa5.
- No strict expected failure passed in these runs. Those that passed have `is_race`, which accepts both outcomes.

## The time of CI

The stages' summary shows 5,600 s of CPU time for the process tests. It omits the nodes, which are not children of pytest: `durations.json` has 11,600 s with them, recorded under load.
All stages then need about 26,000 s, or 820 s on 32 cores, of a run's 1,021 s. More workers would therefore add load and gain little, and the scheduling is unchanged.

With these fixes, `.ci/run` passed on 6edacf1d in 765 s, on an otherwise nearly idle machine and with the dependencies already built. Its stages used about a third less CPU time than in the run of 1,021 s, which is not a gain of these changes.
It passed again on 6b1566c4 in 897 s, with incremental builds, and for eight minutes beside 30 more test workers (load average 500).
