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
