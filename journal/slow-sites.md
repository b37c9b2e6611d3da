# One rule for slow sites

**Problem.** A site was dropped early if it took 2 or 4 times as long as the median site. That tries to assign blame, which arrivals cannot
([progress-leases.md](progress-leases.md#probes)), so each fix left a counterexample: K9, N114, N185 and N186. The rule had two medians, two factors, two sticky flags,
a test of pong delays and a shortened pause ([deadlines.md](deadlines.md)), and no partner could compute whether its uplink sufficed.

**Choice.** Compare a site with the rate that its allowance requires, assign no blame, and bound how many sites an early drop can cost. docs/timers.md states the rule.
It uses only fields that aggregators of 0.6.0 report. The options below were compared on paper and on the tests' workloads, and only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| When is a site with a lag dropped? | At once. On a full link TCP gives a distant site less than its share, and it catches up when the others finish | When only such sites are awaited, or its allowance is used up. Until then it delays nothing |
| A slow start, or a pause | The lag alone: two pauses of 20 s before the first bytes would drop a fast site | The longest pause is subtracted, and the recent rate must miss the deadline too |
| What counts toward the 5%? | The sites that are behind now. The last sites of an overloaded cluster are always few | Also those that finished behind. Counting starts at a lag of 2 s and dropping at a site timeout, so nearly equal sites are never split |
| A report lists 16 senders | A count in the report. An aggregator does not know the allowances | The leader remembers one bit for each site and aggregator, and the rotation refreshes it |
| Small rounds | 5% alone: no round under 20 sites drops early, and one trickling site costs 40 minutes. One site at least: a slowed link costs a round of 3 a third of its data | 2 sites at least. Under 5 offers the required rate includes the overtime. A bound of 8 was tried: in the fault harness, one late offer of 8 gave a trickling site its hour |
| A site that is slow on one path, or in a cluster that misses the deadline anyway | It has the overtime, although it cannot finish in it | The same rule again, with the overtime in the required rate |
| The reason without an overtime | `dropped_slow` if few sites expire. 6 of 2,000 seeds then called a healthy site slow that had an allowance under 4 s | Always `dropped_overtime`. The simulator's checker is unchanged |

**What remains of the median.** `round explain` names stragglers by it, and an aggregator that waits for stragglers is not measured for speed. "Behind" could not replace
that, because a distant deadline makes no site behind. No drop depends on it. Without the test for a fair share, one site's slow path moved all slices of an aggregator, so that stays too. Reports keep `is_link_suspect`, always set, so that a leader of 0.6.0 drops nobody by the simpler median.

**What failed.** The permitted lag first followed the site timeout as a long queue raises it, up to 30 s. A slow site fills its own uplink's queue, so with a setting of 10 s,
sites that needed 5 times their allowance were dropped late or not at all. It now follows the setting.

**Given up.**

- In a round of 5 or more, the last one or two sites behind slowed links are dropped even if pongs show the queue. The old rule kept them unless the links had a policer.
- Four slow sites among 8 have the overtime. At 0.25, 1, 2 and 4 Mbit/s without a spool, the slowest was dropped after 92 s and the round took 207 s (one run). The old rule dropped all four within 13 s.
- A site that is slow on one path has the overtime if it can finish in it.

**Untried.** Keeping the sites that finished behind in the aggregators' reports, so that a new leader knows them.
