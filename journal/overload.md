# Overload must not look like a fault

## Problem

The first run of 1,800 sites x 128 aggregators on 16 busy cores stopped at 6% of its bytes. After about a minute the leader had
dropped 369 healthy sites (223 as unable to reach an aggregator, 146 as silent) and marked aggregators as unreachable.
Each aggregator's window holds 512 sites, so 65,000 handshakes started at once, queued past their timeouts and started again.

## Attempts, in order

The machine ran other jobs throughout (load average 100 to 550), so each row is one run and shows only the kind of failure.

| Change | Outcome |
|---|---|
| Data directories on the shared disk | Useless: an unlink took about 3 ms (ext4 with `discard`), and a run left tens of thousands of files. Later runs use tmpfs |
| 16 handshakes at a time for each site; windows laid over the invited sites during the first burst of offers; a report timeout that follows the median aggregator's gaps; overload defined as complaints about most aggregators | Bytes flow, but slices still move. The first complaints come from a few starved sites and name a few aggregators, so the rule starts too late |
| Scan for credit only after events that can allow more | `poll_actions`, `find_admissible_rows` and the prefetch scan fall from 23% of all samples to 6%. 228 sites dropped after 82 s, 64 aggregators marked unreachable |
| A site ignores its own late ticks; overload defined as complaints that resolve by themselves; 10 s of confirmation when more than 4 aggregators have complaints | No slice moved in 42 s. 15 sites dropped in about 80 s |
| Many silent sites whose heartbeats arrive also count as overload; each benchmark worker gets its own session | No site dropped, but slices moved after an election: the new leader had no history of gaps while 1,800 sites dialed it |
| A new leader's report timeout grows with the site count; gaps that timed out count too | Alone: 59 s, nothing dropped, moved or resent. With a killed leader: 83 s, nothing dropped or moved. The same beside two other benchmarks: nothing dropped, but slices moved |

## Wrong guesses

- **That the aggregators were starved.** The sites were. Linux's autogroup scheduler shares the CPU among sessions. Each
  local node had one, and all synthetic sites shared one: 36 worker processes got 0.75 cores together.
- **That counting complaints can tell overload from a firewall.** Sixteen sites that cannot reach one rack look the same at
  any instant, and waiting would hold the round until its deadline. Only an overload's complaints go away by themselves.

## 10,000 sites x 1,024 slices

The round is 10 million blocks of 1 KB and 160,000 checkpoint copies. Each row is one run on 8 cores of a machine with other
jobs, so the times do not measure any change by itself.

| Change | Outcome |
|---|---|
| The control timeout follows the leader's response time; reports do not queue behind sites' polls. All processes share the cores | 11% of the bytes in 330 s. Calls timed out, each retry cost up to three handshakes, and aggregators lost the leader for up to 2 minutes. The followers used nearly as much CPU as the leader |
| Sites and aggregators are pinned, which leaves the coordinators a core | Stable, with 53% after 200 s. A tick took 100 ms, nearly all of it planning copy orders. Aggregators spent 27% of their time on assignments, most of which changed only those orders |
| Aggregators keep their chains until the members, suspects or accepted groups change; no further checkpoint is ordered beyond 2,048 copies | Assignments take 11%. Only 704 sites were accepted when 54% were folded |
| No new orders for a checkpoint once a later one is sealed | No better, 448 at 48%: fast destinations began each checkpoint, and slow ones then had to finish them all |
| **Only the first begun checkpoint keeps its orders**; 8 aggregators instead of 16 | Acceptance follows the fold by 1,000 to 2,500 sites. One round dropped 3,121 healthy sites; the next verified in 270 s |
| A timeout also lengthens the next call's timeout | With a killed leader: one round dropped 1,114 healthy sites once a test suite began on the same cores, and the next verified in 219 s. Without: 187 s |

