# K14: a hung read of a cold round stopped all service

**Found by** a review of the documented limits, by a model.

**Symptom.** With reads of `history.redb` paused, a new leader whose live round had a cold base answered nothing.

**Cause.** It loaded the base's manifest under its lock.

**Fix.** From feature version 4, an opening copies that manifest into the state.

**What remains.** Two reads still hold a lock, and were not changed: a follower or a replay that applies an entry about a cold round, and an
opening whose previous round with sites, or whose stale bases, are cold. Either stops only the coordinator whose read hangs, until it is
stopped or its disk probe fails.

**Regression.** Since K5, a change is confirmed only once an aggregator has stored its page of actions, which was read from that file
(`test_round_commits_while_reads_of_the_history_hang`). A coordinator now keeps the last two pages in memory, compressed.

**Test.** `test_hung_read_of_a_cold_base_blocks_no_other_request`.

**Cost.** One more manifest in each snapshot.
