# N164: a paused aggregator moved the cutoff after a reboot

**Found by** an independent test of [K34](K34-cutoff-after-reboot.md)'s fix, by a model.

**Symptom.** The aggregators were paused for 20 s while the coordinators rebooted. Every wall clock was right, and an update that started 10 s after the cutoff was committed.

**Cause.** A reading of the cluster clock waited in the socket, and the aggregator dated it by its arrival.

**Fix.** The reading was taken between the request and the response. Like a follower, the aggregator moves its copy only as far as that interval requires. It takes a first
reading only from a poll of at most 1.5 s.

**Test.** `test_paused_aggregators_do_not_move_the_cutoff_after_a_reboot`.

**Cost.** A copy can be off by about the duration of one poll. A virtual machine whose boot clock stops while it is paused still gives a slow copy, as on a coordinator.
