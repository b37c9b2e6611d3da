# N824: a checkpoint outlasted its update

**Found by** independent tests of sites and of models, by a model.

**Symptom.** After a restart with another number of ranks, or after `weight_limit`, the site resumed from its checkpoint, and that iteration's steps were in no round. Nothing was logged.

**Cause.** A checkpoint serves any rank count, and an update was read only by its own. `weight_limit` deleted the update.

**Fix.** The update lasts as long as a round can take it.

- A restart reshards the updates of other rank counts into its own directories, and deletes the originals before any offer. It needs the part of every earlier rank, even of replicas:
  a machine that returns with its replica could otherwise offer the update again. If a part is missing, the loop warns.
- A delta with another sharding is now also part of the next iteration's start, from which it was left out.
- After `weight_limit`, an update with a checkpoint stays. A restart offers it with the limit, which it reads from the refusal.
  Under staleness, the first fix left one round in several such updates, and all but the first ended in `conflict`. An independent test of it, by a model, found that. A refused update now forgets its round.

**Rejected.** Keeping the previous checkpoint until the outcome is known needs up to `max_staleness` + 2 of them, and a restart would have to ask the cluster before `find_checkpoint` returns.
A check of the weight before the checkpoint misses a limit that the operator lowers meanwhile.

**Cost.** Such a restart reads each visible part on each rank, and writes the update once more.

**Tests.** python/tests/test_site_loop_restarts.py.
