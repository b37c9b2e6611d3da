# Which updates a round admits

**Problem.** A 1 Gbit/s site needs 16 minutes for each transfer of 120 GB, so it cannot download, train and upload in 20. And three
mistakes committed a wrong model without an error: `schedule set` without its optimizer options (weights of 0.001 instead of 1.0),
`--no-step running_var` (a variance of -0.197), and one value of 1e6 from a site with 1/1,800 of the weight (a loss of 10.2 instead of 4.0).
The alternatives below were rejected by reasoning, and none was built.

| Question | Chosen | Rejected |
|---|---|---|
| Which bases are valid | The base's K ancestors, fixed when the round opens | `base - K` counts aborted rounds. The last K commits include those that a rollback or a publish has just discarded |
| Omitted options | The leader refuses them, and compares with the schedule and the last round of sites | Inheriting them changes the result of an existing plain `round open` silently. A stored mode would be absent after an upgrade or a restore |
| `--no-step` | Adds to the default globs | Replacing them steps BatchNorm's variance as soon as any other tensor is named |
| What an outlier is | A ratio of 10 to the median | A deviation score: the norms of weights differ so little that ordinary sites would exceed it |
| Where limits are set | In the cluster's settings | As round options, an omission would remove them |
| Checking the magnitude | The offered bound replaces 2^100 in the fold's range check, which adds no instruction to its loop | A separate pass reads each block again |
| Checking the norm | Not done | It needs a sum of squares for each site and slice that survives moves and resends. The magnitude already bounds each lane |

The checks of options run in the leader, before the log, because the entries of earlier releases must keep their effect.

A site that pipelines its three stages needs K = 2. With `--every 10s`, `--keep-rounds 1`, 9 s of simulated training and four sites of 20 MB on
loopback, one site was limited to 7.5 s for each transfer. In one run, it was in all 8 rounds, which opened 10.0 to 10.1 s apart.
