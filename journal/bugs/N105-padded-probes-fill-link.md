# N105: padded probes filled a slow link between the coordinators

**Found by** an independent test of the fix for N54, by a model. No release has it.

**Symptom.** Three coordinators that shared 0.5 Mbit/s had no leader, and committed no round.

**Cause.** Each sent each other 20 kB every 2 s, and every 250 ms after a failure.

**Fix.** The frequent probes are small again. Only the leader gets padded ones, every 6 to 12 s, also after a failure. A padded probe counts only if a small one has just succeeded on the same connection.

**Test.** tests/test_leader_outages.py, `test_probes_do_not_fill_a_slow_link_between_the_coordinators`.

**Cost.** A leader whose path loses large packets is replaced later.
