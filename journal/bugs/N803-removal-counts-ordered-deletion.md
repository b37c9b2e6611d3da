# N803: `node remove` counted a copy whose deletion was ordered

**Found by** an independent test of restores, by a model.

**Symptom.** Two removals exited 0 while the third holder was paused with a deletion order in its socket. It then deleted the last copies of 13 slices.

**Cause.** A copy counted until a report lacked it. A verification withdrew the orders, but cannot recall an assignment that was sent.

**Fix.** `is_copy_counted` decides for every count, and is false from the order on. Reports carry the applied assignment's serial, and a withdrawn order ends only
with a report that follows the withdrawal. An aggregator of 0.7.0 reports no serial, so the leader logs an empty entry and waits for its version. The first fix lacked that,
and an independent test, by a model, found such copies uncounted until a restart.

An order to delete a quarantined file lasted until the file was gone, even if its replacement was lost meanwhile. Any change of the fingerprint now withdraws it.
An assignment that was already sent still deletes that file, which had failed its verification and never counted.

**Cost.** One field in each report.

**Tests.** `refuse_to_remove_both_holders_beside_a_copy_whose_deletion_was_ordered`, `count_no_copy_from_its_deletion_order_until_a_report_follows_the_withdrawal`
and `withdraw_the_deletion_of_a_quarantined_file_when_its_replacement_is_lost`.
