# N46: a starting aggregator accepted a retired CA

**Found by.** One run of `test_nodes_on_old_configurations_never_trust_a_retired_ca` on a loaded machine.

**Symptom.** An aggregator on a `config.toml` from before `ca retire` completed a handshake with a certificate of the retired CA. It served sites
nothing before its first assignment, but would have served its metadata to such a coordinator's certificate.

**Cause.** It learned the retirement from its stored head, in a task that raced with the listener, or from the leader's next head. One that was
down at the retirement, or killed before it stored that head, had neither until the restarted coordinators served again.

**Fix.** It reads its head before it dials. The leader's reply to its first request, which precedes the listener, has the count of retired CAs.
`node add` writes that count into the new configuration, and `--authority` keeps the profile's.

An aggregator that has missed the retirement must still believe the first coordinator that answers at a configured address.

**Test.** `test_aggregator_that_missed_a_retirement_applies_it_before_its_first_handshake` in tests/test_keys.py.

**Cost.** One optional field in `Response::Model`.
