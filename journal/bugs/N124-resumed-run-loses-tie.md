# N124: A resumed Flower run lost an undeclared tie

**Found by** a review of [M19](M19-flower-array-order.md)'s fix, by a model.

**Symptom.** On a model without a recorded order, the nodes got no array for the tied name. An app that loads by position wrote the next array
into the tied tensor, and that was committed.

**Cause.** A node reported only the order of the names that it had received.

**Fix.** It also reports each other array of its reply that equals exactly one of the model's, as the strategy does for initial arrays. The round is repeated
with those.

**Test.** `test_run_without_a_record_takes_an_undeclared_tie_from_the_replies` in python/tests/test_flower_strategy.py.

**Cost.** Such a run trains its first round twice. The nodes and the ServerApp both need 0.5.0.
