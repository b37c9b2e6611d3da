# N600: an interrupted Flower run resumed from arrays that were only evaluated

**Found by** an independent test of the fix of N195, by a model.

**Symptom.** A wrapper evaluated a moving average, and the ServerApp was interrupted or killed meanwhile. A resumed run trained from the average.

**Cause.** The average is published for the nodes, and the global model only after their replies. Nothing in the cluster told the two apart.

**Fix.** That publish has the metric `is_flower_evaluation` in its offer, so the mark commits with it. A resumed run skips such a round, unless a later round has it as its base.
A republish in a `finally` would not cover a kill, and a mark after the commit would leave a window. The leader skips it too for a download without a round number, so `shardfold fetch` gets the model from which a resumed run trains.
That costs nothing, and changes no log entry: `--base latest` still selects such a round, and `fetch` then returns it.

Under `--keep-rounds` 1 or 2, that publish also let retention delete the last global model (N602). It is now refused. A pin would outlast a killed ServerApp.

**Test.** `test_run_that_is_interrupted_in_an_evaluation_does_not_resume_from_its_arrays` in python/tests/test_flower_strategy.py.
