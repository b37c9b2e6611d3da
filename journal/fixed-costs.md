# The fixed costs of 1,800 sites on 128 aggregators

**Problem.** With tiny updates, a fault-free round took over 20 s on 32 cores and resent up to 22%. The goal was 15 s and 3%. 230,400 pairs in 15 s on 32 cores
leave 2.1 ms of CPU time for each, at both ends together.

**Method.** `local start --sites 1-1800 --aggregators 128 --thread-count 1` with a model of 4 MiB on tmpfs, then two rounds of `bench --sites 1800 --site-profiles DIR/sites`.
Loopback, an idle machine with 32 EPYC cores, and three alternating runs, so six rounds in each row. All sites were accepted and all results verified. Real sites and aggregators do not share cores.

| Cumulative changes | Round, s | Sent for each accepted byte | CPU of aggregators and sites, s | Connections, thousands | Peak sockets, thousands |
|---|---|---|---|---|---|
| None (0e5f657f) | 24.0 (20.7 to 26.4) | 1.00 to 1.22 | 644 to 810 | 271 to 298 | 466 |
| The four small changes below | 20.2 (19.0 to 23.7) | 1.00 to 1.21 | 588 to 726 | 260 to 275 | 466 |
| **Admission in ID order** | **18.0 (17.4 to 19.4)** | **1.00** | 539 to 596 | 247 to 256 | 279 to 312 |

The resends meet the goal, and the time misses it. Without any change, two of three runs also took over 100 aggregators to be down, and none did afterwards.

The small changes were not timed singly. The shares are from profiles of 1,800 sites on 16 aggregators:

- Each ClientHello had a P-384 key share that no node selects. Generating the shares besides the hybrid one took up to 8% of the sites' CPU time.
- An aggregator closed an accepted site's connection before the site knew, and the site dialed again after 4 ms.
- Each heartbeat built, hashed and sent all targets. An unchanged view is now an empty reply, and the interval of plans counts sites as well as slices.
- `bench` read all sites' counters every 5 ms: 3%.

**Admission.** When all sites dial at once, the lowest IDs connect no sooner than the highest, so every connection costs pings and memory for the whole round.
The leader now admits 256 sites beyond those that the median owner has connected. Offers that are spread out are not paced.
**The price** is about four round trips for each step, which was not measured on real paths. `plan --workload many-slow --update-size 20MB` predicts a round of 30.0 s instead of 27.3, and a period of
34.7 s instead of 35.3. For `production-fast` it predicts 726 s instead of 743, and the same period.

**Wrong guess.** That pings dominate. A fixed range of 240 sites, by a memory limit of 80 MB, saved only about a fifth of the CPU time on a busy machine. The profile is flat: handshakes take about
a quarter, and the kernel as much.

**Untried.** TLS resumption helps only a process that submits in several rounds. A cache of verified site certificates would save about 2%. Slice proofs encode each digest as 32 integers, which takes 3% of the sites' time
and needs a new message. Idle connections could be pinged less often, but sites count pings to find an unreachable aggregator.

## The leader

`control_load` on a machine with a load average of 60 to 200, one run each, so only the CPU time and the memory compare. The first two rows precede the changes above.

| Sites x aggregators | CPU s for an operator's change | For all offers | Cores while all poll | Memory, MB |
|---|---|---|---|---|
| 2,500 x 64 | 0.06 | 0.4 | 0.40 | 175 |
| 10,000 x 64 | 0.09 | 1.1 | 0.58 | 462 |
| 10,000 x 256 | 0.63 | 1.9 | 0.33 | 435 |

Memory follows the sites' connections, at under 40 kB each. **Not fixed:** an operator's change costs more than in proportion to the aggregators. The probable cause is that each of them reads the whole configuration again, with all sites.
A review of an outage also searches every report for each missing site. No round with uploads ran at 10,000 x 256: its 5 million sockets do not fit one machine.
