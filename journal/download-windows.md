# Downloads, uploads and copies over long paths

## Problem

36 sites in three regions downloaded in 240 s against a bound of 46 s. A site had 6 streams, each with a pinned send buffer of
500 kB (download-memory.md), which a stock kernel cuts to 416 KiB. One site at 200 ms needed 14 times as long as plain TCP.

## Memory without pinned buffers

| Option | Outcome |
|---|---|
| `SO_SNDBUF` in proportion to the round trip | Not built: `net.core.wmem_max` caps it, and it ends the kernel's tuning |
| Acknowledgements from the receiver | Chosen for copies, where they bound the buffers at both ends. For readers they would also charge the bytes in a hung site's own buffer |
| **Charge each socket what `SO_MEMINFO` says it holds, from one pool** | Chosen for downloads. `TCP_NOTSENT_LOWAT` keeps the unsent part small. The kernel has no event for released memory, so a socket is polled 8 times in a round trip |

In the three regions the pool of 35 MB was full at times, and the links still carried 95 of 97 MB/s.

## Requests for blocks

A request for a whole slice costs a round trip between slices, and ties the slice to one holder and one codec. Requests now name
up to 32 blocks of 64 KiB, and about four round trips of them are in flight. Each block is a BLAKE3 subtree, so blocks from any
holder, in any order, still give the manifest's digest. That replaced the rules for leaving a slow holder: it simply gets fewer requests.

A request that is overdue goes to another holder too. At first that also happened when all holders were overdue, as they are for
a reader that is overtaken, and a download from two aggregators took 25% more bytes. Now the other holder must be idle.
A busy holder still answered, which cost 0.5% of the bytes in `regions`. The overdue stream is therefore closed first, and no block arrives twice.

The cost is that a write to the output no longer ends on a page boundary. For 1 GB to a disk on a loaded machine, the client's CPU
time rose from 0.85 to 1.05 s, and the wall time fell from 0.71 to 0.62 s. 900 sites x 4 MB without rate limits took 3.8 s against 3.2 s, once each.

Starting with 8 streams and adding more by rate took 7.0 s for 1 GB at 200 ms. With 32 from the first round trip it takes 6.4 s,
on another machine. The leader allows that only while sites are few, because a waiting site keeps its streams.

## Striped uploads

With 4 aggregators an upload had 4 flows, and at 0.1% loss CUBIC gives each about 0.5 MB/s. Selecting BBR for the socket needs
privileges on a stock kernel. Several upload connections would have made the fold accept blocks out of order, so the transport
stripes one ordered stream instead: 100 MB took 47 s before and 6.3 s after, with the new fold. Without loss, 1 GB went from 16.7 to 10.4 s
by striping alone, and to 7.9 s with the new fold's credit. That is 1.36 times plain TCP, against a target of 1.25. The checksum, the
control calls before the first credit and the commit are all in that time. [upload-stripes.md](upload-stripes.md) continues from here.

## Compression

| Option | Outcome |
|---|---|
| Encode for each reader | Not built: 2.9 GB/s of egress would take three cores |
| Encode each result when it commits | Not built: it writes files that nobody may read, and cannot know which reference readers have |
| **The first reader of each 512 KiB has it encoded, into a file that later readers share** | The page cache serves it, as it does raw slices |

The reader names the reference, because a difference from a round that is hidden from it would reveal that round. It does not hash
its copy first. Each block carries a checksum of its reference block, and after a mismatch the reader asks without one.

## A window of one segment

On separate machines `doctor` showed half of the connections at 1.5 MB/s and the rest at 50. That is one 60,000-byte segment in each
round trip. With the same MTU on one machine at 100 ms, 11 of 12 flows stayed at or below 1 MB/s. A plain Python transfer did not stall, so the
exact trigger in the kernel's receive tuning is unknown. Growing the buffer once to four segments, through `SO_RCVLOWAT`, gave 26 to 40 MB/s on all 12.

## The last stream

Behind a queue that drops packets, the download of `regions` on 2 aggregators ended with 5 to 8 s at about 1 MB/s. A distant flow had requested
megabytes while it was fast, and had then fallen to a window of 40 to 90 packets. Once no block is pending, a stream with twice its window in flight now gives the
excess to the others, and closes after the rest. That tail took 1.5 s, in one run.
The rule may have a price: one site's 1 GB at 200 ms took 8.5, 8.0 and 7.7 s afterwards, against 7.8, 6.9 and 6.8 s at eab3fad. The cause was not isolated.

The whole download still took 1.22 to 1.24 times its bound in three later runs, against 1.08 in one run of eab3fad. The links carried about 175 of 195 MB/s throughout.
The likely cause, not isolated, is the pacer's [backoff after loss](download-order.md#loss-as-a-signal). The machine's load average was also 170 to 225 instead of 23.

## Many slow readers

1,500 sites of 156 to 780 kB/s, at 20 to 240 ms, downloaded 4 MB each from 2 aggregators of 75 MB/s.

| Version | Over the bound |
|---|---|
| 853 connections for each aggregator | 1.32, 1.33 |
| **Connections are charged to the sockets' pool, which allows about 2,500** | 1.32, 1.33 |
| The same with a memory limit of 768 MB | 1.11 |

The guess that the connection limit was the cause was wrong. The change stays because it removes a term of the budget.
**Open:** memory is the limit, probably because a slow reader's socket holds 48 to 112 KiB that are not sent yet. A lower `TCP_NOTSENT_LOWAT` for slow
sockets is the next thing to try.

## Copies at 70 ms

With two aggregators of 256 MB that are 70 ms apart, a publish of 200 MB took 31.3, 34.1 and 32.5 s at 2cfa670. Alternating with those, it took 4.0, 5.4
and 5.9 s without the pinned buffers.
