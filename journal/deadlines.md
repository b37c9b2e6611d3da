# Deadlines without blame

**Problem.** No observation tells a slow site from a slow cluster in every case ([progress-leases.md](progress-leases.md)). Probes stopped the fold
when it was already late, and a site that restarted during each probe was never dropped. The old code is `leader/leases` at 76d00dd.

**Choice.** Bound the cost of not knowing. Any site is dropped after its allowance plus an overtime, and a comparison with the median site only
decides whether to drop it earlier. [One rule for slow sites](slow-sites.md) has since replaced that comparison.

| Where the clock is kept | Result |
|---|---|
| On the leader, as the union of all aggregators' waits | Not built. It needs log entries to survive an election, and with 128 aggregators a fast site owes one of them nearly always |
| **On each aggregator, with the offer times in the log** | The leader's rule has no state. Bytes beyond one share are the resends, whatever caused them |

Real processes under `tc` on loopback, default site timeout, one run each, on a machine with a load average of about 100:

| Case | 0.2.0 | Now |
|---|---|---|
| One of 8 sites on 2 Mbit/s runs for 1.5 s in every 5.5 s. Cutoff and deadline 15 s | Live after 100 s | Commits after 15.5 s |
| Two of 18 sites on 1 Mbit/s, the same times | 50.8 s | 15.9 s |
| `schedule set --every 20m`, and one of 8 sites needs 28 minutes | Not run | Commits after 95 s |

## False drops in the simulator

| Seed | Cause | Rule |
|---|---|---|
| 595, 1846 | Without a leader, sites did not learn their targets while their clocks ran | The outages count as a permitted pause |
| 1583 | On a full link, a site took 2.5 times the median's time | While others send, the factor is 4. Factor 2 applies once only late sites send, and their rate is still low |
| 800 | An aggregator without contact to the leader waited for sites that had been told to leave, and later got slices back | An aggregator without slices resets its clocks |

**Wrong guess.** For seed 1583, the first suspect was that the site sent among more concurrent senders than the median one. Scaling the median by
the concurrency changed 6,905 ms to 6,906. The scaling stays, because with credit for each site the concurrency can vary far more within a round, but no
measurement shows a gain from it.

**Given up.** A site that sends last, after all links of the cluster have slowed down, is now dropped at its allowance. A site that is slow on
the path to one aggregator is dropped, where a probe moved the slices.

## Silence and exclusion

The factors for a congested ingress, for an aggregator that no site reaches, and the refund are gone: such a silence now does not count at all, since
the overtime bounds it. The factor for many missing sites stays. Without it, 8 paused sites are dropped together, and with no timeout instead, a round whose
sites have mostly died waits for the deadline and the overtime.

Two sites of 1,800 could exclude an aggregator for the rest of a round, after 3 to 192 s by three factors. It now takes a quarter of the sites, for the
site timeout unless the aggregator is idle. Exclusions expire, which replaces the exchange of one excluded aggregator for another.

## Healthy sites that were dropped

| Symptom | Cause | Change |
|---|---|---|
| `dropped_slow` in seeds 2860 and 16668 | All aggregators' links became 10 times slower, and the median still came from the sites that had finished before | The median of the current sites applies if it is higher. It needs three, so two slow sites that remain alone are still slow |
| `dropped_slow` in seed 10680 | Without an overtime, a site that had never connected was compared with the median | Such a site gets `dropped_overtime` |
| `dropped_silent` on saturated links | With overdue heartbeats, 2 s of silence at one aggregator sufficed, even while payloads arrived at others. This was found in the code, and not confirmed from those runs' logs | A payload that an aggregator reports restarts the timeout |

## Silence that the cluster causes

An independent fault run and one on separate machines dropped healthy sites as silent. Neither was reproduced, so these causes come from reading the code.

| Cause | Change |
|---|---|
| Payloads counted only if one aggregator listed the site twice, and it lists 8 senders in rotation. With hundreds of senders, a lost poll and one stalled connection sufficed | Reports have the runs of all responsive sites. Such a site is not absent |
| A new leader gave sites 10 s, and a leader that was briefly cut off gave them nothing | Timeouts run at a quarter for 15 s after an outage or late reports |
| A site waited up to 8 s for a stopped coordinator | 2 s, once another has denied that it leads |

