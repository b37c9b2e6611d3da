# N68: an aggregator that received no ClientHello looked busy

**Found by** an independent test under random faults, by a model.

**Symptom.** With an MTU of 1,500 and a path that passed 1,420 bytes, the round stalled. No aggregator was excluded, and `status` was healthy.

**Cause.** The ClientHello fills a packet. After 5 s without it the listener sent a busy reply, which is small, and which every dialer takes as proof that the node is reachable.

**Fix.** That timeout closes the socket without a reply. Only a socket that is evicted for lack of capacity gets one. Coordinators have the same listener.

**Test.** tests/test_lost_packets.py, `test_slices_leave_an_aggregator_that_receives_no_client_hello`.

**Cost.** A dialer that pauses for 5 s before its ClientHello sees a failed dial instead of a busy node.
