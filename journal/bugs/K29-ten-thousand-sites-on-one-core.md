# K29: a round of 10,000 sites on one core takes many minutes

**Found by** a model, in the [tests of admission](../overload.md).

**Symptom.** With all sites and nodes on one core, a round of 4 KB updates does not end in 150 s. It advances at about 0.1 MB/s of 40 MB, and no site is dropped.

**Cause.** The kernel gives each of 13 processes an equal share, so the leader and each aggregator get 7% of the core. The leader's responses are late. Sites then ask the followers who leads, and replace
their connections after 15 s. Those handshakes take much of the core: each follower used as much CPU time as the leader, and only 5,700 sites were connected to the leader.

**Open.** An experiment removed both the queries and that timeout, which bounds what any change to them can gain. The round had sent 34 of 40 MB after 136 s (one run each, on a busy machine). It would still
miss the test's 150 s, and no site would notice a hung leader, so the change was not kept.

**Test.** tests/known_issues/test_starvation.py, an expected failure that needs `--large`.
