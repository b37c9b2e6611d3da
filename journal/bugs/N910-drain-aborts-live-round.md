# N910: `node drain` aborted a live round on tight disks

**Found by** two independent tests, of the core and of the operator's tools, by models.

**Symptom.** The drain exited 0. The round, which fitted on three disks and not on two, aborted at its deadline.

**Cause.** The request checked only the failure domains, and a draining aggregator stores nothing further.

**Fix.** The drain is refused with `disk_full` while the live round fits only with that aggregator. It works after `node add`, or after the round.

**Cost.** None. A drain still cannot be undone.

**Tests.** `test_drain_is_refused_while_the_live_round_needs_the_disk`.
