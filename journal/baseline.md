# Baseline

Commit `d67e1f3ab9947f9faeb15ba44dfbcc0281a2d015` is the first on which the rounds below were run. All four committed and
verified at the first attempt, with no input stored on disk and a 256 MB cgroup on every aggregator. Later versions are measured against it.

```sh
shardfold bench --memory-limit 256MB --enforce-memory --spool-limit 0 OPTIONS
```

| OPTIONS | Round | Accepted GB/s | GB per aggregator CPU-second | Peak memory: reported, cgroup | Last byte to commit |
|---|---|---|---|---|---|
| `--sites 64 --update-size 2GB --aggregators 4` | 14.3 s | 8.94 | 1.29 | 95 MB, 87 MB | 0.23 s |
| `--sites 4 --update-size 12GB --aggregators 4` | 50.6 s | 0.95 | 0.72 | 106 MB, 96 MB | 11.3 s |
| `--sites 8 --update-size 4.2GB --aggregators 4 --slices 4` (a slice of 4.1 times the cap) | 15.9 s | 2.11 | 0.81 | 93 MB, 75 MB | 10.1 s |
| `--sites 1800 --update-size 16MB --aggregators 16 --slices 128` | 11.0 s | 2.62 | 0.15 | 138 MB, 121 MB | 0.17 s |

Every site was accepted, and each round sent 1.000 bytes per accepted byte. With 1,800 sites the busiest coordinator used 6.5 s
of CPU, 72 MB of memory and 1.4 MB of log.

**Conditions.** One run each, on one virtual machine with 32 AMD EPYC cores and one ext4 disk for all nodes, over loopback.
Unrelated builds and tests kept the load average between 50 and 77, so these times are pessimistic and not repeatable. To
compare a later version, build this commit and alternate the two.

**The 20 GB case was reduced to 12 GB.** Two copies of a 20 GB result need 40 GB, and the disk had 39 GB free.

**What the figures show.**

- With few sites and a large result the disk decides: in the 12 GB round the busiest aggregator waited 36.7 s for it.
- A slice is copied only after it is sealed. With one slice for each aggregator, all copying follows the last byte.
- Small updates from many sites cost 9 times as much CPU per byte as large ones. That round has 16 KiB blocks, and at least
  28,800 TLS handshakes for 1 MB each.
- The cgroup's peak is below the reported one, probably because the executable's pages are charged to whichever cgroup read them first.
