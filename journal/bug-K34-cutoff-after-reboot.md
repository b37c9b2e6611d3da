# K34: a clock step during a reboot of all coordinators moves the cutoff

**Found by** a review of the documented limits, by a model.

**Symptom.** The wall clock steps 10 minutes forward while every coordinator reboots. Sites that then offer are `late` for a cutoff of 5 minutes.

**Why the coordinators cannot fix it.** No monotonic clock spans their reboot. A reboot of 10 s with that step, and an outage of 610 s without one, leave them
the same disks and the same clock readings. The same offer is punctual in the first, and must be refused in the second. The median of their wall clocks already
covers a step on a minority of them.

**Not built.** Aggregators that did not reboot could carry the cluster clock. That would narrow the bug to a reboot of all nodes, and make cutoffs depend on
the aggregators' reports.

**Test.** `test_cutoff_survives_a_clock_step_during_a_reboot_of_all_coordinators` is an expected failure.
