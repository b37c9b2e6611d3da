# N136: A resumed Flower run dropped the last round of the killed run

**Found by** an independent test of the clients, by a model, with a real SuperLink. A ServerApp was killed during a round and started again at once.
It chose its base, asked the nodes for their site IDs, and opened a round on that base, although the old round had committed meanwhile.

**Cause.** The choice of the base ignored a live round.

**Fix.** A run with empty initial arrays waits for the end of a live round before it reads the model and chooses its base.

**Test.** `test_resumed_run_continues_a_round_that_commits_after_its_start` in `python/tests/test_flower_strategy.py`.

**Cost.** Such a run now waits where it used to fail with `round_in_progress`, at most until the old round ends.
