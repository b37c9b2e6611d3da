# Downloads in the order of the fold

## Problem

With equal shares all sites finish their download together, and the ingress idles until then: the period was 1.8 to 2.0 times
its bound. docs/network.md has the current figures.

## Where the order is enforced

| Option | Outcome |
|---|---|
| The leader admits sites until their known rates fill the egress | Not built. A rate that is measured under contention is too low, so each round would admit more sites. A hung reader wastes its share |
| Each aggregator searches for the fewest readers that fill its link | Not built. That count changes with every reader's rate and round trip |
| **Strict priority among the sockets that have room, at a pace just below the link's** | Work-conserving at every instant. The only estimate is the link's capacity, which does not depend on the readers |

A reader carries its own priority to the aggregators. A site that lies gains an earlier turn, at its own link's rate.

## Which priority

A fluid model of the download's time over its bound, for N even sites of which n fill the egress:

| N / n | Strict, by ID | Start times spread evenly | The first and last n together | **The same, by group** |
|---|---|---|---|---|
| 192 / 32 | 1.00 | 1.08 | 1.02 | 1.00 |
| 256 / 50 | 1.17 | 1.11 | 1.02 | 1.04 |
| 7 / 6 | 1.71 | 1.12 | 1.11 | 1.00 |
| 64 / 24 | 1.13 | 1.14 | 1.09 | 1.00 |

Strict priority leaves the last sites alone on the link. In the other three, a position advances with the download, so that
neighbours finish together. By group, weights from 0.1 to 0.75 for that advance gave results within 1%.

The first version gave each site the slack of its own upload. A pass needs all its offers, so the group's slowest upload is what
counts. That changed the model's period from 1.33 to 1.30 for `many-slow`, and from 1.12 to 1.10 for `production-slow`.
`many-slow` stays above 1.25: no group is complete before its slowest site has downloaded, which takes half of the bound.

## The pace

[download-objects.md](download-objects.md) replaces the pacer, whose code is in commit 76d00dd.

The first pacer set its limit to the rate of the last two windows. On separate machines with 97 MB/s links, noise took it down to
83 MB/s for seconds at a time. A limit now falls by at most 0.5% after a probe and 3% after a slow window. The two versions were not
timed under equal conditions.

Pacing only on evidence of a full link matters too. Three slow readers look like a full link, so a limit is lifted when more
readers arrive, unless a probe has failed while most connections were waiting.

## Loss as a signal

With 1,800 readers behind a link of 92.8 MB/s and a short queue, aggregators sent 100 to 116 MB/s, retransmissions included. The delivered rate is
the same whether or not the queue overflows, and 2% of headroom never drained what a probe had added. The lost packets included the uploads' credit and
the reports: the ingress fell to a tenth, and a healthy aggregator was excluded. The one aggregator that sent only 55 MB/s received at the link's rate.

Each interval in which over 2% of the bytes are retransmitted now takes 6% off the pace. In the model of the pacer's tests, whose samples err by 10%:

| Recovery in each interval | Link used | Intervals with an overflow |
|---|---|---|
| No backoff | 100% | 100% |
| 2% | 96% | 23% |
| 1% | 96% | 14% |
| 0.5% | 92% | 7% |
| **0.3% times the intervals since the last loss** | 96% | 17% |

On separate machines the version with 1% kept the ingress full during the download, but took 35 s to recover from the first, unpaced burst. That run
also changed the workload and BBR to CUBIC, so the gain is not isolated. A deep queue that delays packets without dropping them is not detected.

## 1,800 sites on one machine

The `production-fast` replica without faults, cut to 2 aggregators, 8 MB and 5 to 20 Mbit/s, ran once at a load average above 250. Its bound is 81 s.

| Round | Download | First offer to commit | Period |
|---|---|---|---|
| First | 100 s | 136 s | 143 s |
| Second | 72 s | 107 s | 112 s |

The directions overlap from the first seconds. During the download, the ingress ran at about 55% of its rate in the first round, and at 85% in the second.

The final version took 64 to 88 of 92.8 MB/s in the `production-fast` periods. The download of `regions` took 1.40 times its bound with it and CUBIC,
and 1.18 without it and with BBR. How much of that the backoff costs was not isolated. Where no upload is running, it protects only the reports.

**The price.** `regions` on separate machines, whose bound is 46.1 s, downloaded in 49.7 and 54.2 s before the backoff (46.9 with compressed weights, and 240 with 0.1.0).
With it, and with other changes to the streams, it takes 65 s. Behind a 50 ms queue on one machine the ratio went from 1.08 to 1.23. The backoff stays because
a period needs the ingress during the download. Backing off only while uploads are running was not tried.
