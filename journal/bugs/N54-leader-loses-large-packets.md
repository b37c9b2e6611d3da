# N54: a leader whose path lost large packets kept leading, if handshakes fit

**Found by** an independent test under random faults, by a model.

**Symptom.** With an MTU of 9,000 and a path that passed 4,000 bytes, every `submit`, `fetch` and `status` hung.

**Cause.** The probe of [H12](H12-leader-takes-no-connections.md) was a handshake and a small ping. A follower's relay crosses the same path.

**Fix.** Every 6 to 12 s, each follower sends the leader a further probe. It and its response carry 10,000 bytes of padding, which is more than a jumbo frame and fits TCP's initial window. Older coordinators skip the field, and
send none back.

**Test.** tests/test_leader_outages.py, `test_leader_whose_path_passes_only_handshakes_and_small_messages_hands_over`.

**Cost.** 20 kB for each such probe; more frequent ones caused [N105](N105-padded-probes-fill-link.md). The handover takes up to about 20 s. If only the clients' path loses the packets, the leader stays, and each large response is relayed after a timeout.
