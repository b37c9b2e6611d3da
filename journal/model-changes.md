# Model changes and frozen tensors

A new vocabulary needed a new cluster, and frozen tensors were uploaded and averaged in every round.

A publish round now carries the new model, so the change commits or aborts with its weights. Frozen tensors could have been
a round of their own, but a reader would then see half a model between the two publishes. They are trailing slices of
the publish round instead, and a download joins them to the slices of a later round.

Four sites, a 248 MB model, loopback and tmpfs, a busy machine:

| Cluster | Round |
|---|---|
| Created from this model | 1.43 to 1.63 s |
| Created from a tiny model, then changed to this one | 2.70 to 3.74 s |
| Either, with 240 MB frozen (one run each) | 0.18 and 0.19 s |

The second row is the cost of 16 KiB blocks. Aggregators size their pools by the block when they start, so a change of the
model keeps the block size. Resizing the pools between rounds would remove that cost, and is not built.
