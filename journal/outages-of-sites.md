# Outages of many sites

**Problem.** When 30% of 1,800 sites froze, a round of 41 s took 663 s. Each observer added a site timeout for each 16 missing sites beyond a quarter.
That rule came from a starved leader that heard 14% of 10,000 sites for minutes ([progress-leases.md](progress-leases.md#starved-machines)). Three things
made an outage look like that overload:

- The leader counted only unaccepted sites. As the healthy ones were accepted, the missing ones became all of them.
- An aggregator sees one range of IDs, which an outage of consecutive IDs fills.
- A site was dropped only after an aggregator had waited 2 s for it, and a report lists 128. With the longer timeout, those 2 s took minutes.

## Options

Only the last was built. The others were compared on paper.

| Evidence of an overload | Counterexample |
|---|---|
| Most sites are missing: a factor of 4, and nothing more | The starved leader needed minutes, also after it heard over half of the sites |
| The aggregators lack CPU time | On a busy machine that always holds, although most sites answer within a second |
| The leader sends busy replies | Sites that share a starved machine never dial, and the rule would need I/O state in `core` |
| Any missing site returns | A large fleet always has a few late heartbeats, so the delay would again grow with it |
| **Sites return from absences about as long as those of the missing ones** | Chosen. A queue that admits nobody for a whole timeout, while most sites are served, looks like an outage |

An overload is a queue, so absences of every length keep ending. In an outage a site is either punctual or gone. The timeout therefore rises to twice
the absence from which 8 sites, and one in 64 of the missing, have returned within the last timeout. It falls one timeout after they stop, and ends at the deadline.

The factor of 4 stays for an observer that misses most sites, with two corrections: accepted sites are not missing, and a site that no node hears
says nothing about one observer.

**Without witnesses.** If the last 45% fail after all others were accepted, nothing tells that from a failure of the cluster's own link. The old rule waited
4 timeouts or more. A factor of 2 took 65 s at a timeout of 30 s, because the wait for a second site range was slowed too. The timeout is now 1.5 times as long,
and at least 15 s. The price is that a failure of the cluster's link in the second half of a round drops the remaining sites after 45 s instead of 120 s.

**Wrong guesses.**

- That the sites of an outage time out in one entry. Their last heartbeats are spread over a poll, so 1,800 sites took 8 entries in 2.4 s, and 10,000 took 35 in 7 s.
- That subtracting the lost sites in an aggregator's range from its missing ones suffices. It subtracts sites that the aggregator does not expect, so the
  report's list of silent sites is a second lower bound.

## Results

Single runs on 8 cores of a machine with a load average of 75 to 100, over loopback and tmpfs: 4 aggregators, updates of 1 MiB, a site timeout of 30 s, and
41 s without a fault. The earlier figures are single runs of 0.6.0 at another time.

| Frozen sites | 0.6.0 | Now |
|---|---|---|
| 30% of 1,800, consecutive | 663 s | 50 s |
| 30% of 1,800, interleaved | 133 s | 49 s |
| The last 40% of 1,800 | | 58 s |
| 30% of 10,000, interleaved, on 6 cores | 985 s | 126 s, of which 72 s follow the outage. All are dropped within 43 s |

Later single runs froze 45% of the sites, with the same settings on 8 and 12 cores at a load average of 60 to 120. Neither dropped another site.

| Frozen sites | Round | From the outage to the last drop | To the commit | Sent for each accepted byte |
|---|---|---|---|---|
| 45% of 1,800, consecutive | 46 s | 36 s | 39 s | 1.04 |
| 45% of 10,000, interleaved | 71 s | 42 s | 61 s | 1.12 |

An overload still drops nobody. On two cores of that machine, `bench --sites 10000 --update-size 64KB --aggregators 2 --slices 2 --kill-leader-at 0.2` accepted all
sites in 269 s, and the median site sent its first byte after 231 s (one run).

In the simulator, a round of 40 s takes 40 to 55 s when 45% of 200 or of 1,800 sites freeze.

**Limit.** While a round is open, "most sites" are most of those that have offered.

## Hung storage

A site whose reads hang keeps its heartbeats and, until it gets credit, its pongs. Such sites were found one site range at a time, in up to 4 timeouts each. Only the last option was built.

| Option | Why not |
|---|---|
| A shorter timeout for later ranges | Still one wait for each range, and it drops healthy sites that pause |
| Aggregators request one block of every site | It needs connections beyond the limit, and memory outside the fold's order |
| The site stops its heartbeats | It would not learn its outcome, and its pongs would prolong the timeout 4 times |
| Every site tests its storage all the time | A read and a blocking thread for each site in every fault-free round |
| **Heartbeats carry the age of the oldest pending read. Once an awaited site reports one, all sites are asked for test reads** | A test read that a cache serves hides the hang until a later one misses it |

In the simulator, a round of 40 s takes 46 to 63 s when the storage of 45% of 200 or of 1,800 sites hangs, at a timeout of 30 s. No run on real processes hung many sites' storage.

## Sites that reach no aggregator

Such a region held a round until its deadline ([N440](bugs/N440-region-without-aggregators.md)). Only the last option was built.

| Option | Why not |
|---|---|
| Count them as missing, like frozen sites | A failure of the aggregators' public network would drop all remaining sites after 45 s. Heartbeats show that those sites are alive, so waiting is right |
| Probe with a sample of the waiting sites | It shows that the cluster works, but the region is still found one range at a time. No waiting site is left if the region has the last IDs |
| All sites dial all aggregators | 2.6 million handshakes at 10,000 x 256, just when the cluster's network returns |
| One probe for each site, valid for the round | If the cluster's network fails next, healthy sites are dropped on old evidence |
| **One probe for each site, 16 of which continue, accepted sites included** | A site that fails its probe dials all aggregators only while most others succeed. It needs no new message, so clients of 0.6.0 take part |

In the simulator, a round of 40 s takes 43 to 69 s when 45% of 200 or of 1,800 sites are isolated after 8 s, at a timeout of 30 s. When 75% or all are isolated for 200 s, nobody is dropped.

## Both holders of the accepted sum

The round waited without bound. Going on from the waiting sites' updates would withdraw an acceptance, and sites may leave once they have one, so it
works only if every accepted site has stayed. That needs a new log entry and new client behavior. An abort exists already, and tells every site. It comes
after two site timeouts, which a restart of a process fits in, but the reboot of a machine may not.

No abort helps without a second failure domain, or without a holder of an optimizer's base: the next round would wait for the same machines. Those rounds
keep their accepted work and wait. Without the base that ends at the deadline, so that the sites get an answer. The lack of a second domain extends the deadline, as the promises say.

## 10,000 sites

The table has the third run. The first committed 66 s after the outage. It had a load average of 80, and also dropped the 936 unaccepted
sites of one further `bench` process. None of them reached any node after the leader had been absent for most of the first 35 s, while all sites of the six other
processes did. That process had probably exited: its first call has a timeout of 30 s. Its output was not kept. In a second run, at a load average of 270, three
processes did exit by themselves before the outage, which ended the run.
