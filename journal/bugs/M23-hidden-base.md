# M23: a resumed Flower run took a hidden mean as its base

**Found by.** An independent test of the Python package, by a model.

**Symptom.** After a ServerApp under differential privacy was killed, the next run committed nothing.

**Cause.** It continued from the latest commit, which sites could not read.

**Fix.** A round's view says whether it is hidden, and the run takes the latest other one. From feature version 4 retention keeps that
round, which a hidden mean replaced under `--keep-rounds 1`.

**Test.** `test_run_resumes_from_the_round_before_a_hidden_mean` in python/tests/test_flower_strategy.py.

**Cost.** One round beyond `--keep-rounds` while all later ones are hidden.
