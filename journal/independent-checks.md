# Independent checks

## Before 0.8.0

Each test was by a model that had not written the code, on real processes. None found a wrong sum.

| Build | Subject | Finds | Of those, caused by a fix |
|---|---|---|---|
| 3ed63ea9 | The core; the clients; the operator's tools | 5; 12; 3, with 2 found twice | |
| 41ccbe40 | The fixes of archives, files and checks; of the site loop | 7; 5 | 2; 2 |
| 04d512e3 | Copies and disk space | 3 | 3 |
| d7d6e035 | Restores, access and upgrades; placement and downloads | 6; 5 | 4; 5 |
| 000cdbf2 | The repairs of those finds | 4 | 2 |
| 02ecac32 | The repairs of the later ones | 3 | 2 |

A fix caused 20 of the 33 later finds, and several of those gave wrong models. Each review of a fix found something, so the last repairs, which had none, probably have faults too.
The estimate of a model's norm under an optimizer (N867) was wrong in both attempts, and is undone.

## Release 0.7.0

A model that wrote none of the product recorded every command of real clients while nodes failed, and checked the record with its own NumPy reference. The harness is not in this
repository. Its checker rejects 66 of 66 altered histories. It found no wrong sum, lost round, forbidden read or exceeded memory cap. Its one find is N690, a temporary file that a power loss left behind.

| Commit | Clusters | Committed rounds | Aborted | Submits | Checked downloads | Node faults |
|---|---|---|---|---|---|---|
| `bec95aa5` | 18 | 489 | 16 | 6,829 | 5,193 | 256 |
| `166b0a2c`, `6d9b6ff3` | 6 | 137 | 2 | 2,578 | 1,490 | 76 |
| `6edacf1d` | 17 | 206 | 3 | 2,755 | 2,533 | 105 |

- **Load.** Up to 56 sites and updates of up to 27 MB, in network namespaces with ext4 images, on four cores of a busy machine. Narrow updates and results, third copies, the quorum, samples and read access, alone and combined.
- **Procedures during the rounds and the faults.** 20 replaced nodes, 15 rotations of the CA, 14 losses of two disks at once, 146 steps of the nodes' wall clocks by up to 8 hours, and five rolling upgrades from 0.6.0 with clients
  of both releases. 137 rounds were archived by a command that was killed repeatedly, and their objects equal the reference.
- **Upgrades.** The tests that need `SHARDFOLD_PREVIOUS_BINARY` pass with the 0.6.0 binary at `bec95aa5` and `6edacf1d`. At `4db3209b`, 640 of its sites sent deltas to current nodes with small disks, in two verified rounds.
- **Not checked:** production sizes, GPUs, backups and restores, caches, gateways, model files, the Python package, cohorts, the slow-site rule, and clock steps at the sites.

Memory was sampled from outside, as RSS plus the kernel's socket memory plus dirty pages, once or twice a second. Each row is one `bench` round of 1,800 sites with dropouts, restarts and a download, under a cap of 256 MB.
All processes shared four cores, so faster senders may fill more socket buffers.

| Commit | Updates | Peak | Of which sockets |
|---|---|---|---|
| `bec95aa5` | 6 MB in float32, with round trips of 20 to 240 ms | 168 MB | 26 MB |
| `bec95aa5` | 16 MB in `mxfp8`, and a killed leader | 166 MB (`bench` itself saw 169) | 23 MB |
| `166b0a2c` | 12 MB in `mxfp4`, a killed leader and a killed aggregator | 165 MB | 30 MB |
| `6edacf1d` | 6 MB of float32 deltas on a small disk, and a killed leader | 173 MB | 28 MB |

**The harness's own errors.** It used `--max-norm` as a counter, which turns rebasing off, and now uses `--max-magnitude`. It first reported rounds that closed before their grace because every site had offered, and
archived state that also has entries for copied tensors and float32 master weights. Both are correct.

## Before 0.7.0

A model that wrote none of the product recorded every command of real clients while nodes failed, and checked the record against the promises, with its own NumPy reference.
The harness is not in this repository. Its checker rejects 58 of 58 altered histories. It found no wrong sum, lost round, forbidden read or exceeded memory cap.

| Commits | Clusters | Committed rounds | Aborted | Submits | Checked downloads | Faults of machines and regions |
|---|---|---|---|---|---|---|
| 7 from `7ae2cc3b` to `957756e8` | 21 in network namespaces, with ext4 images | 448 | 19 | 6,017 | 5,462 | 249 |

- **Load.** Up to 56 sites, with updates of up to 4.5 MB, on one busy machine. All update and result dtypes, the optimizers with a learning-rate schedule, staleness, samples, quorums, model files, third copies, read access, roles and nginx, alone and combined.
  Two clusters resent masked lanes, and two took uploads in 28 bits. Two began with a rolling upgrade from 0.6.0, and half of their sites kept that client.
- **Short faults.** Kills, pauses, power loss, partitions, lost packets, and full, hung, wiped or old disks, also two lost disks at once.
- **Memory.** RSS and socket buffers, sampled from outside, peaked at 165 of 256 MB with 1,800 sites in float32, and at 140 MB with 48 sites x 256 MB in `mxfp8` (`7ae2cc3b`).
- **Not checked:** production sizes, long round trips, GPUs, archives, backups, key rotation, gateways, membership changes and clock steps.

