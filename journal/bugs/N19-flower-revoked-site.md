# N19: revoking one site ended a Flower run

**Found by.** An independent test of the Python package, by a model.

**Symptom.** The ServerApp raised `InvalidInputError`.

**Cause.** The strategy invited every site ID that a node reported.

**Fix.** It leaves out nodes whose site is revoked or unknown, or whose profile is an operator's.

**Test.** `test_run_goes_on_without_a_revoked_site` in python/tests/test_flower_strategy.py.

**Cost.** None.
