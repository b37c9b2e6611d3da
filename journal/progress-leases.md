# Progress leases

**Problem.** A site lagged whenever it was overdue and the aggregator received less than 70% of the highest rate that it had
seen. When a link of the cluster fell to a fifth, every site lagged and was dropped. Silence had five more states: hung,
unreachable, mass silence, network down and overload ([overload.md](overload.md)). The old code is `leader/drops` at 2cfa670.

[Deadlines without blame](deadlines.md) have since replaced the probes and most of the factors.

## Whose slowness is it?

These were compared on paper. Only the last was built, and [a probe](#probes) has since replaced it.

| A site is charged | Counterexample |
|---|---|
| While the ingress is below its peak | The link slows down |
| With 1/k of the time in which k sites are awaited | 18 sites that are each 3 times too slow are never dropped |
| While its rate is below half of the median | On a full link, TCP gives a distant site less than that |
| **While every awaited site is below half of the median** | Most sites have finished, and then all links slow down |

If the slow sites filled the link, their rates would rise above the median once the others finish, so the last rule needs no
capacity. Its counterexample is met by forgetting the finished sites' rates when several sites slow down together. A drop also needs
most owners to agree, so one slow aggregator drops nobody.

The old rule extrapolated a pause as if it were a rate. A wait that is far longer than the site's own block time is now a stall,
which counts once.

## Whose silence is it?

An observer that hears from half of the other sites charges silence in full, and otherwise at a quarter. Aggregators hear blocks and
pongs, and the leader hears heartbeats. 0.1.0 took only silence *with* heartbeats for an overload, so sites that a starved machine or
a busy leader kept from both were dropped at the timeout. A quarter instead of nothing bounds the wait for sites that are all gone.

**Wrong guess.** Silence was first reset whenever a site stopped being awaited. In simulator seed 42 the horizon moved back and forth
over a dead site, which then never reached its timeout. Only a connection or a block resets it now.

## Results

`tests/test_slow_links.py`, real processes under `tc`, one run each:

| Case | 0.1.0 | Leases |
|---|---|---|
| One, or all, of four links fall from 75 to 15 Mbit/s | `dropped_slow` | All accepted |
| A 7 s pause after a deadline that the aggregators missed, timeout 10 s | `dropped_slow` | All accepted |
| All 8 sites pause for 11 s, timeout 5 s | `dropped_silent` | All accepted |
| No other aggregator can dial one of four | 133.6 s | 4.8 s |
| From killing one site to its drop, timeout 30 s | 30.2 s | 30.3 s |
| Two sites with 3 Mbit/s uplinks | Those two dropped | The same |
| All sites with a `--max-rate` that misses the deadline | Commits late | Dropped at the deadline |

**Not solved by the median.** If most sites are equally slow in the network, nothing that is observed passively tells them from slow aggregator
links, and the round runs past its deadline. Conversely, a single site whose turn comes only after all links have slowed down
looks slow. Telling these apart needs a probe that withholds credit from some sites.

## What the wider seeds found

| Seed | Fault | Fix |
|---|---|---|
| 3895 | With a 2 s timeout, sites behind a full link were suspects after 0.5 s, and speculation restarted for ever | A site with heartbeats is a suspect after 2.5 s at the earliest |
| 883 | A first connection that was late counted as a stall | Only the timeout judges it |
| 572 | The first 2 s of an overload, before the others' heartbeats are overdue, were charged in full | They are refunded |
| 706 | A clock step moved the opening time by which a recovery identifies a round | The round records its shift |

## False drops behind a full ingress

Six of the simulator's seeds 0 to 19,999 dropped a healthy site.

| Seed | Cause | Rule |
|---|---|---|
| 5725 | A site was overdue for 5 s at an aggregator that had lost its slices | A site that is no longer needed is not overdue |
| 5537 | The links slowed down while the aggregator was idle, so no sender had an earlier rate | Slow sites that take most connections have a common cause |
| 9844 | The same sites were always last in the queue of a full ingress | The slow sites together must use under half of the ingress |
| 14703 | All links slowed down on aggregators with one connection | One site can take most connections |
| 18928 | Six sites started after all links had slowed down, and were compared with six that had finished | Sites that start together after the last fast block are not charged |
| 10938 | A block queued for 20 s behind copies, while the other sites' pongs passed | Silence counts a quarter while bytes arrive but no block does |

For 9844, the sum of the slow sites' own rates was not enough, because it falls as the queue drains. Neither was a grace period as
long as that sum had been high. Counting the bytes that they deliver while only they are awaited was.

The rule for 18928 prefers a late round to a false drop. It does not cover a single site, because one slow site that offers last could
then delay a round without bound. For 10938, treating a single connection as congested did not help: 20 sites were connected.

## Probes

Each of those rules narrowed the false drops, and none could remove them. Take sites that each deliver a rate r. In one world r is
their uplink, and in another the aggregators' links have fallen to the sum of those rates. The same blocks arrive at the same times in both,
and so did all earlier ones. The sites must be dropped in the first world and kept in the second, so no rule on arrivals is right. The cluster
has to change who sends.

| Experiment | Counterexample |
|---|---|
| Aggregators send filler to each other | It may use a private link, or bypass the data center's. All sites would be dropped |
| One aggregator pauses half of its sites | If all aggregators share a link, the others take what it frees |
| Pause half of the sites, and watch the fold | A segment sends in lockstep, so the other half stops too |
| Compare the queuing delay of pings | A policer or a fair queue adds none |
| Drop only at the deadline | The deadline does not say whose fault the delay is |
| **All aggregators at once request and discard blocks, from all sites and then from the late ones** | Two slowdowns, each between the steps of a trial |

Only the last was built. Sites need no new message, and the blocks pass their disks, codecs and rate limits. The median, the
common-cause rules and the three exceptions of `core::lease` are gone, but the probe has more code than they had.

Real processes under `tc`, 16 MB updates, timeout 10 s (`tests/test_slow_links.py`):

| Case | Median | Probe |
|---|---|---|
| All links fall to 1.5 Mbit/s before the last site's turn, with or without another site connected | Dropped | Accepted |
| Four sites with 3 Mbit/s uplinks need 43 s, deadline 8 s | Commits late | Dropped until the round aborts |
| Two such sites of eight | Dropped | Dropped, after a probe of at least 14 s |

The price of a needless probe: 96 sites x 8 MB into four aggregators of 5 MB/s, at 20 to 240 ms and with a deadline of 6 s, had two
probes and took 46 s for 38 s of uncompressed bytes. All were accepted.

**What failed.** A site that is alone can only be compared with itself.

| Attempt | Result |
|---|---|
| A quarter of the aggregators receive, then all | The others' requested blocks were still leaving the uplink in the first step. Not dropped in 3 of 5 runs |
| Wait for those blocks | The first path kept 80% of the uplink in the second step. And one fast link says nothing about three slow ones |
| **All receive, then the quarter that received least** | Dropped in all but 1 of about 50 runs. That run kept no log, and its cause is not known |

Closing each connection that still owed probe blocks 2 s after a probe dropped a healthy site in seeds 1974 and 12859: it redialed through a full
ingress. Such a connection is now closed only once the ingress is idle.

**Limits.** A lone site's uplink and a link that all aggregators share carry the same bytes in series, so no experiment separates them. The same
holds for a limit that the cluster's network sets for each site. Not tested: CUBIC with large windows may need longer than the test step to use
freed capacity, and the rates are those of decoded bytes, so other sites that compress far better overstate the capacity.

## Starved machines

All processes of a `bench` run share 3 or 4 cores, on a machine with a load average of 50 to 250. Each cell is one run, and the load differs
between them, so the times do not compare.

```sh
taskset -c 0-2 shardfold bench --sites 10000 --update-size 256KB --aggregators 4 --slices 64 --site-timeout 10s --kill-leader-at 0.3
taskset -c 0-3 shardfold bench --workload production-fast --faults --update-size 2MB --aggregators 8 --uplink 1Mbit/s --disk-limit 300MB
```

| Rule | Healthy sites dropped, of 10,000 | Of 1,782 |
|---|---|---|
| Each observer charges a quarter while it misses most sites | 5,985 | 2 |
| A site that the leader does not hear is charged at the leader's rate, which falls with the number missing. A held poll is no absence | 0 | 1 |
| The 2 s of silence that a missing heartbeat needs must be charged ones | | Over 18 drops in an unfinished round, for 18 dropouts |
| Absences run at the median aggregator's rate too | 0 in an unfinished round | 0 and 0, with two seeds |

With 10,000 sites the leader heard from 14% of them. The others never learned their targets, while each aggregator heard from most of those that
were connected, and charged the missing ones in full. A quarter would not have been enough either, because the overload lasted for minutes.
With 1,800 sites, the drops came during bursts of handshakes, when the aggregators missed many sites and the leader few. The dropped
sites were probably those that restart, and then need a handshake of their own.

The price is that sites which are gone wait as well: for up to 119 s instead of 9 s in the last row.

**Not solved.** Only one of three rounds with 10,000 sites finished under the new rules, in 150 s. In the others the handshakes with the
coordinators kept timing out, and `bench` gave up with no site dropped.

### Excluded aggregators

Starved runs also excluded healthy aggregators: one for 2 complaining sites of 1,800, one for two peers whose dials queued behind the sites'. And
the count that renewed their lease was a high-water mark, which did not rise while an aggregator admitted its sites again after a pause. Admissions are now counted
as events, they apply to peers' complaints too, and the complaints of a few sites count a quarter.

This makes exclusions later, and does not remove them. `bench --workload many-slow --update-size 1MB`, one run each, under unequal load:

| Cores for all 16 aggregators | Before | After |
|---|---|---|
| 1 | 2 excluded after 3 s; the round took 178 s | Two unfinished rounds: none excluded in 200 s; 8 excluded after 48 s of complaints |
| 2 | None; 50 s | 1, after 12 s of complaints by 3 sites; 117 s |

Why a few sites cannot connect for so long there was not found.

## Rounds without progress

In seed 9928, one of two aggregators crashed and returned 2 s after its slices had moved. The other was then its own median, never counted as degraded,
and did all the work. An aggregator without slices is now reason enough to plan moves, and the round ends at 208 s instead of after 337 s.

In seed 35782, a dead site's incomplete row was in a pass that the disk space did not let run, so no lease covered the site. The row kept the
memory that an earlier pass needed, and the round never ended. Such rows are now reclaimed when memory is exhausted.

In seed 34762, the faster aggregator lost its slices, probably because a probe took a slow uplink for a slow path, from the loose bound that one or two blocks gave for the other path. It now needs that path measured.
