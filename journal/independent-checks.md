# Independent checks of earlier commits

[promises.md](../docs/promises.md#an-independent-check) has the current one, whose harness is new. At `6a3d681` that harness found aggregators at 102 and 106%
of a 64 MB cap, which [limiting the arenas](allocator-arenas.md) fixed. The rest of this page is about the harness before it.

A second harness, with its own NumPy reference, found no wrong result, lost round or exceeded memory cap. A model wrote it from the documents and
`--help`, without reading the code or the tests. It is not in this repository. Its checker rejects 25 of 25 altered histories.

| Commit | Clusters | Committed rounds | Rebased | Machine faults | Checked downloads | Peak of the memory cap |
|---|---|---|---|---|---|---|
| `f492ae2` | 44 in network namespaces, with ext4 images in memory | 401 | 88 | 502 | 15,055 | 77% |
| `1752684` | 15 of the same | 200 | 19 | 232 | 6,875 | 75% |
| `1752684` | 1 on five virtual machines | 15 | 8 | 23 power losses, 11 of them of the whole cluster, and 8 partitions | 1,192 | 52% |
| `48a18b3` | 5 in network namespaces | 69 | 3 | 111 | 2,746 | 61% |
| `16f08ba` | 4 of the same | 47 | 9 | 68 | 2,088 | 68% |

- **Load.** Up to 260 sites and 400 readers, with compression, the optimizers, staleness, rollbacks, frozen tensors, model changes and nginx caches. Only the first row has PyTorch ranks.
- **Machine faults.** Kills, pauses, power loss, partitions, lossy and slow links, restored coordinators, failing and corrupt caches, and full, wiped, old or corrupt disks.
- **Site faults.** Sites die, stall, restart, trickle, change their files, and send invalid, stale or conflicting updates.
- **Timing.** Its rules allow 10 s, and skip rounds with machine faults. With `--spool-policy none`, three slow sites of five were dropped
  [in turn](../docs/timers.md#the-deadline), each after its own allowance and overtime. Of 16 live sites on one link of 4 Mbit/s, two got `dropped_silent` instead of `dropped_overtime`.
- **Not checked:** production sizes, long round trips, confidentiality, key rotation, archives, gateways, upgrades, membership changes, hung disks, clock steps, Flower and the site loop.
