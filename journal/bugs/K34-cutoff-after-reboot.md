# K34: a clock step during a reboot of all coordinators moves the cutoff

**Found by** a review of the documented limits, by a model.

**Symptom.** The wall clock steps 10 minutes forward while every coordinator reboots. Sites that then offer are `late` for a cutoff of 5 minutes.

**Why the coordinators cannot fix it.** No monotonic clock spans their reboot. A reboot of 10 s with that step, and an outage of 610 s without one, leave them
the same disks and the same clock readings. The same offer is punctual in the first, and must be refused in the second. The median of their wall clocks already
covers a step on a minority of them.

**Fix.** Aggregators copy the cluster clock from each poll, into memory. A new leader that finds no coordinator with a measured time asks them before it estimates.
It takes the latest, which admits no late site. The first version had [N164](N164-paused-aggregator-slows-clock.md).

**Test.** `test_cutoff_survives_a_clock_step_during_a_reboot_of_all_coordinators`.

**Cost.** After such a reboot, an aggregator that does not answer delays the first leader by 1 s. The cutoff then depends on the aggregators' boot clocks.

**What remains.** If every aggregator has restarted too, the argument above holds for all nodes. `test_cutoff_survives_a_clock_step_during_a_reboot_of_all_nodes` is an
expected failure. A file could carry an aggregator's copy across a restart without a reboot, but the leader would not get it. An aggregator answers no call until a leader
has given it the model, and the leader sets its clock before it answers any request. One that got the model before the reboot polls right after that, and then has the copy in memory.
