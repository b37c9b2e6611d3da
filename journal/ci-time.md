# The time of CI

## Problem
`.ci/run` took 37 to 43 minutes on 32 cores. It built everything, and then ran the Rust, process, wheel and install tests one after another,
with 18 workers for the process tests and 4 for the wheel's.

All figures below are from one virtual machine with 32 cores that other builds and tests shared. Each names that load. CPU times are
higher than on an idle machine.

## Where the time goes
| Work | CPU time | Note |
|---|---|---|
| Release binary | 2,270 s | One codegen unit of the coordinator, the instances of `rmp_serde`'s deserializer, is a third of its bitcode and compiles on one thread |
| Failpoints binary | 1,670 s | 2,360 s in the release profile, with LTO and line tables |
| Rust tests, build | 3,370 s | |
| Wheel | 1,250 s | It reuses the release binary's crates, so this is nearly all LTO |
| Rust lints and fuzz targets | 880 s | |
| Install tests | 1,070 s | |
| Rust tests | 780 s | 593 s of wall time, because cargo runs the test programs one after another |
| Process tests | 5,600 s | 17,300 s of wall time in all: the mean test uses a third of a core |
| Wheel tests | 610 s | 1,630 s of wall time in all |

Builds are 60% of the CPU time.

## Decisions
- **Stages.** Each starts when its prerequisites have passed. Cargo locks a profile's directory for a whole build, so the failpoints binary has
  its own profile and the lints their own target directory. That compiles the dependencies once more, but takes a second pass over the
  coordinator off the critical path. Below 16 cores the test stages still run one after another.
- **Admission by load.** A fixed number of workers is too low for tests that wait and too high for tests that compute. Each test reserves 1.5 times
  its recorded load from a semaphore that both pytest sessions share. The semaphore is a file with byte-range locks, so a killed worker leaks nothing.
- **Order.** xdist's `worksteal` gives each worker a contiguous range, so the plugin deals the sorted tests into those ranges. `--dist load` sends
  the two longest tests to the same worker. A scheduler of our own would have needed xdist's internals.
- **Threads.** 44 workers on all cores had 15,600 threads, of the kernel's default 32,768. Tests with a load below one core now run on 8 cores, except
  tests of memory bounds. The peak of a whole run is 13,600.
- **PyTorch.** The two language model tests used about 700 s of CPU each. With `OMP_WAIT_POLICY=passive`, all wheel tests together use 610 s.

The gain of each decision alone was not measured: a run takes too long, and the other load varied more than most of the gains.

## What failed
- `nice` has no effect between sessions if the kernel groups tasks by session (`sched_autogroup_enabled`). Stages are therefore process groups of one session.
- With the lints, the wheel and the install tests at `nice` 19, 5 and 19, they ended up to 340 s after the process tests.
- The install tests cannot reuse the failpoints profile's dependencies, which would have saved their LTO. Cargo's fingerprints contain the profile's directory, so it rebuilt all of them.
- `OMP_NUM_THREADS=2` also stops the spinning, but leaves each site of the language model one thread.
- A background job of bash ignores SIGINT unless job control is on, and its children inherit that.

## Failures under load
| Test | Cause | Fix |
|---|---|---|
| Archive tests | Another test took a port between its release and the start of SeaweedFS | The ports stay bound |
| `test_connection_in_retransmission_backoff_is_replaced` | The upload ended while `ss --processes` read every process | Only the site's descriptors are read |
| `test_leader_whose_public_address_is_blocked_hands_over` | The sites finished through relays within 3 s of the election, in which no leader hands over | The block starts after those 3 s |
| `test_two_old_disks_and_a_coordinator_that_missed_a_change_do_not_resume` | The killed leader's socket delivered the change after the partition | The connections are reset first |
| The fault `rollback` | At a load average of 400, the first aggregator reported 4.2 s after the election, and `recover` waits 2 s | The harness repeats `recover` |
| `test_download_leaves_a_slow_cache_after_a_delayed_sample` | Probably that each sample of 300 kB took over 150 ms, at a load average of 400 | `isolated_cores` |
| `test_site_that_downloads_again_does_not_starve_a_late_one` | Probably that the late site lacked CPU time at a load average of 240, and so yielded the link by design. The other site got 0.503 of the result, and gets 0 to 0.11 on free cores. With 0.6.0, pausing the late site for half of the time gave 0.01, 0.62 and 0.63. A wrong guess was a slow final `fsync`: beside three writers it took at most 0.07 s | `isolated_cores` |

## Runs
| Run | Cores of the run, and of other load (means) | Time | Result |
|---|---|---|---|
| 1 | about 7, and 22 | stopped after 31 min | One failure in 900 process tests |
| 2 | 13, and 15 | 20 min 23 s | One failure, in a test of the stages that inherited an ignored SIGINT |
| 3 | 15, and 14 | 18 min 34 s | One failure, [N390](bugs/N390-restore-check-outlasts-its-term.md) |
| 4 | Not sampled. Fault tests ran on 4 cores, and other builds in its first minutes | 15 min 9 s | Two failures: the order of downloads, and a test that left the shared cluster in a round of deltas |
| 5 | Not sampled. Fault tests ran on 4 cores in its first minutes | 16 min 26 s | All tests passed, and mypy failed |

On 2 cores, a sample of 77 process tests took 251 s with the plugin, and 311 s with the former 3 workers (one run each, at the same time on different
cores). No whole run on 2 cores was made. The CPU times above add up to more than 90 minutes on 2 cores, as did the former ones.
