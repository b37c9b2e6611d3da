# N816: the spools of 16 aggregators filled their coordinators' file system

**Found by** an independent test of sizes, by a model.

**Symptom.** The file system reached 0 free bytes, and coordinators exited.

**Cause.** Each aggregator took all free space as its own, and saw the others' writes only at its next measurement.

**Fix.** The leader divides a file system's free space among the aggregators that report it, and tells each its part in the reply to its report. A claim below an even share is granted
whole. Cutting all claims in proportion failed: it left an aggregator with a `disk_limit` of 50 MB a third of that, beside three without a limit.

**Cost.** One aggregator's spool gets only its share of the free space, even while the others use none.

**Tests.** `test_spools_leave_the_reserve_of_a_shared_file_system`.