The dropped sites had "sent nothing for site_timeout". They had not reached the busy leader, and so did not know their targets
([progress-leases.md](progress-leases.md#starved-machines)). The last change is not shown to help. Polls from sites outside every
window are 95% of the sites' requests; a longer poll for them would cut that load, and was not tried.

## Choice

Remove the cause where it is ours (bounded handshakes, no connections that the next offer displaces, less CPU for each
event), and let the leader suspend its judgment while many sites are delayed at once. The deadline bounds the suspension.
The price: if a quarter of the connected sites hang while their heartbeats continue, they are dropped late
([scheduler.md](scheduler.md#many-hung-sites) bounds that at about 5 timeouts).

## Admission

**Problem.** 5,000 readers behind 100 Mbit/s took a 64 MB aggregator to 75-78 MB with its sockets, and downloads failed with handshake timeouts, in 3 of 3 runs.
With 10,000 sites on two cores and a killed leader, the new leader declared an aggregator down five times. [docs/overload.md](../docs/overload.md) has the design.

| Option | Verdict |
|---|---|
| A second port for nodes | Not built: it changes every firewall and configuration, and does not separate uploads from readers |
| `overloaded` after the handshake | Stays for the readers' priorities, but each refusal costs a handshake and its bytes on the full link |
| **A class in the ClientHello, and a TLS alert as the busy reply** | The same 5,000 readers: 49 MB, and no failed download. The 10,000 sites: 91 s instead of 96, and no aggregator down |

A handshake in progress takes 19 KB of heap, and a waiting socket 0.6 KB and 4.6 KB in the kernel. The classes, the kept control connections and the
coordinator's threads for sites were measured only together.

**What failed.**

- Permits that followed only from memory. At 8 GB on one core, an aggregator with 1,792 permits for sites sent no report for 3.7 s and was declared down. With at most 64
  unstarted handshakes, none was in two runs of 150 s.
- Refusing most sites at the start of a round. Of 1,800 sites at 20 to 240 ms, the last held up the round for 4.1 s, against 1.1 s without a memory bound. Waiting
  in the memory of unused upload connections, for up to 1.5 s, made that 1.7 s. A round of 4 KB updates takes 2.9-3.3 s instead of 2.6-3.1.
- Admission alone, on a full link. The 500 admitted readers filled its queue, the concurrent round took as long as all downloads (46-55 s), and one run in five dropped 5 healthy
  sites as unreachable. A [window for the readers](download-order.md), measured together with the per-site streams, made it 19-21 s.

**Limit.** With all 10,000 sites and all nodes on one core, a round of 4 KB updates did not end in 150 s, with or without admission.

## A lock that passed to waiting tasks

**Problem.** With 10,000 sites on two cores of a busy machine, the round often stood still for minutes after the leader was killed. The new leader had 11,700
connections and had read 11,600 requests, so it answered almost none, and it had run 193 ticks in about 90 s. Its asynchronous lock passed to tasks that
waited behind handshakes for a thread. The unanswered sites then queried the followers, which added handshakes.

**Choice.** A blocking lock, which only a running thread can hold. The leader then read about 2,000 requests a second, with 25 to 35 ticks.
A handshake that the peer has begun is no longer given up after 2 s, which alone did not end the stalls.

In one of the first three runs with it, an aggregator closed its connections to the new leader and returned 2.6 s later. That counted as an exit, and its
slice moved. Under overload, only the sites' reports now confirm a loss.

**What failed.**

- Asking a second coordinator during a slow handshake. It adds a handshake when handshakes are the load. Two of six runs did not end in 240 s.
- Half the pings and a quarter of the ticks on an aggregator that waits for a core for 80% of the time. With 1,500 sites x 1 MB and 16 aggregators on
  one core, the round took 52 s against 55 s (one run each), so it was removed.

## Periodic work on a starved aggregator

**Problem.** With emulated round trips, whose delay lines also saturated the sites' two cores, those 16 aggregators received about 2.5 MB/s, and the run was stopped after 300 s.
It was slow and not a livelock. The fold's ticks were about a third of the core's profile, and 24,000 connections each had a ping a second.

`bench --sites 1500 --update-size 1MB --aggregators 16 --round-trip 20ms --round-trip-spread 12`, with the aggregators on one core and the sites on two:

| Variant | Result |
|---|---|
| Fixed intervals (2b0743a) | 0.36 of 1.5 GB after about 75 s, when it was stopped |
| No pings, as a bound | 1.5 GB sent after about 65 s |
| **Intervals without the wait for a core, up to 3 times longer** | Commits after 121 and 131 s. The first 75 s were only a little faster than with fixed intervals |

Longer ping intervals need a message that tells the site when to expect the next one, which was not built.
