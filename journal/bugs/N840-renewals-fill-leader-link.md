# N840, N846: readers fill the leader's link and memory

**Found by** a model, in a run of 1,800 sites on 128 separate aggregators (N840), and in an independent test of model sizes (N846).

**Symptom.** During the download the leader sent up to 98 MB/s, its whole link. It marked 66 healthy aggregators down, and 7 lost their slices.
On one machine, a reader of 4,096 slices cost the leader 81 kB/s. 1,800 requests for a list of 18,867 tensors took it to 3.5 GB.

**Cause.** A reader renewed its pin with `GetDownload` every 5 s, and got the whole manifest. Each response was encoded into its connection's own buffer,
and all were sent at once.

**Fix.**

- `RenewDownload` carries a hash of the reader's locations. The reply is `Done`, or the locations without digests. Before an earlier coordinator, the client falls back to `GetDownload`.
- The leader reuses a large manifest for 20 ms for each 512 slices, after it has checked the reader's access.
- `service/pacing.rs` gives large responses turns on the link, shares a tensor list's frame, and limits refreshes to 4 MB/s. A waiting client of any release
  gets `PollTime` as a keepalive.

| Rejected | Why |
|---|---|
| A fixed rate for all large responses | It is above a slow link, or wastes a fast one |
| A bound on the bytes in flight alone | Losses follow the number of flows, and a bound that suits 250 ms admits hundreds on a short path |
| A fixed count of flows | It was built first, and [slow sites held all turns](N941-N945-finds-in-pacing-and-placement.md) |
| Renewals that never carry locations | A reader would not learn of third copies, or of holders that report to a new leader late |

| One run each, on loopback | 0.7.0 | Fixed |
|---|---|---|
| The leader's bytes per second for each reader of 4,096 slices | 81,000 | 233 |
| Of 16 aggregators, marked down while 150 readers share a leader's link of 5 MB/s | 2 or 3 | 0 |
| The leader's memory for 1,800 tensor lists | 3.5 GB | 116 MB |

**Cost.** A large manifest's holders can be 160 ms old at 4,096 slices. With thousands of clients of 0.7.0, each learns of moved slices only every few minutes,
so one that loses every listed holder of a slice can time out. Its pin is still renewed every 10 s.

**Tests.** `tests/test_leader_traffic.py`. All fail on 0.7.0.

**Open remainder.** With 150 readers that start at once on a leader link of 5 MB/s, the final code marked healthy aggregators down in 2 of 6 runs, both beside other load, at the start of the downloads.
The guess was that recovery from losses raises the limit of flows. Comparing with the peak rate instead still failed in 3 of 5 runs, and was not adopted. Starved cores are not ruled out.
