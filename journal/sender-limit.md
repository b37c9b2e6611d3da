# A sender limit that a stall has inflated

**Decision:** the scheduler measures the sender rate again after 1, 4, 16... intervals with a full ingress.

## Problem

Traces of real processes at `production-rate`'s proportions showed 700 to 1,700 senders where about 300 fill the ingress. In one round of 1,400 sites x 384 MB,
over 1,200 sites sent for 90 s, no checkpoint was accepted in that time, and the summaries filled the disk.

The cause is a stall near the start. On that virtual machine, the first touch of a huge page runs at 0.3 GB/s, and the start of a round touches 2.3 GB of buffers.
The scheduler reads the stall as slow senders and admits more. Once the ingress is full, each sender's rate is the capacity over their count, which
confirms the estimate. The limit fell below that count only before a round's first shortfall. The simulator has no such stall, so it never showed this.

## Options

| Option | Outcome |
|---|---|
| Up to 7 times the window for the earliest senders | 223 and 224 s against 229 and 238 s on `production-rate`, but 102 s against 96 s at half its rates. It changes nothing where memory limits the windows. Dropped |
| Measure again, and suspend urgent passes meanwhile | The simulated scenario of spread uplinks rose from 1.11 to 1.24 times its bound. Starting at 16 intervals did not help |
| Measure again, and never suspend urgent passes | 1.04 in that scenario, but an inflated limit makes every pass urgent, so the limit cannot fall |
| Measure again, and scale the urgency by the gain (kept) | 1.11 in that scenario, and 1.20 against 1.25 without a spool |

## Result

Alternating rounds of 1,800 sites x 48 MB with site faults, at a third of `production-rate`'s rates, on loopback and 8 cores, one seed for each pair.
The later build also has [cheaper sites](site-cpu.md), so this is not a pure ablation.

| | Round | Sent for each accepted byte |
|---|---|---|
| Before | 83, 68, 444 s | 1.40, 1.20, 5.78 |
| After | 65, 65, 66 s | 1.15, 1.16, 1.18 |

**Open.** For 340 s of the slowest run, the aggregators received blocks and wrote almost nothing. It had no trace, and a repetition took 72 s.
The guess is that blocks waiting behind a full log took the memory, and `reclaim_memory` discarded them again and again. An inflated limit would make that likelier, but may not be its only trigger.

Simulated periods with faults, before and after, for seeds 0 and 1:

| Workload | Before | After |
|---|---|---|
| `production-fast` replica | 193, 188 s | 193, 195 s |
| `production-slow` replica | 231, 234 s | 228, 221 s |
| `many-slow` | 497 s | 491 s |
| `consortium` | 327 s | 337 s |

## Also tried

- **Reserving disk space for a pass's summaries before its sum may start.** With 7 GB, the simulated `production-rate` went from 285 s to 253, 326 and 325 s for
  1, 2 and 4 times the summaries' size. With 25 GB it went from 180 s to 199, 180 and 182 s. A disk of under 40 shares cannot hold the summaries of all sites
  between their first byte and their acceptance, however it is divided.
- **Three times the credit in each message, and 10 ms to collect requests for masked lanes**, left the aggregators' CPU time at 169 s, in one run each.
  An inflated limit had made the windows small in such runs, so this does not settle it.
- **Deleting log files on one thread** was not built. Deleting 30 files at once delayed other writes by at most 0.13 s.