These faults lasted until their round ended. The site timeout was 10 s, and an upload took up to 5 s.

| Fault | From its start to the end of the round |
|---|---|
| 30 or 45% of 24 sites freeze, are cut off, or reach only the coordinators | Up to 21 s |
| The leader and a sixth or a third of the aggregators vanish | 4 to 6 s |
| Both holders of an accepted sum stop | An abort after 22 to 35 s |

Other checks used random or listed cases on local clusters:

| Subject | Cases | Finds |
|---|---|---|
| Narrow rounds on random layouts, with ties, subnormal values and scales that rounding halves | 100 rounds, each with `verify` and receipts | None |
| `ShardfoldCallback` with dropout, accumulation, evaluations, LoRA and error feedback | 10 configurations with 119 kills at random times. Each ended with the bits of an uninterrupted run | None |
| `SiteLoop` with samples and read access | 4 configurations | [N603](bugs/N603-unreadable-result.md) |
| The fix of N195 | 144 combinations of a wrapper and a way to end its run | [N600 and N602](bugs/N600-resume-from-evaluated-arrays.md) |
| The fix of N233 | 29 architectures and forms of their names, with the real Trainer | [N601](bugs/N601-legacy-and-nested-names.md) |
| The fixes of N240 and N241 | 64 combinations with dtypes, frozen tensors, rollbacks, read access and damaged caches | None |
| The fix of N289 | 22 forms of a later save | Four pass, as its limit allows: `torch.export`, a bare `.npy`, a text pickle, and names over 255 bytes |

**The harness had a gap.** It read the live round's number under a wrong key, so its earlier runs never aborted or cut off a round. The runs above do, except for the first.
Narrow rounds of 36 sites sent no masks either, because [a mask](../docs/security.md#what-a-mask-reveals) needs many earlier sites. Counting the masked bytes showed that.

## From `f492ae2` to `16f08ba`

None of the following three harnesses found [the bugs of 0.3.0](../docs/promises.md#independent-checks). At `6a3d681` the second found aggregators at 102 and 106%
of a 64 MB cap, which [limiting the arenas](allocator-arenas.md) fixed. This page has them in order.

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

## At `081db95`

A second harness, with its own NumPy reference, found no wrong result, lost round or exceeded memory cap at `081db95`. A model wrote it from the documents and
`--help`, without reading the code or the tests. It is not in this repository. Its checker rejects 13 of 13 altered histories.

| Clusters | Committed rounds | Faults | Checked downloads |
|---|---|---|---|
| 12 in network namespaces, with ext4 images in memory | 594, of which 409 with an optimizer and only 3 rebased | 232 of machines, 278 of sites | 11,070 |
| 1 on six virtual machines | 61 | 26 power losses, 15 of them of all servers, and 13 partitions | 1,610 |

- **Load.** Compression, staleness, rollbacks, PyTorch ranks, schedules, nginx caches, membership changes and restored coordinators.
- **Machine faults.** Kills, pauses, power loss, partitions, lossy and slow links, failing and corrupt caches, and full, hung, wiped, old or corrupt disks.
- **Site faults.** Sites die, stall, restart, trickle, change their files, and send invalid, stale or conflicting updates.
- **Upgrades.** 292 rounds stored by 0.1.0 and 0.2.0 opened whole, with their optimizer state, profiles and invitations.
- **Memory.** The peak was 80% of a 64 MB cap, without dirty pages. It still rose by about 10 KB a round after 200 rounds; [longer runs](allocator-arenas.md#the-remaining-growth) found no leak.
- **A wrong reason.** With a site timeout of 5 s, live sites among 15 on one link of 1 or 4 Mbit/s got `dropped_silent` or `dropped_unreachable` instead of `dropped_slow`.
  [Overload](../docs/overload.md#measured) has the current figures for such links.
- **Not checked:** production sizes, long round trips, confidentiality, key rotation, archives, gateways, model changes, clock steps, Flower and the site loop.

## Before 0.3.0

A third harness, with its own NumPy reference, found no wrong result, lost round, exceeded memory cap or dropped healthy site. A model wrote it from the documents and
`--help`, without reading the code or the tests. It is not in this repository.

| Commit | Committed rounds | Rebased | Node faults | Checked downloads |
|---|---|---|---|---|
| `f423b48` | 440, of which 305 with an optimizer | 87 | 299 | 16,606 |
| `098f3c2` | 69 | 17 | 98, of which 18 corrupted disks | 3,957 |

- **Node faults.** Kills, pauses, and wiped or old disks. On separate machines, 38 commits survived 27 power losses, 16 of them of all servers.
- **Site faults.** Sites die, pause, trickle, and change their files during the upload.
- **Upgrades.** Clusters of 76 rounds that 0.1.0 and 0.2.0 had stored opened whole.
- **Memory.** The sampled peak was 85% of a 64 MB cap, with inbound socket buffers and dirty pages.
- **Not checked:** production sizes, partitions, long round trips, full disks, clock steps, caches, archives, restores, staleness and the Python client.

At 3eed79ac, 14 more histories had 265 committed rounds, 3,209 submits and 168 faults, and no violation. With 1,800 sites, memory with socket buffers peaked at 163 of 256 MB.
