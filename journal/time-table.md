# Where a period's time goes

The main job is 1,800 sites x 120 GB on 128 aggregators: 216 TB in each direction. No test machine moves that. These runs are
[`production-rate`](../docs/benchmarking.md#reference-workloads), which has all 1,800 sites with their faults, and 2 of the 128 aggregators at their true byte rates.
They are at a fifth and at 31% of the full length, because a run on the idle machine had to end within 15 minutes. More machines of the kind
that was available would not have come closer: their links are tunnels, far below 23 Gbit/s.

```sh
shardfold bench --workload production-rate --seed 9127 --timeline 15s                                                # large disk
shardfold bench --workload production-rate --seed 9127 --timeline 25s --update-size 576MB --disk-limit 14746MB       # small disk
```

The small disk is in the proportion of 48 GB at full length. The machine has 32 AMD EPYC cores: 8 for the aggregators and 24 for the sites. Traffic is on
loopback without delay, the sites are synthetic, and both aggregators share one disk. Every result equals the sequential reference.

## The data path of 0.6.0, at b95b2e3

The limit is the fastest site's download plus all healthy sites' uploads over the total ingress of 5.8 GB/s, uncompressed.
Apart from the first two rows, each column is the median one of three runs, which alternated between the columns.

| | Large disk | Small disk |
|---|---|---|
| Period, three runs | 223.7, **245.6**, 256.5 s | 518.5, **539.3**, 541.6 s |
| In production | 18.2, **20.0**, 20.9 minutes | 28.1, **29.2**, 29.4 minutes |
| The limit | 122.9 s, 10.0 minutes in production | 184.4 s, the same |
| Over the limit | 2.00 | 2.93 |
| **Seconds until 50%, 90%, 99% and all of the sites have** | | |
| Downloaded | 52, 90, 96, 97 | 76, 131, 140, 141 |
| Trained for 0 s, hashed and offered | 58, 96, 105, 108 | 85, 140, 153, 158 |
| Sent their first byte | 119, 192, 195, 195 | 118, 313, 422, 422 |
| Sent their last byte | 198, 243, 245, 245 | 365, 524, 538, 538 |
| Been accepted | 198, 244, 246, 246 | 365, 525, 539, 539 |
| The tail, from 90% accepted to the commit | 2 s | 15 s |
| **The aggregators' time up to the 90%** | | |
| Receiving new bytes near their peak rate | 44% | 23% |
| Receiving resends | 10% | 21% |
| Waiting for the disk | **36%** | 1% |
| Waiting for sites that hold credit | 1% | **48%** |
| Waiting for memory or credit | 0% | 0% |
| With nothing to add, at the start | 10% | 6% |
| **Use over the whole period** | | |
| The aggregators' 8 cores; the sites' 24 | 71%; 47% | 51%; 31% |
| The ingress, before compression | 54% | 44% |
| Aggregator CPU-seconds for each accepted GB | 2.05 | 2.16 |
| Bytes sent; written, for each accepted byte | 1.13; 0.106 | 1.35; 0.067 |

The waits are those of `round explain`, which each aggregator assigns at each tick. They are the means of the timeline's rows. Computing overlaps all of them.

**Why the last were last.** Nobody was slow. The last site of each upload phase is among the highest 65 IDs in all six runs, whatever its uplink (21 to 62 MB/s),
because the sum runs in ID order and acceptance comes in steps of about 127 sites. That step also makes the tail from 90% look short. The true tail is the last 15 to 30 s
with the large disk, in which the ingress falls to 1.4 to 4.2 GB/s. In the last 15 s, resends and waits for the last dropouts take 41 to 90% of the aggregators' time.

**What follows.**

1. The aggregators mostly wait, so coordination comes before CPU time. With the large disk they wait for it at only 0.2 to 0.4 GB/s of writes, which are summaries.
   The fastest run had a faster disk in its second half (0.5 GB/s), and there the cores were 93% busy at 5.4 GB/s. So the CPU is the next limit, just below the link.
2. With the small disk, the ingress swings between 0.8 and 4.3 GB/s with a period of 50 to 100 s, while the cores and the disk are idle. Few sites may send, so each dropout stops all.
3. The first 25 s of 246 are lost at the start. The first site offers after 8 s, and the ingress is still empty at 15 s.

A wrong guess was that only a run of full length shows the small disk's cost. That run took 29.1 minutes, and this one scales to 29.2 in a third of the time.

## With compressed summaries and without the aggregators' hash, at b4e0d67

These runs have the large disk and `--update-size 192MB`, a tenth of the length, and alternated with 0.6.0 on another machine of the same kind.
[summary-space.md](summary-space.md) and [upload-hashing.md](upload-hashing.md) have each change by itself.

| | b4e0d67 | 0.6.0 |
|---|---|---|
| Period, three runs | 101.1, **102.8**, 103.2 s | 111.6, **111.8**, 123.7 s |
| In production | 16.7 minutes | 18.2 minutes |
| Over the limit of 61.5 s | 1.67 | 1.82 |
| Seconds until 50%, 90%, 99% and all of the sites have downloaded | 27, 48, 51, 52 | |
| Offered | 30, 51, 56, 57 | |
| Sent their first byte | 49, 73, 77, 77 | |
| Sent their last byte | 76, 102, 102, 102 | |
| Been accepted | 76, 102, 103, 103 | |
| The aggregators' time: new bytes; resends; waiting for the disk; for sites; idle | 63%; 7%; 1%; 17%; 12% | |
| Use of the aggregators' cores; the sites'; the ingress | 73%; 57%; 65% | |
| Aggregator; site CPU-seconds for each accepted GB | 1.76; 4.12 | 1.96; 3.89 |
| Bytes sent; written, for each accepted byte | 1.14; 0.071 | 1.13; 0.105 |

The disk is no longer the limit. Three parts remain:

| Seconds | What limits them |
|---|---|
| 0 to 13 | The start: the ingress is empty, although the first site offers after 4 s |
| 13 to 87 | The CPU: about 7 of 8 cores are busy, the ingress carries 5.0 of 5.8 GB/s, and compression saves only 2% of the upload |
| 87 to 103 | The tail: the last dropouts' timeouts and resends, at under 1 GB/s. The last site is the highest ID, which is slow and has a fault |

A tenth of the length overstates the tail, because the site timeout does not shrink below 6 s, which is 59 s in production.

The refusals of untrained and diverged updates alone (c250460) took 141.5, 143.7 and 144.9 s, against 128.6, 132.3 and 145.5 s for 0.6.0. That host was contended,
and each run's period followed its wait for the host's CPUs, so this shows neither a cost nor its absence.

## With batched reads and resends during the site timeout, at a9f31c5

The command and the length are the same, again in three runs that alternated with 0.6.0. [receiver.md](receiver.md) and [start-and-tail.md](start-and-tail.md) have the changes.

| | a9f31c5 | 0.6.0 |
|---|---|---|
| Period, three runs | 94.8, **94.8**, 96.1 s | 116.2, **116.3**, 117.1 s |
| Over the limit of 61.5 s | 1.54 | 1.89 |
| Seconds until 50%, 90%, 99% and all of the sites have downloaded, in the first run | 27, 48, 52, 52 | |
| Offered | 30, 51, 56, 58 | |
| Sent their first byte | 42, 65, 80, 80 | |
| Sent their last byte | 76, 92, 92, 93 | |
| Been accepted | 76, 94, 95, 95 | |
| The busier aggregator's seconds: new bytes; resends; waiting for sites; for the disk | 66; 3; 11; 1 | 64; 19; 7; 14 |
| Aggregator; site CPU-seconds for each accepted GB | 1.64; 4.09 | 1.98; 3.90 |

The last site to send is again the highest ID. The idle start of about 13 s and the CPU remain. Narrow rounds gained little before [their kernels changed](narrow-costs.md): with BF16 results,
two runs each took 15.1 minutes in `bf16`, 15.7 in `mxfp8` and 13.9 in `mxfp4`, against 18.2 for float32 deltas.

## With 28-bit uploads and narrow blocks in the pool, at 2c8de04f

The same command, in three runs that alternated with 0.6.0. The host was contended: the virtual CPUs waited 32 to 133 s in 0.6.0's runs of 140 s, and 216 to 603 s in the runs of 390 s that had all four formats.

| | 0.6.0 | Float32 | `bf16` | `mxfp8` | `mxfp4` |
|---|---|---|---|---|---|
| Period, s | 122.4, 126.0, 130.9 | 113.6, 100.3, 107.7 | 85.0, 76.7, 83.8 | 69.5, 71.0, 68.7 | 64.4, 64.5, 59.8 |
| The limit, s | 61.5 | 61.5 | 30.7 | 30.1 | 29.8 |
| Aggregator; site CPU-seconds for each accepted GB | 2.12; 4.04 | 1.85; 3.89 | 1.40; 3.26 | 1.18; 2.46 | 1.10; 2.07 |
| Third run: seconds until 50%, 90%, 99% and all have downloaded | | 28, 48, 52, 52 | | 15, 27, 29, 31 | |
| Offered | | 31, 52, 56, 57 | | 18, 30, 33, 37 | |
| Sent their first byte | | 42, 83, 95, 95 | | 22, 42, 42, 42 | |
| Been accepted | | 90, 104, 108, 108 | | 62, 66, 67, 67 | |

Float32 takes 0.85 of 0.6.0's period, where a9f31c5 took 0.82 on a quieter host. Three more alternating runs on a quiet host compared 7ae2cc3b with a6eb5dc3, which has
[the 28-bit codec](float28.md) and cheaper block tags: 105.1 (contended), 96.8 and 95.8 s against 94.2, 93.7 and 94.3 s. Together they gain 2% of the period and 12% of the sites' CPU time, and none of the aggregators'.

## With a faster summary kernel and long segments for deltas

Two alternating runs of bec95aa5 on a quiet host took 93.7 and 93.9 s with weights. [Segments of 32](summary-space.md#segments-of-32-for-float32-deltas) took deltas from 104 to 96 s.
With [the faster summary kernel](narrow-costs.md) and [the sites' send queue](site-cpu.md#a-send-queue-that-was-remapped-for-each-write), one quiet run of weights took 89.8 s and 537 aggregator CPU-seconds,
against 574 and 583. It had no control on its host. The aggregators' CPU remains the limit, and [the scheduler's limits](start-and-tail.md#limits-that-change-nothing) gain nothing in the simulator.
