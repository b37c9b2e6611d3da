# N801: one request about a recovered round ended every coordinator, at each start

**Found by** an independent test of rounds, by a model.

**Symptom.** A `--quorum` round had one election, and `recover` later restored it. `round decline` or `round abort` of it then panicked on every coordinator, and again
when each replayed its log. No round could be fetched.

**Cause.** The recovery copied the quorum's `earlier_outage_ms`, but not the round's `outage_ms`. `split_outages` subtracts the two, with overflow checks, for ended rounds too.

**Fix.** The subtraction saturates, so a log that has the entry applies it. A head now stores the outage. `restore/openings.rs` matches `Round` exhaustively, which showed four
more omitted fields: the planned deadline, the learning-rate position, and the marks for a hidden round and for missing optimizer state. [K6](K6-leader-panic.md) closes the class.

**Cost.** About 130 bytes in each head.

**Tests.** `test_recovered_round_with_a_quorum_and_an_outage_takes_requests` in tests/test_leader_panics.py. `every_command_applies_to_a_restored_or_merged_state` applies each
variant of `Command` after 400 seeded restores, and fails if a variant is missing from its list.
