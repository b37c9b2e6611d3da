# L16: `node remove` counted a copy on a failed disk

**Found by** an independent test of storage, by a model.

**Symptom.** With one holder `disk_failing`, an unforced `node remove` of the other exited 0, and the round became unreadable.

**Cause.** Repair counted copies on working disks. The removal checks for hot and for cold rounds counted those on any aggregator that was up.

**Fix.** `Aggregator::are_copies_readable` is the one definition for acceptance, repair, drain, removal and `status`. A leaving node with a failed
disk or an unreadable file may hold any sum, like one that is down.

**Test.** `test_failed_disk_has_no_copies_until_it_works_again`, and `count_the_copies_on_a_full_disk_and_not_those_on_a_failed_one`.

**Cost.** Such a removal is refused until repair has made a readable copy.
