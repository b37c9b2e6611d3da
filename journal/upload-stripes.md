# Stripes and round trips of a distant upload

[download-windows.md](download-windows.md) says why uploads are striped. Unless noted, the figures here come from one machine with
32 cores at a load average of 25 to 200, with delayed packets, CUBIC and stock buffer limits. Differences under 10% decide nothing.

## Stripes made slow sites slower

With all round trips at 300 ms, 256 sites of 2.2 MB/s took 1.34 times the bound, and the model 1.06. A trace showed rows of 1.2 s in the
segments whose sites had stripes, and of 0.8 s in the others. Five stripes took turns at a slow stream, so each was idle for longer than
its retransmission timeout, after which TCP restarts its slow start. The window took that latency for a queue, and shrank.

| Option | Over the bound |
|---|---|
| Stripes take turns | 1.34, 1.35 |
| The same, with the whole share of memory as the smallest window | 1.11 |
| The same, with windows that tolerate 3 round trips and have no higher minimum | 1.11 |
| No stripes | 1.07 |
| No stripes, and no higher minimum window for distant segments | 1.16 |
| **Each segment goes to the first stripe that has room** | 1.16 |
| **The same, with the next two changes and the scheduler of 224f51a** | 1.09, 1.10, 1.13 |

Lossy paths need stripes, so they stay. Two more changes limit what a slow stripe costs the others, and were not timed singly. A stripe takes
a segment only when it has sent the previous one. And its receive buffer starts at full size, because the kernel sizes it by the reads, which wait for the slowest stripe.

## 10 Gbit/s at 250 ms

32 flows carried exactly 349 MB/s to 8 aggregators of 8 GB. An upload now opens one flow for each 2.5 MB that it needs in flight.
With 128, a 14 GB upload peaked at 1,050, 1,180 and 1,250 MB/s shortly before its end, and took 21 to 32 s instead of 46.
The machine was overloaded. In a similar run, delay jitter had ended each flow's slow start at about 176 packets.

The first version also gave 100 flows to 1 GB at 200 ms, which took 7.1 to 8.4 s instead of 6.4. Slow flows send small packets, and the
delay device's single thread queued them. Each extra flow must now have 32 MB to send, and the device has 8 queues. With those,
a download peaked at 2.2 to 2.6 GB/s instead of 1.0.

## Round trips before the first byte

A submit waited for 13 in series: TCP, TLS, the model, the certificate check, the round, the offer, the first heartbeat, then TCP, TLS and
the request for the first connection, and the same for its stripes. A redirect to the leader adds 3. The model now travels with the round, and
the heartbeat with the offer, on the same connection. In three alternating runs, 1 GB at 200 ms took 7.8, 9.1 and 8.4 s with all changes of this
file, and 9.4, 8.7 and 9.3 s at eab3fad. Two options were rejected on paper:

- **Dialing stripes before their grant.** An aggregator of 256 MB grants 64, and 1,500 sites would cost it thousands of useless handshakes.
- **Connecting during the checksum.** That takes a minute for 120 GB, and only the offer decides whether the site may connect.

## `regions` at a real bottleneck

`--max-ingress` drops no packet, and hid what separate machines showed. A copy with 2 of the 16 aggregators and 250 MB updates put each
aggregator behind an `htb` class on an `ifb` device, with a `bfifo` of 50 ms.

| Version | Over the bound |
|---|---|
| eab3fad | 1.36, 1.36, 1.37, 1.39 |
| eab3fad with `--spool-limit 0` | 1.22, 1.24 |
| **e0b3d62** | 1.18, 1.27, 1.30 |
| Without stripes | 1.22, 1.26, 1.28 |
| 4 stripes for the 250 ms sites only | 1.28, 1.41, 1.45 |
| That, without the higher minimum window | 1.20, 1.23, 1.33 |
| Those stripes, the largest window, credit row by row, and more of it for the segment that is behind | 1.28, 1.29, 1.30 |
| The same, with credit paced at 1.1 times the known link rate | 1.20, 1.20, 1.27 |

The guess had been that TCP starves distant segments. But every segment has all three round trips, so the rule that made near segments yield
could not apply, and is gone. The cause was prefetching: a distant site's slow start looked like a stall, the near sites of its segment went into the spool and
took the link, and the distant ones finished alone.

**Open:** the target is 1.15. The start takes about 3 s, and the last segment runs alone for up to 5 s at 60% of the link. A window holds 0.35 s, so
one retransmission at 250 ms stops its 18 sites. Paced credit is the best lead. It was not kept, because it needs the link's rate before the first
round has measured it.

## A queue is not distance

Eight sites shared one 40 Mbit/s link to four aggregators. Those that connected after its queue had filled measured up to 180 ms and opened
stripes. About 100 flows then overflowed the queue of 100 packets, some stayed in retransmission backoff, and 2 of 12 rounds dropped a healthy site as slow.
With the lowest round trip of any connection to the same host, no site opened stripes, and none of 24 rounds dropped one.

**Limit.** This needs an earlier connection to that host, such as one to a coordinator behind the same gateway.

## Distant sites on a full link

Sites that are really distant still open stripes. In `bench/shared_link.py`, up to 256 flows share 40 Mbit/s and a queue of 100 packets, which is less than
their minimal windows. Now the stripes after one with a window under 4 packets and a round trip 12.5% above the lowest take no segment.
Each figure is one run. No site was dropped in either version.

| Round trip | Dropped packets, before | After | Over the bound, before | After |
|---|---|---|---|---|
| 10 ms | 18% | 11% | 1.06 | 1.07 |
| 20 ms, site timeout of 5 s | 16% | 11% | 1.08 | 1.07 |
| 40 ms | 19% | 9% | 1.10 | 1.07 |
| 200 ms | 9% | 6% | 1.11 | 1.12 |

With random loss, a submit took 6.9 s before and 6.7 s after at 0.1%, 11.9 and 10.1 s at 1%, and 10.2 to 11.2 and 10.1 to 12.2 s at 5%.

**Open:** the queue still overflows. Each stream keeps at least one flow, and resumes all its stripes once the congested one recovers.
Resuming one stripe for each 100 ms or 4 round trips, also with the congested stripe paused, was tried in one run each. Drops fell only from 7.5% to about 6% at 40 ms,
and from 5.9% to between 4.3 and 5.0% at 200 ms. The rounds took 1.14 to 1.26 times their bound against 1.15 and 1.17, so none was kept.

## 10 Gbit/s for a minute

On 6 shared cores, 8 GB at 250 ms went up in 12.1 to 20.3 s over six runs, and the two fastest held about 8 Gbit/s of payload for 6 s. The download took 12.1 to 13.5 s.
One run of 0.2.0 took 16.1 and 13.5 s. In a profile, allocating the stored copies' pages in tmpfs took 27% of the CPU time, and the delay device's system calls 17%.
The test needs more cores and 150 GB of fast storage, so nothing was changed for it.