## Slow sites in turn

Without a spool, only the slowest site of a pass shows its rate, so each further one cost up to a site timeout. Past the deadline, the later ones now get their
own longest pause plus 2 s. Four sites at 0.25 to 4 Mbit/s, with a deadline of 12 s and a timeout of 10 s, were all dropped within 13 s (one run).

Other changes moved the simulator's events, and 9 of 20,000 seeds then blamed a site for slow links of the cluster, mostly on one aggregator's report. An early drop now needs
most owners, or one at which the others are 4 times faster. **Given up:** a site that remains alone and is slow on one path has the overtime.

## Evidence that ends before it is used

A drop needs a lag of one site timeout, but the evidence that a delay is the site's own ended when the other sites or aggregators finished. Real processes
under `tc`, four aggregators, a deadline of 15 s, an overtime of 5 minutes and the default site timeout, one run each:

| Case | At 2b0743a | Now | Change |
|---|---|---|---|
| One of 8 sites has 0.08 Mbit/s to one aggregator | Live after 100 s | 32 s | The leader keeps the evidence for the round. The flag for saturation already did, and is now the same one |
| The same at 0.3 Mbit/s | Accepted after 97 s | 32 s | The same |
| The last pass has only three sites of 19, at 0.5 Mbit/s each | Live after 100 s | 47 s | They were their own median. A site that has lagged no longer counts toward the median of the current sites |

Without any evidence, a site that remains alone is dropped if its rate would miss the overtime too. Only a unit test covers that. **Given up:** if an aggregator's link
is that slow for a site timeout while one or two sites remain, and would then have recovered, those sites are dropped.

In seed 13949, two handshakes waited 10 s in the queue of a full ingress. **Wrong guess:** exempting sites that have never connected. They were then dropped 0.3 s later, once
they had. The wait for the first connection is now added to the median, which replaces the exemption for seed 10680.

## Sites behind one congested link

7 or 15 sites shared a link whose queue of 100 packets holds 7 s at 1 Mbit/s. Blocks took longer than the site timeout, and only whole blocks ended a silence. The clients
also gave up connections and handshakes after 2 to 10 s, less than their round trips, and put new ones into the same queue. Runs of 80 s in which a live site was dropped:

| Cumulative changes | 7 of 15 sites at 1 Mbit/s, timeout 30 s | That, and all 15 at 1 and 4 Mbit/s, timeout 5 s |
|---|---|---|
| None (2b0743a) | 3 of 4 | 7 of 9 |
| Received TCP segments end a silence | 1 of 1 | 2 of 3 |
| Connection timeouts follow the kernel's retransmission timeout | 0 of 6 | 14 of 18 |
| **A short site timeout rises to the reconnection time** | 0 of 3 | 0 of 9 |

**What failed.** Scaling only the timeouts of established connections: the dials mattered most. And counting a site with segments as responsive in the test for congestion,
which hid the congestion: behind one ingress of 0.6 Mbit/s, 4 of 15 sites were dropped as unreachable. Congestion now also explains a failed dial.

## Timers that were deleted

| Deleted | Evidence or replacement |
|---|---|
| A separate offer pause for windows, the cap on the first burst, the limit on speculative resends | One doubling pause of 250 ms. Four simulated patterns of late and absent offers, with and without a spool, changed by 0.016 of the bound at most. That included deleting the 50 ms pause with a spool, which stays: without it, `all` beat `adaptive` by 0.004 on a slow disk |
| A copy's timeout from estimated rates, and the count of timeouts | Aggregators report their copied bytes |
| The leader's own ingress average | The lease table's rate. The rate below which it gives no estimate was restored, because a trickle then gave absurd ones |
| The publishing interval by aggregators, the lifetime of download plans, the limits on expiries and explanations, the default window, the step of logged extensions, the least upload sample | Each now follows an existing interval or limit. Not measured singly |
