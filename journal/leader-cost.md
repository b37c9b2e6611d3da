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

## Many slices

Three costs grew faster than the slices. The leader planned all copy orders again, and sent whole assignments, after every
report. An aggregator sorted all its orders again after every copy. And each copy made a TLS handshake, about 15% of a profile.

Orders are now planned at most every 20 ms for each 2,048 slices, and a finished order causes no assignment. An incremental plan
would save more, but this bounds the cost per second with one constant. The aggregator queues its orders once and reuses connections.

`bench --sites 4 --update-size 512MB --aggregators 4 --slices M` on loopback, on an idle machine with 32 EPYC cores and one disk.
Medians and ranges of three alternating runs. The changes were not measured singly, and the fold was rewritten between the two commits.

| Slices | Commit | Round, s | Aggregator CPU, s | Coordinator CPU, s |
|---|---|---|---|---|
| 1,024 | 2cfa670 | 1.4 (1.1 to 1.4) | 12 (10 to 13) | 0.9 |
| 1,024 | d0144f9 | 1.3 (1.2 to 1.3) | 12 (12 to 13) | 0.8 |
| 10,240 | 2cfa670 | 7.5 (7.4 to 10.9) | 66 (61 to 90) | 5.6 |
| 10,240 | d0144f9 | 5.1 (5.0 to 5.9) | 43 (43 to 45) | 2.5 |
| 65,536 | d0144f9 | 34 (31 to 38) | 206 (196 to 232) | 22 |

The cost is now linear, at 3 ms of CPU for each slice. Over half of the profile is in the kernel: each slice is two synced files.

## Memory for each slice

65,536 slices on 4 aggregators peaked at 231 of 256 MB, and no term of the budget grew with slices. One run each of
`bench --sites 12 --pass-size 2 --update-size 16MB --aggregators 2 --rounds 6 --download concurrent`, on loopback and tmpfs:

| Slices on each aggregator | 16 | 1,024 | 2,048 | 4,096 |
|---|---|---|---|---|
| Peak anonymous memory, MB | 46 | 63 | 93 | 116 |

The last step is 11 kB a slice. The earlier ones are 17 and 29 kB, and probably also fill pools that the budget covers.

**Choice.** A slice counts 12 kB, and slices get at most a quarter of the memory above 56 MB. A fixed reservation would cost every
cluster credit, so only a round with many slices gives up blocks. A third was tried first: at 256 MB it needs 3,005 of 2,344 blocks.
A round keeps at least 130 blocks, so with large blocks a part of the charge rests on the slack in the budget's other terms.

## One lagging slice

While one slice lags, as after the loss of an aggregator, the others' checkpoints pile up unaccepted. The suspect was `find_last_sealed_index`,
but the copy plan cost more: it examined every sealed sum on each tick. It now keeps the set of those that lack a copy. The two searches for a
complete checkpoint start at the slice that failed last.

Scripted reports of 128 aggregators, 4,096 slices and 1,800 sites, with all sums of all slices but one replicated. Best of 10 calls on a busy machine, in ms:

| Lagging slice | `find_last_sealed_index` | `find_acceptance` | The whole tick |
|---|---|---|---|
| The first | 0.01 to 0.004 | 0.01 to 0.004 | 150 to 0.1 |
| The last | 37 to 0.5 | 58 to 0.8 | 234 to 1.6 |
