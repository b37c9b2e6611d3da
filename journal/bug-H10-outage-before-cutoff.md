# H10: an outage just before the cutoff closed the round

**Found by** an independent test of the control plane, by a model.

**Symptom.** Both followers paused 0.7 s before the cutoff. A submit that started then was `late`.

**Cause.** The leader proposed the cutoff without a quorum, and the entry committed after the outage.

**Fix.** From the closing time on, the leader decides nothing about an open round until a quorum has answered a later heartbeat. A
confirmation of over 250 ms across that time is logged as an outage.

**Test.** `test_outage_that_begins_just_before_the_cutoff_makes_no_waiting_site_late`, which fails on 0.3.0.

**Cost.** A cutoff takes one more round trip between coordinators, and at least 3 s more after a slow confirmation.
