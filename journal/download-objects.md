# Results as encrypted objects

## Problem

All 1,800 sites get the same bytes, and an aggregator read, encrypted and copied them for each: nearly half of its CPU time in a period, and
about 11 PB of egress a day. The pacer that protected the uploads held downloads at 1.3 to 1.4 times their bound.

Every figure here is from one run, on one machine with a load average of 50 to 200.

## One encryption

| Option | Outcome |
|---|---|
| Sites use plain HTTP too | Not built. It loses the site's identity and limits, priority updates, the sign of life while waiting, and the gateway's routing on the TLS server name |
| Kernel TLS with `sendfile` | Not built. It still encrypts for each reader |
| **The holder splices an object's records into the reader's TLS connection, and serves the same bytes to caches over HTTP** | No new port. The records have TLS framing, which costs 0.3% |

A lone reader would pay for a disk write and gain nothing. An uncompressed chunk is therefore built when a second reader asks for it.

CPU-seconds for each GB downloaded: 200 sites x 128 MB of weights at 156 to 625 Mbit/s over loopback, from 2 aggregators of 10 Gbit/s on 3 cores.

| Version | Aggregators | Sites |
|---|---|---|
| 76d00dd | 1.12 | 1.32 |
| Objects and `sendfile`, requests of whole chunks, and one stream to each nearby holder, measured together | 0.50, 0.46 | 1.39, 1.36 |
| **Objects written through the page cache instead of with direct I/O** | 0.39 | 1.36 |

The profile before the last step had much time in page cache lookups and page references. The likely cause, not confirmed, is that reads after a direct
write made small folios. Most of the rest is loopback's receive path and its wake-ups. A site's time is in AES-GCM, the socket's copy and BLAKE3, in about equal parts.

## Keys

| Option | Outcome |
|---|---|
| Derive the key from the sum's name | Rejected: a round's record has the offers that the name hashes |
| A secret in the replicated state | Rejected: backups would hold it, and two holders would share keys |
| A secret of the leader | Rejected: each election would empty the caches |
| **A random secret in each aggregator's memory, reported to the leader** | Readers agree on one holder for each slice, so a cache still pulls it once. The other holder's path avoids a corrupt entry |

Nonces are random, because an object that is built again from a damaged copy would repeat a counter.

## After the pacer

All links here are `htb` classes, without `max_egress`.

- *Regions:* 36 sites at 40, 100 and 250 ms, and 2 aggregators of 781 Mbit/s behind a queue of 50 ms.
- *Storm:* `python -m bench.overload`, in which 160 sites upload while 1,200 download over 100 Mbit/s.
- *Period:* 400 sites x 4 MB at 8 to 32 Mbit/s and 20 to 240 ms, and 2 aggregators of 300 Mbit/s and 128 MB behind 20 ms. The bound is 23 s.

| Version | Regions over its bound | The storm's round | The period, and its download |
|---|---|---|---|
| The pacer | 1.35 at 125 MB | | 40.4 s, 32.5 s |
| Only the pool of socket memory, granted by priority | 1.25 and 1.14 at 125 MB, 1.08 at 250 MB | 52 s | 42.1 s, 27.0 s |
| A window that shrinks while the rate is within 6% of its peak | | 31 s, 25 s | |
| **The same within 12%** | | 19.5 s | 43.9 s, 29.8 s |

The runs with 1.35 and 1.25 also shaped the ingress. The pool alone fills the link, and starves the uploads' credit in the storm. With a tolerance of 6%, noise in
the rate kept reopening the window. The window costs the download 2 to 10%, so it applies only while a round is live and more than 64 connections read.

**Open:** the window stays for the storm, and gains nothing in this period, where the pacer was 8% faster. A signal of queueing delay may allow a tighter window.

In `regions`, unsent bytes took half of the pool. A socket now waits until a quarter as much is unsent while memory is scarce. That was not measured by itself.

## Caches

A reader cannot tell a slow cache from its own slow link without trying the origin, so it samples 0.5% there. The two sources take turns, because side by side
they would share the site's link and each look slow.

With 3 nginx caches on loopback, 1,800 sites x 16 MB took 40 MB from the aggregators for the caches and 163 MB for the samples: 0.7% of 28.8 GB.
With 16 connections for each site that download took 62 s. With 3, chosen by its size, it took 12 s, on other and less busy cores.
