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

## Not solved

10,000 sites x 128 slices for each aggregator give the engine 40,000 tasks, which `reconcile_passes` and the credit scan
walk under the lock that reports also need. Creating tasks only for passes near the horizon should fix it, and was not tried.

## Choice

Remove the cause where it is ours (bounded handshakes, no connections that the next offer displaces, less CPU for each
event), and let the leader suspend its judgment while many sites are delayed at once. The deadline bounds the suspension.
The price: if a quarter of the connected sites hang while their heartbeats continue, they are dropped late
([scheduler.md](scheduler.md#many-hung-sites) bounds that at about 5 timeouts).
