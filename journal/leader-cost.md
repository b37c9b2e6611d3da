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
