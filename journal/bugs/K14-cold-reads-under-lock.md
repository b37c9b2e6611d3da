# K14: a hung read of a cold round stopped all service

**Found by** a review of the documented limits, by a model.

**Symptom.** With reads of `history.redb` paused, a new leader whose live round had a cold base answered nothing.

**Cause.** It loaded the base's manifest under its lock.

**Fix.** From feature version 4, an opening copies that manifest into the state.

Release 0.5.0 moved the other reads of an opening before the lock: the last round with sites, which the state now names, the ancestors of a base with
`--max-staleness`, also for a schedule, and the base of a live round without an optimizer.

**What remains.** A follower or a replay that applies an entry about a cold round needs that record, and cannot go on without it. If the read hangs,
that coordinator is silent like a crashed one, which the others tolerate.

**Regression.** Since K5, a change is confirmed only once an aggregator has stored its page of actions, which was read from that file
(`test_round_commits_while_reads_of_the_history_hang`). A coordinator now keeps the last two pages in memory, compressed.

**Test.** `test_hung_read_of_a_cold_base_blocks_no_other_request` and `test_hung_read_for_an_opening_blocks_no_other_request`.

**Cost.** One more manifest in each snapshot.
