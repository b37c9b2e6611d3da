# M22: a short outage ended a Flower run

**Found by.** An independent test of the Python package, by a model.

**Symptom.** After 40 s without coordinators, the ServerApp raised and aborted its round.

**Cause.** Its calls had the default timeout of 30 s.

**Fix.** Once a run has reached the cluster, its calls wait for an hour, as does a node's submit.

**Not done.** A node's download keeps 30 s, or a node without a route would delay every round until its cutoff.

**Test.** `test_run_outlasts_an_outage_above_the_connect_timeout` in python/tests/test_flower_strategy.py.

**Cost.** None.
