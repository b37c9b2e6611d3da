# Progress leases

**Problem.** A site lagged whenever it was overdue and the aggregator received less than 70% of the highest rate that it had
seen. When a link of the cluster fell to a fifth, every site lagged and was dropped. Silence had five more states: hung,
unreachable, mass silence, network down and overload ([overload.md](overload.md)). The old code is `leader/drops` at 2cfa670.

## Whose slowness is it?

These were compared on paper. Only the last was built.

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

**Not solved.** If most sites are equally slow in the network, nothing that is observed passively tells them from slow aggregator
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
