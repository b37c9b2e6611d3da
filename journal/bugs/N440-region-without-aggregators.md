# N440: many sites that reach only the leader hold a round until its deadline (open)

**Found by** a model, from reading `is_aggregator_partitioned` while fixing [N350](N350-outage-of-sites-delays-round.md). Not reproduced.

**Cause.** If such sites fill most of an aggregator's site range, the reports equal those of an aggregator that most sites cannot reach, and their silence does not count before the deadline.
The sites outside the range have no targets, so neither they nor the leader know whether they could connect.

**Untried.** The leader could give a sample of the waiting sites one target. Those that reach it would show that the cluster is not the cause, and the others would be found before their turns.
