# Fewer messages and one copy less at production's rates

## Problem

`production-rate` is limited by the aggregators' CPU. In a profile at half its rate, the five operations that touch every byte (the kernel's copy, decryption,
the copy into a block, the checksum and the addition) took 23%. Downloads took about a quarter, and the rest was spread over work for each message.

## Kept

CPU-seconds per GB of `production-rate`, for seeds 0, 1 and 2 in alternating runs on a Zen 3. The second and third rows are from one machine, whose virtual CPUs waited
up to 310 s for their host in a run. The build with LTO always ran after the one without.

| Change | Length | Without | With |
|---|---|---|---|
| The three larger batches below | A tenth | 2.04, 1.87, 1.93 | 1.76, 1.75, 1.82 |
| Records are decrypted in the socket's buffer, and parsed from there | A twentieth | 2.23, 1.99, 2.15 | 1.96, 1.97, 1.94 |
| Thin LTO | A twentieth | 1.96, 1.97, 1.94 | 1.83, 1.78, 1.82 |

*ring* decrypts only in place, so a separate plaintext buffer had cost a copy. Without it, 150 x 200 MB on 4 cores took 13.7, 12.7 and 13.3 s against 15.5, 13.7 and 15.9.
LTO gained nothing there: 14.4, 15.1 and 14.0 s.

On the development machine, equal work varied by 20% in CPU time, which hides each batch's gain. The counts of system calls do not vary. These are thousands, for 900 x 128 MB:

| Build | `sendto` | `recvfrom` |
|---|---|---|
| Before | 1,280 | 1,236 |
| Grants of up to 1 MiB, and download turns of up to 2 MiB | 1,023 | 1,136 |
| Also download requests twice as large, and 10 ms for mask requests to share a packet | 694 | 950 |

The adopted wait is half of the last ping's round trip, up to 10 ms. It had been half of the kernel's minimum, which is 0 on a local network however busy the node is.

Together, at a fifth of the length, they took the CPU time from 58% of 0.2.0's to 54%. The period stayed at 67% of 0.2.0's: 210 s of 311 before, and 206 s of 308 on another machine.

## What failed

- **Grants of a third of the window, whatever the link.** A segment's 16 sites get their grants together. With 200 MB/s, 300 ms and 1 GB of memory, a simulated round took 60 s
  instead of 17. A segment's grants beyond one batch now add up to at most 10 ms of the ingress, which restores the 17 s and leaves links below 3 Gbit/s as they were.
- **Inputs in the log at the start and the end of a period.** Simulated `production-rate` took 230 and 231 s against 229. Logging only a stalled segment's early resend took
  229 and 218 s against 229 and 214, for two seeds. Summaries already keep its disk of 0.5 GB/s about 90% busy.
- **Half of a small disk for summaries.** The sums of all runnable passes reserve a small disk entirely, so a dropout repeats whole passes. The simulator predicted 311 s against 346.
  On real processes, 900 x 128 MB with 1.7 GB took 142, 121 and 133 s against 106, 113 and 106, although they sent 1.13 to 1.21 bytes for each accepted one instead of 1.28 to 1.43.
  A resend lasts as long as its slowest site, however many others resend beside it, and fewer passes could run.
- **mimalloc or jemalloc,** preloaded in one run each. They saved about 3% of the profile, which does not justify measuring the memory cap again for another allocator.
