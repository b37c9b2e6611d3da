# Keeping the leader cheap

**Problem.** At 10,000 sites and 1,024 aggregators the leader answers about 15,000 polls and reports a second under one lock.
Waking every long poll on every offer would be 10^8 wake-ups in a round.

**Choice.** `handle_tick` lists the topics that changed, and only their polls run again. Each aggregator has a window of site IDs,
and a window that moves wakes only the sites at its ends. Assignments take their members from a change list. The chain is
rebuilt in `handle_tick`, at most every 20 ms for each 100 aggregators. The leader's timers use a clock that skips its own stalls.

One run at that size, release build, on a machine with a load average near 200:

| Operation | Time |
|---|---|
| Apply an offer | 0.8 µs |
| Report with 32 waits | 3.9 µs |
| Assignment without changes | 1.2 µs |
| Site poll without targets, and with 1,024 | 2.5 µs, 194 µs |
| Tick after 10,000 offers | 15 ms |
| Tick with 1,024 copies pending | 9 to 14 ms |
| One second of periodic ticks, with 32,768 waits | 70 ms |

**What failed.** The first limit was one rebuild per millisecond for each 8 aggregators. With 8 aggregators it skipped a
rebuild now and then, and the round waited for the next periodic tick: 21 ms instead of 3 in the simulator.

**Left as it is.** Copy orders are planned anew in each tick in which a sum changed. An incremental plan would remove most
of the 14 ms, which matters only near 1,024 aggregators.

## Polls at 10,000 sites

A poll costs about 40 µs, 43% of it in the kernel, and no function has more than 7%. Only fewer polls help much, so the leader
holds them for up to 5 s and announces that on the connection. Changes still wake a poll at once.

`control_load`, 10 s of polls by 10,000 sites on loopback, coordinators pinned to 2 cores of a busy machine, alternating runs:

| Poll time | Leader's CPU-seconds | All sites reconnected after a leader kill |
|---|---|---|
| 1 s (0.1.0) | 4.65, 3.78, 4.24 | 10.4, 7.4, 7.6 s |
| 5 s | 1.91, 1.68, 1.71 | 18.5, 7.6, 11.7 s |

The phase starts with one immediate poll by each site, which is a third of the second row's polls. The rows also differ by the progress
leases, whose predecessor took 7% of the first row.
