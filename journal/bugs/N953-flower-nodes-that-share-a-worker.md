# N953: Flower nodes that share a worker are late

**Found by** an independent test of clients, by a model, as a lead. It is open.

**Symptom.** If nodes run one after another, as in a simulation with fewer workers than nodes, the first waits until the cutoff and the others miss the round.

**Cause.** A site must keep its update until it is accepted, because the cluster can ask for bytes again. Acceptance needs all offers or the cutoff, so the mod cannot return.

**Untried.** An upload that outlives the ClientApp's call, in a process of its own. Flower may end the app's process after the reply.

**Test.** `test_nodes_that_share_one_worker_are_accepted` in python/tests/test_flower_options.py is the expected failure. It uses a serial grid, not Flower's simulation engine.
