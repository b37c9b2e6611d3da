# N3: a round aborted for a cold base that was not lost

**Found by** an independent test of recorded histories, by a model.

**Symptom.** Both holders' disks stalled for 9 s while an optimizer round opened on a cold base. It aborted with `every copy of slice 0 of base round
1 is lost`.

**Cause.** An aggregator reports a cold round only after it has listed its directory. The leader took 5 s without such a report for a loss.

**Fix.** A base is lost only once every aggregator has indexed its round.

**Test.** `abort_for_a_lost_base_only_after_every_aggregator_has_indexed_it`.

**Cost.** The round waits for a disk that hangs.
