# Passes and pull

## Problem

The result must equal a sequential float32 sum over the accepted sites, and the accepted set is known only at the end.
An aggregator of the production target receives 1.7 TB a round and has 8 GB of memory.

## Options

| Option | Why not, or why |
|---|---|
| Add on arrival | The order changes the bits, and a dropped site cannot be subtracted |
| Store everything, then add | Needs 1.7 TB of disk at 1.4 GB/s or more. With a 0.5 GB/s disk a fluid model gives 6,800 s a round |
| Sites push, the aggregator buffers | Memory grows with fan-in, and backpressure on one connection blocks its other slices |
| The aggregator pulls, in passes of consecutive sites | Chosen. Memory is a window of rows. A dropout costs the passes in flight, and the spool can remove even that |

## Decisions inside the choice

- **No plan is logged.** Groups are cut once from the invited list, and the chain of passes is a pure function of offers
  and drops. Cutting from the offered list would shift every later boundary with each offer and discard sealed sums.
  Speculation then needs no protocol: the chain without a stalled site is a second list of names, and if the site is
  dropped those names become the main chain and keep their progress.
- **The last group is always the final pass**, even when empty. Otherwise a pass's kind would change at the cutoff.
- **A row is admitted whole, after its upstream row.** Admitted rows then need no more memory, so credit cannot deadlock.
  The first guess was that this made revocation unnecessary. The simulator found the exception: after a drop the window
  of connected sites moves back, and rows of disconnected sites kept all memory. `fold/revoke.rs` handles that case.
- **A pass sweeps its slices one after another.** Running all 8 at once needs 8 times the streams, each with a window of
  two blocks, which does not fit 256 MB.
- **Every pass is written to disk.** Chaining in memory only would save 1/32 of the disk traffic, but would tie a pass to
  its successor's stalls. A successor that follows closely takes the block from memory anyway.
- **A sum is copied after it is sealed**, not tailed. Replication, repair and the base of a moved slice are then one
  operation with a known digest. The cost is the last slice's copy: 10 s from the last byte to the commit with 1 GB slices
  on a loaded machine, against 0.2 s with 8 slices for each aggregator. The default slice count therefore keeps slices
  under 128 MiB. An explicit `--slices` that makes them large still pays.
- **Direct I/O.** Dirty pages count toward the cap and are hard to bound. On the development machine a buffered write
  with fsync ran at 0.28 GB/s and a direct one at 2.1 GB/s. Downloads read through the page cache, since every site
  reads the same bytes.
