# Who hashes an upload, and what is left of a byte's cost

## Problem

An aggregator took 2.05 CPU-seconds for each accepted GB, against a target of 1.05 and a roofline of 0.51 ([time-table.md](time-table.md)). The largest single
item was BLAKE3 of every uploaded block, from the fix of [K16](bugs/K16-colliding-checksums.md). By default it stopped no site that cheats, because one can offer without a proof.
It did keep an update that changes after its offer out of the result, even if the change kept the XXH3 checksums.

All runs below are from a machine with AVX-512 and a load average of 80 to 300, with every process on the same four cores. They show CPU time, and nothing about a period:

```sh
shardfold bench --sites 150 --update-size 64MB --uplink 156Mbit/s --uplink-spread 4 --training-time 0s --aggregators 2 --coordinators 1 --memory-limit 8GB \
  --thread-count 4 --max-ingress 3Gbit/s --max-egress 3Gbit/s --site-timeout 60s --no-compression --values weights --seed 9127 --slices 8 --spool-policy none
```

The compared builds were incremental and had no LTO, which makes the additions up to twice as slow as in a release.

## The site checks what it sends

From feature version 7 on, the log clears an offer's content proof unless the round requires one. Aggregators need no new rule for that. The client tags each block
in its pass before the offer, and compares each later read with the tag before it sends a byte of it.

| Three alternating runs, CPU-seconds per GB | Aggregators | Of that, BLAKE3 on the upload threads | Sites |
|---|---|---|---|
| Before | 1.88, 2.09, 2.15 | 0.29, 0.28, 0.30 | 2.26, 2.55, 2.65 |
| After | 1.74, 1.79, 2.02 | 0.00, 0.01, 0.01 | 2.29, 2.58, 2.93 |

The gain of 0.13 to 0.30 is mostly less than the hash. The additions took 0.05 longer in each pair, probably because the hash had loaded each cold block for them.

| Tag | CPU-seconds per GB, in cache | Outcome |
|---|---|---|
| BLAKE3 of the block, which the offer has already | 0.21, once more | It would only move the cost to the sites |
| XXH3 with a random secret | 0.08, twice | Its bound on collisions is not proven |
| **GMAC** from AWS-LC | 0.04 twice, or 0.11 with AVX-512 masked | Chosen. A change that does not depend on the key keeps a tag only by chance |

On an AMD EPYC without AVX-512, the figure for GMAC was wrong: it took 0.28 for each pass, and 203 of the sites' 1,440 CPU-seconds in `production-rate`. Masking AVX-512 on an Intel
processor had kept its faster carry-less multiplication.

A tag is therefore now the GMAC of two NH hashes for each 2 KiB, as in UMAC. NH needs only integer multiplications, and two independent keys bound a collision by 2^-63 with the tag's own 64 bits.
The libraries with a proven bound that were considered (POLYVAL, UMASH, Poly1305) depend on the same carry-less multiplication or on wide modular ones, and were not timed.

| NH on one core of a 2.8 GHz Xeon, a block in cache | GB/s |
|---|---|
| Arrays of 16 words, vectorized by the compiler for AVX2; for AVX-512 | 9.6; 1.6 |
| Pairs as 64-bit words, for SSE2, which is the portable kernel | 13 |
| **AVX2 intrinsics** | 34 |

- **A tag for each block, not each slice.** A resend or a mask reads single blocks, and a changed byte must be stopped before it leaves. That is 8 bytes for each block: 7 MB for 120 GB
  in blocks of 128 KiB. The ranks gather them, and the digest cache stores them with the key, as JSON of about 20 bytes each. Neither was run at that size.
- **A changed block retracts the slice** with an invalid proof, for which aggregators of every release report bad data. Falling silent, as after a failed read, would hold the round for the
  site timeout. A new message would not reach the aggregators of 0.6.0.
- **A connection holds a whole block** while it sends it. Under a low rate limit it held one chunk.
- **Masked resends** no longer cost the site a BLAKE3 hash, because `PullLanes` says that nobody reads it.
- **Clients of 0.5.0 and 0.6.0** are checked by XXH3 alone. Hashing only their uploads would need another field in the offer, and would stop only a constructed collision.

