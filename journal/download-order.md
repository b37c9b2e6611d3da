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

The first pacer set its limit to the rate of the last two windows. On separate machines with 97 MB/s links, noise took it down to
83 MB/s for seconds at a time. A limit now falls by at most 0.5% after a probe and 3% after a slow window. The two versions were not
timed under equal conditions.

Pacing only on evidence of a full link matters too. Three slow readers look like a full link, so a limit is lifted when more
readers arrive, unless a probe has failed while most connections were waiting.
