# N115: a leader whose outgoing connections lost large packets kept leading

**Found by** an independent test of the fixes, by a model. 0.4.0 has it too.

**Symptom.** With 64 slices, only the connections that the leader dialled to its followers lost packets above 4,000 bytes. The leader kept leading,
no round committed, and `status` was `healthy`.

**Cause.** Only followers sent padded probes, on the connections that they dial. Log entries travel on the connections that the leader dials.

**Fix.** The leader also sends padded probes, to a voter that lacks entries and acknowledges none for 1 s. While they fail, it answers that voter's pings
with `Refused`. The voter then ignores the leader if a majority remains, as if its own probes had failed. A leader that stepped down by itself was not
built: where every path loses large packets, the leadership would rotate forever.

**Test.** tests/test_leader_outages.py, `test_leader_whose_outgoing_connections_lose_large_packets_hands_over`.

**Cost.** 20 kB every 6 to 12 s for a stalled voter. The handover takes up to about 25 s after the first lost entry, and `status` is `healthy` until then.
A follower of 0.4.0 takes the refusal for an answer.
