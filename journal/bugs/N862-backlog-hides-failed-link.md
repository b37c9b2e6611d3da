# N862: a backlog of third copies hid a failed link

**Found by** an independent test of partitions, by a model.

**Symptom.** With one cut link a round took 111 s instead of 5. A site that could not reach one aggregator was dropped after 179 s instead of 15.

**Cause.** Any arriving copy restarted the timeouts of the live round's transfers, and made the aggregator look congested.

**Fix.** No repair or third copy starts while no site's payload has arrived for 3 s and the live round has transfers, or at an aggregator that then waits for a silent site. Running ones finish.
In single runs, the round took 3 s and the drop 25 s. Not counting the copies as congestion was rejected: they do share the link, and could get a healthy site dropped.

**Cost.** Repairs pause for up to 30 s when a site freezes, and while the live round's last copies run.

**Tests.** `start_no_third_copy_while_the_live_round_waits_for_its_own_copy_or_a_silent_site`.
