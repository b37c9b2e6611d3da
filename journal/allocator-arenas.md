# Allocator arenas

**Decision:** an aggregator limits glibc to one arena for each worker and upload thread, and two more.

The independent check saw idle aggregators of 64 MB grow to 98% of their cap over 90 rounds of a 2.4 MB model. Nothing leaked. glibc gave each
of about 40 blocking threads an arena, and each arena kept 0.5 MB or more of freed memory. The budget counts only the workers' and the upload threads' arenas.
The memory tests missed it, because their processes are too young.

| Aggregators of 64 MB, one run each | Arenas | Anonymous memory after 100 s | Peak of the cap after 400 s |
|---|---|---|---|
| glibc's default | 45 to 48 | 20 to 24 MB | 98% |
| Limited | 6 | 15 to 16 MB | 79% |

Another allocator was not tried. jemalloc and mimalloc also keep memory for each thread.

Mapped code takes 21 to 23 MB in these runs, where the budget has 16 MiB for the program. Those pages are clean, so the kernel reclaims them under a cap, but `peak_memory_bytes` counts them.

## The remaining growth

The next independent check saw 10 KB a round after 200 rounds. These runs have three aggregators of 64 MB, Adam, `--keep-rounds 3`, and three uploads and two downloads
in each round. Cells are one aggregator's anonymous memory in MB:

| Round | 200 | 600 | 1,200 | 1,800 | 3,600 |
|---|---|---|---|---|---|
| A model of 240 kB | 6.28 | 6.64 | 6.93 | 7.05 | 7.52 |
| The same with `GLIBC_TUNABLES=glibc.malloc.tcache_count=0` | 4.17 | 4.38 | 4.46 | 4.46 | 4.46 |
| A model of 12 MB | 20.6 | 20.4 | | | |

The growth is glibc's cache of small freed chunks in each of 47 threads. It holds 7 chunks of each of 64 sizes, about 240 KB a thread at most, and a blocking thread frees
it when it exits after 10 idle seconds. Under heaptrack for 1,000 rounds, the live heap gained an upload thread's two buffers of 263 KB, and otherwise stayed
between 60 and 200 KB. With the larger model, memory moves by 1 to 3 MB in both directions, which a short run can show as a slope.

The budget keeps 16 MiB for the program. Files were mapped with a constant 20 to 21 MB, so the resident size of code and small heap exceeds that term by 9 to 11 MB, but only the anonymous
part cannot be reclaimed. Charging the mapped pages would take most of the blocks of a 64 MB aggregator.
