# The period at full length

## Problem

A short run of `production-rate` keeps its 8 GB of memory, so it flatters whatever is held in memory. At full length with 48 GB of disk, 0.6.0 took 29.1 minutes,
against 21.1 at a fifth of the length. The fixes for [small disks](summary-space.md), [the start and the tail](start-and-tail.md) and [the receiver](receiver.md) were timed only in short runs.

## Float32

```sh
shardfold bench --workload production-rate --seed 9127 --update-size 1875MB --disk-limit 48GB --directory TMPFS --timeline 30s
```

One run of `6edacf1d`, on 32 idle AMD EPYC cores with AVX-512. The run of 0.6.0 had the same command and the same kind of machine, but the two did not alternate. Both were verified.

| | 0.6.0 | 0.7.0 | Target |
|---|---|---|---|
| Minutes | 29.1 | **13.1** (788 s) | 16 |
| Aggregators' CPU-seconds per accepted GB | 2.41 | 1.40 | 1.05 |
| Sent bytes per accepted byte | 1.37 | 1.16 | |

1,782 of 1,800 sites were accepted; 1% drop out by design. An aggregator's peak memory was 4.5 of 8 GB. In the first 9 minutes, both together stored up to 79 of their 96 GB.

| Seconds | Ingress, GB/s of updates | What limits it |
|---|---|---|
| 0 to 120 | Under 0.2 | The egress is full, and no segment has all its sites' offers yet |
| 120 to 510 | 3.6 to 6.7 | The links, and the CPU at 7.3 to 7.5 of 8 cores while downloads run too. From 420 to 480 s, the aggregators wait over a third of the time for their storage |
| 510 to 720 | 6.6 to 6.8 | The links, at under 6.5 cores |
| 720 to 788 | 4.8, then 1.8 | The last sites' uplinks |

**What remains** over the links' 10 minutes is the idle start, 2 minutes as before, and the resends. The target of halving the start is missed.

**A wrong guess** was that the full length would be slower than a short run; `plan` predicted 14.8 minutes. The short runs had a real disk, no AVX-512 and a site timeout
twice as long in proportion. No run separates those causes, so this one does not show that a disk of 0.5 GB/s keeps up: tmpfs writes at the speed of memory.

## MXFP8

The same command, build and machine, with `--values deltas --result-dtype bf16 --update-dtype mxfp8`. One verified run took **7.5 minutes** (453 s), against a target of 6 and a lower bound of 4.9.
It cost 0.85 CPU-seconds per GB of float32, sent 1.50 bytes for each accepted one, and peaked at 4.8 GB of memory.

The ingress was nearly idle for 90 s. From then on the aggregators used 6.3 to 7.3 of their 8 cores, and a third of what arrived was resent.
So the limits are the start, the CPU and the [masked lanes](narrow-costs.md), and not the links.