## Tried and dropped: non-temporal stores with a streaming checksum

Each decrypted record is checksummed while it is cached, and then stored past the caches, if the pool holds over 16 MiB. Alone, over 512 MB of blocks:

| Arrival, then the fold | CPU-seconds per GB |
|---|---|
| Copy and XXH3, then add, as today | 0.21 + 0.12 |
| XXH3 and non-temporal stores, then add | **0.11 + 0.12** |
| Non-temporal stores, then XXH3 and add | 0.09 + 0.22 |
| XXH3 and add of a cached block | 0.13 in all |

In the product the copy fell only from 0.13 and 0.12 to 0.08 and 0.09, probably because the pool hands out the buffer that was just added, which is still cached. And the streaming XXH3 took
0.27 instead of 0.09, since the incremental build did not inline its stripes. The totals were 1.96 and 1.84 without, and 1.92 and 2.05 with it. A release build should gain 0.04 to 0.1, which was not measured.

## Downloads

A request no longer takes the fold's lock to check revocations. That was not timed by itself.

`sendfile` is already at the prototype's cost. The rest is paid for each turn: the run had about 22,000 turns of 430 kB, each with a grant, timers and about ten system calls. A reader asks for a tenth of a second
of its stream's rate, so a stream that starts or waits asks for single blocks. **Untried:** answer a connection's queued requests in one turn, up to `MAX_RUN_BLOCK_COUNT`, while memory is not scarce.
One `Object` reply may span requests, also for a client of 0.6.0. The estimate is at most 0.1, and less for larger updates.

## What is left

Release 0.6.0 in the run above took 1.90. Without its BLAKE3 (0.30):

| CPU-seconds per GB | Upload threads | Other threads: downloads, handshakes, the disk |
|---|---|---|
| Kernel | 0.33 | 0.29, of which `sendfile` is about 0.13 |
| AES-GCM; the copy; XXH3; arithmetic | 0.14; 0.11; 0.07; 0.13 | 0.06 together |
| Tokio, messages, bookkeeping, the allocator | 0.23 | 0.22 |

No function of the last row is above 0.015, so no local change removes it. Two leads that were not built:

- The spool's AES-CTR has no vector instructions in AWS-LC: 0.18 for each GB written or read, against 0.09 for AES-GCM with its tag discarded. It was 12% of a run that spooled 0.8 of its input.
- A stripe's copy of each 32 KiB costs the site, on long paths. No aggregator pays it.

## What run to completion must be

A cached block is checksummed and added for 0.13, where the pool's way takes 0.31. Changing how the pool is written only moves that cost, here and in [data-path.md](data-path.md).
So the bytes must wait in their sockets, and the pool only for rows that cannot be added yet.

1. **The unit is a span** of about 1 MiB of one slice, for the sites of the runnable pass. One thread owns the span's totals, and reads the sites' sockets in ID order. It decrypts, checks and adds
   each record in place. A site's credit, its lease and its checksum are updated once for each span, under one lock.
2. **A connection has no task while it is in such a pass.** Its readiness is awaited only when it is next. Today every arrival wakes a task: the run made 13,000 context switches for each GB.
   Pongs and proofs share the stream, so the owner parses them in passing, and liveness comes from the kernel's counters, as it does for fragments now.
3. **Credit runs ahead by whole spans**, in one message for each. Reading in fold order gained nothing before, because credit then went out by blocks.
4. **The socket is the window**, charged by `SO_MEMINFO` as a download's is. `tcp_mem` and `tcp_rmem` bound it, so it must shrink where a stock kernel would drop packets.
5. **A late site must not hold the others' sockets.** After about a round trip, the later sites' bytes go to the pool or to a summary, as today. The pool's way therefore stays, and the gain is
   proportional to the share of rows that are in order. Count that share in `production-rate` first: its sites send at a hundredth of the link each, so about 100 are in flight at once.
6. **`core` keeps the arithmetic and the seal.** It needs an addition of a part of a block, and a checksum in parts. A record that fails either discards the task, as a bad block does.
   Encoded blocks, stripes and rounds under `--max-norm` or `--require-content-proof` can keep the pool's way.
