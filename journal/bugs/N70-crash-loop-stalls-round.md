# N70: an aggregator in a crash loop stalled a round

**Found by** an independent test of recorded histories, by a model.

**Symptom.** One of four aggregators died every 4 s and was back after 1 s. After 184 s no slice had moved.

**Cause.** It registered again before it counted as down, and each restart discarded its unaccepted work.

**Fix.** The second restart during a round excludes it, through the existing exclusion of unreachable aggregators. `status` names it.

**Test.** `test_aggregator_that_keeps_restarting_loses_its_slices` in tests/test_node_crashes.py. A first version, with 400 kB updates, passed without
the fix.

**Cost.** An aggregator that restarts twice in a round loses its slices. A new leader counts from zero.
