# Figures of release 0.2.0

Measured at `54fce20`, with the method of [performance.md](figures-before-0.5.0.md#method). They were not repeated on the streams of 0.3.0.

## Data path targets

| Target | Result | |
|---|---|---|
| 80% of a plaintext gloo server, until every site has the mean | 73% with four servers, 63% at the best setting of each | Missed |
| 85% of the fastest TLS sink's bytes per CPU-second | 34% by default, 53% with one thread | Missed; the roofline is 89% |
| 1.5x an untuned sink, with default settings | 0.65x, and 1.0x with one thread | Missed; the roofline is 1.7x |
| 3 GB/s of compressed input on 4 cores | 3.3 GB/s, of which about half stays compressed | Missed |
| Compression costs at most 3% where CPU is the limit | 1.8% in the median | Met without a rate limit |
| 80% efficiency on 8 cores | 8 threads take 49% of one thread's bytes per CPU-second | Missed |
| Last byte to commit in under 1 s | 27 to 60 ms | Met |
| A round of 8 x 1 MB in under 200 ms | 51 ms | Met |

## Bytes per CPU-second

```sh
python bench/aggregator_cpu.py [--thread-count N] [--memory-limit 8GB] [--max-rate 45MB/s --update-mb 128 --no-compression]
```

Release 0.2.0. 64 `submit` processes send a 256 MB file from the page cache to two aggregators. Nothing is pinned, and GB/s includes starting the
processes and their checksums. Sites limited to 45 MB/s load each aggregator like the production target.

| Sites | Memory cap | `thread_count` | GB per CPU-second | GB/s of both |
|---|---|---|---|---|
| Unlimited | 256 MB | 4, the default | 0.96 (0.93 to 0.97) | 5.52 (5.37 to 5.78) |
| Unlimited | 256 MB | 8 | 0.74 (0.74 to 0.75) | 5.59 (5.47 to 6.07) |
| Unlimited | 256 MB | 2 | 1.26 (1.19 to 1.26) | 4.45 (4.25 to 4.45) |
| Unlimited | 256 MB | 1 | 1.50 (1.46 to 1.60) | 2.96 (2.91 to 3.18) |
| Unlimited | 8 GB | The default | 0.84 (0.75 to 0.87) | 4.58 (3.95 to 5.70) |
| 45 MB/s | 256 MB | The default | 0.99 (0.97 to 1.01) | 2.46 (2.40 to 2.47) |
| 45 MB/s | 8 GB | The default | 1.00 (0.99 to 1.03) | 2.36 (2.29 to 2.42) |

Uploads run on as many of the `thread_count` threads as they keep 80 to 90% busy. Each further thread raises the cost of a byte, so a lower
`thread_count` saves CPU time where the link allows it. Plan for one core for each GB/s of uncompressed input.

## Latency

```sh
shardfold bench --sites 8 --update-size 1MB --rounds 5
```

In 0.2.0, such a round takes 51 ms (46 to 62, over 15 rounds). In the rounds of 64 x 128 MB above, the commit follows the last byte by 33 to 60 ms.

A sum reaches its replica during the fold, so the time after the last byte does not grow with the slice size. With a memory
limit below 128 MB, or a replica that cannot keep up, it includes copying the rest of the slice.

## Other systems

At `5706797`.

| System | TLS | Durable | GB/s of updates | Rounds | Server memory |
|---|---|---|---|---|---|
| PyTorch 2.16 gloo, 8 servers | no | no | 5.47 (5.26 to 5.73) | 3 | 3.2 GB |
| PyTorch 2.16 gloo, 4 servers | no | no | 4.49 (4.05 to 5.70) | 9 | 2.5 GB |
| **shardfold 0.2.0**, 7 aggregators | yes | yes | 3.42 (3.35 to 3.49) | 3 | 0.62 GB |
| **shardfold 0.2.0**, 4 aggregators | yes | yes | 3.30 (2.92 to 3.55) | 9 | 0.46 GB |
| PCCL 1.0 all-reduce | no | no | 2.84 (2.64 to 3.26) | 9 | 11 GB |
