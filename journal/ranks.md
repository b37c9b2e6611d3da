# Sites with many ranks

## Problem

A site that shards its model over hosts had to gather all of it on one, and send it through that host's link. The vector
is the tensors in name order, so FSDP2's parts interleave within every tensor, and a column shard within every row. No
slice or block belongs to one rank.

## Options

Only the last was built; the first three were rejected by reasoning.

| Option | Outcome |
|---|---|
| Each rank uploads exactly its own bytes | A block would arrive in pieces on several connections. Credit, checksums and an aggregator's connection memory would all depend on each site's world size and placements |
| Each rank downloads the ranges that it holds | Replicas and column shards would cross the site's slow link once for each rank |
| An all-to-all into contiguous ranges first | Doubles each rank's memory until acceptance, because aggregators may ask again |
| Ranks divide aggregators and slices, and read or write each other's parts on demand (chosen) | The cluster is unchanged, and the digest does not depend on the sharding. Most bytes cross the site's own network twice for a submit (check, upload) and once for a fetch |

The ranks talk over their own TLS connections. A process group cannot serve requests from background threads, and NCCL
needs device memory for every message, so the group only exchanges arguments, addresses and a key.

### Arguments through the store

`all_gather_object` blocks for the group's timeout, ignores signals, and cannot be withdrawn, so a call on one rank hung for 30 minutes.
Abandoning it on a thread would pair it with the application's next collective. Arguments now go through the group's store, where
one compare-and-set either completes or cancels an exchange. That also lets background threads make collective calls during training.
The key still crosses the group itself, once, because anyone who reaches the store can read it.

## Measurements

One virtual machine with other load. Each range covers three alternating runs of `python/benchmarks/measure_ranks.py`. The
first two rows ran on 2 cores, with compressed downloads; the others came before compression. The cluster's files were on tmpfs.

| Limit for each rank | Update | Aggregators | Submit, 1 rank | 4 ranks | Fetch, 1 rank | 4 ranks |
|---|---|---|---|---|---|---|
| `max_rate` 12.5 MB/s | 252 MB | 4 | 20.3 s | 5.5-5.6 s | 16.8 s | 4.3-4.4 s |
| A network namespace with a 100 Mbit/s `tbf` link | 252 MB | 4 | 21.2-21.3 s | 5.8-5.9 s | 17.6-17.7 s | 4.5-4.6 s |
| `max_rate` 12.5 MB/s | 126 MB | 2 | 10.1-10.2 s | 5.2 s | 10.1 s | 2.5-2.6 s |
| `max_rate` 12.5 MB/s | 126 MB | 6 | 10.2 s | 3.5-3.6 s | 10.1 s | 2.5-2.6 s |
| None | 1 GB | 4 | 0.5-1.1 s | 1.2-1.9 s | 0.4-0.5 s | 0.4-0.5 s |

Two limits showed. The upload gained A / ceil(A / R) for A aggregators and R ranks, which relays have since fixed.
And an upload connection waits one round trip for each remote chunk, so with 4 connections and no rate limit, ranks are
slower than one process. Reading ahead is the next thing to try.

## Relays

An aggregator takes one ordered stream from a site, but that stream may have stripes. Where whole aggregators would load one rank 10% above
the mean, each upload is striped over R / gcd(A, R) ranks, which forward the bytes under their own rate limits. The cluster is unchanged. The price is one more
crossing of the site's network, so a site on an unlimited local network does not relay. One connection for each rank would avoid that, but needs
credit by connection in the fold.

These are three alternating runs with 126 MB at 6 MB/s for each rank, on a build with little optimization and at a load average above 100.

| Aggregators | Submit, 1 rank | 4 ranks |
|---|---|---|
| 2 | 17.7-18.7 s | 5.4-6.0 s |
| 4, which needs no relay | 17.8-19.1 s | 5.9-6.2 s |
| 6 | 17.8-17.9 s | 5.4-5.8 s |
