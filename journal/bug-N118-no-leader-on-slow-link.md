# N118: coordinators on a very slow link stay without a leader (open)

**Found by** an independent test of N105's fix, by a model.

**Symptom.** After an outage of 10 s, three coordinators that share 0.5 Mbit/s had no leader for 110 s in 3 of 8 runs, and 0.4.0 in 2 of 4. The link stayed full.

**Cause.** From reading only: after a failure, `probe_connections` and `send_pings` each repeat a TLS handshake every 250 ms, without backoff.

**Fix.** None was tried.

**Test.** The expected failure `test_coordinators_on_a_slow_link_elect_a_leader_after_an_outage`, a race. It passed its first run, so it may not show the bug.
