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
