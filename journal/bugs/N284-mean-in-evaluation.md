# N284: Sites could read the mean although a wrapper added noise to the evaluation's messages

**Found by** an independent test of the clients, by a model.

**Symptom.** A wrapper added noise to the argument of `configure_train` and to the messages of `configure_evaluate`. Each mean was published for the evaluation, and the run succeeded.

**Cause.** [N271](N271-mean-under-custom-wrapper.md)'s check of the messages ended with the training round.

**Fix.** The strategy also observes the grid during the evaluation. It hides the round again and raises, before any message is sent.

**Test.** `test_wrapper_that_replaces_the_mean_in_evaluation_messages_is_refused` in python/tests/test_flower_evaluation.py.

**Limit.** As for training, that round is readable between its publish and the check.
