# What broke on 1,000 machines

The figures and their method are in docs/scale.md. Deployment and 245 rounds with power loss, partitions and pauses passed
at the first attempt on 8 server machines. The failures came with size and unequal machines.

## Queued copies excluded half of the aggregators

**Problem.** The first round of 866 sites x 2 GB ran at 10.2 GB/s for a minute. Then the leader marked 64 of 128 aggregators
unreachable, which is its limit, and the rate fell to 4.8 GB/s. No site was accepted in 312 s, and the round was aborted.

**Wrong guess.** Sites' complaints under overload: round trips were 240 to 310 ms. That would exclude the slowest machines,
but the fastest ones were among the excluded. The logs had 672 copies refused with "at its limit of downloads", and 3 timeouts.

**Cause.** 496 sites sent at once, so a fast aggregator sealed several checkpoints x 8 slices close together. It serves 4 copies at a
time, to saturated destinations. The leader timed each copy from its order, added a second destination after 3.6 s, which
lengthened the queues, and took the third timeout as proof that the source was cut off. The source's slices then restarted
from nothing on the others. The leader does not log why it excludes a node, so this is inferred from the above and from the fix's effect.

| Option | Result |
|---|---|
| A longer fixed timeout | Not tried: the queue grows with the checkpoints in flight, so no constant fits |
| Destinations report failed connections | Not tried: the most exact signal, but it changes the reports |
| **The timer restarts whenever the source or the destination completes any copy** | The round committed in 236.6 s, with no such warning in any status sample |

The second run also had two changes that were not measured singly: one write for each block, and the recognition of overload from
mass silence. The price of the rule is that a source which is really cut off is noticed only once its destinations have no other copies to complete.

## `plan` predicted less than the lower bound

It gave 78 s for a round whose bound is 122 s, with 0.59 bytes sent for each accepted byte: 512 of 866 sites. Its model
connected each site once. The engine closed those beyond the connection limit, and the model dropped them as silent. No
earlier scenario had more sites than connections. The model now follows the leader's window, and gives 125 s.

## Open

- **Too many senders.** With 10 Gbit/s sites the replica sent 2.11 bytes for each accepted byte against the model's 1.62, and
  missed 20 minutes by 15%. Far more sites sent than the ingress needs. An untested guess: the model has no noise, whereas
  in reality any epoch that falls 7% short raises the limit by 1.4x and forbids a decrease for 20 epochs.
- **Unequal aggregators.** Plain TCP rates ran from 0.7 to 1.7 times the median. Slices move only from aggregators below 0.7,
  and by whole eighths of a share, so the last 40% of the 2 GB round had idle aggregators. Shares in proportion to the rate
  measured in the previous round were not tried.
- **The spool turns itself off on a saturated core,** for the rest of the round. In the round with faults, 31% of the received bytes
  were resends. `--spool-policy all` was not tried.
- **A late report moves slices.** Two live aggregators lost all their slices in the 2 GB round without being marked unreachable,
  probably because the tunnel delayed their reports by over 2 s.
- `round explain` counted 194 s of disk time for an excluded aggregator that was idle.

## Measuring

- A 1-core machine received 260 MB/s of plain TCP in a cluster of 23, and 107 MB/s in the cluster of 1,000. Rounds that were
  sized on the first figure took twice as long, which left no time for the round with faults to commit, or for a download by all sites.
- Larger blocks did not help the tunnel: 144 sites on two 1-core aggregators took 16.0 s with 64 KiB blocks and 15.7 s with 128 KiB.
- The first bandwidth test gave 12.6 GB/s, with nothing received on ten machines, probably because senders connected before those
  listened. The bound uses the repeated test, 14.2 GB/s, which is the stricter one.
