# Uploads coded against the base round

Trained weights take 0.84 of their bytes alone, and 0.46 to 0.74 as differences from the round that they were trained from
([codecs.md](codecs.md)). Both ends then read that round, from disks that may be slower than the link.

## The aggregator's copy

A slice's owner usually folded it in the last round too, so it has the result. It reads that through the page cache.

- **A cache of its own** was rejected. It would take memory from credit, and hold only the rows in flight. The page cache uses what the cap leaves
  free, which in production is the whole 940 MB share, and the kernel reads ahead. The price is one copy for each block.
- **Copying the base to a new owner** was rejected: it would compete with the checkpoint's copy when a round is already late.
- With a share of 150 MB under an enforced cap of 96 MB, 16 synthetic sites sent 0.71 of their bytes in 0.75 of the uncompressed time (one run).

## Slow disks

A connection may spend 3% of its time waiting for reads of the reference, at each end. Beyond that it falls back to planes until the wait is
repaid. Four sites sent 100 MB of fine-tuned weights over 100 Mbit/s to two aggregators, whose reads a cgroup limited together. The cache was dropped
before each round. Each cell is the mean of two rounds, over the uncompressed value:

| Read limit | Size | Time | Time without a reference |
|---|---|---|---|
| 60 MB/s | 0.573 | 0.593 | 0.848 |
| 15 MB/s | 0.809 | 0.862 | 0.844 |
| 4 MB/s | 0.832 | 0.858 | 0.835 |

The full gain needs 21 MB/s here. At 15 MB/s a mix would beat planes, but this disk reads ahead 8 MB at a time, and one such wait
spends the budget of the whole round.

## Wrong references

Hashing the site's reference against the manifest would read 120 GB before the offer. Each block carries a checksum of its reference instead.
A site answers credit strictly in order, so a refusal of one block would need a second queue in the fold. The aggregator closes the connection
instead, and the site's next one gets the same credit without the reference. The offer's digest still covers the decoded bytes.

At first one failure disabled the reference for the site's whole round. One of nine measured rounds on a busy disk took 0.71 instead of 0.48, probably for
that reason, so it is now a backoff.

The leader names the reference. If a site could, the checksum would let it test guesses about a result that is hidden from sites.

## The site's copy

`fetch` records its output's path, inode, size and change time, and `submit` uses the file while those hold. A hidden hard link would survive
a save by renaming, but not one in place, and would keep 120 GB that the user cannot see. `fetch_into` could keep a copy, but would double the model's host memory
unasked. A loop that overwrites its base therefore gets planes.
