# H10: an outage just before the cutoff closed the round

**Found by** an independent test of the control plane, by a model.

**Symptom.** Both followers paused 0.7 s before the cutoff. A submit that started then was `late`.

**Cause.** The leader proposed the cutoff without a quorum, and the entry committed after the outage.

**Fix.** From the closing time on, the leader decides nothing about an open round until a quorum has answered a later heartbeat. A
confirmation across the cutoff that takes 250 ms more than twice the previous one is logged as an outage.

**Failed attempt.** At first any confirmation of over 250 ms across the closing time counted, and moved that time. An independent test of the fix, by a
model, saw a cutoff of 10 s take 57 to 65 s at a round trip of 310 to 500 ms (`steady_latency_between_coordinators_is_no_outage`).

**Test.** `test_outage_that_begins_just_before_the_cutoff_makes_no_waiting_site_late`, which fails on 0.3.0.

**Cost.** A cutoff takes one more round trip between coordinators, and at least 3 s more after a slow confirmation.
