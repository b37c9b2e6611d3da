# H18: a relay closed every stripe

**Found by** an independent test of distant sites, by a model.

**Symptom.** At a round trip of 50 ms, an upload through the nginx gateway or an HTTP proxy nearly stopped: 144 of 512 MB in 90 s, over 9,400
connections.

**Cause.** The aggregator dropped a stripe's writer after its reply. Tokio then shuts down that direction, and nginx and tinyproxy answer a half-close
by closing both. Tests on loopback opened no stripes.

**Fix.** `FrameWriter::leave_open` releases the writer without a shutdown. The ranks' relays keep both halves, and no other connection drops its
writer early. The same 512 MB now took 13 s through nginx and 10 s through tinyproxy (one run each, on a busy machine).

**Test.** tests/test_firewalls.py, `test_relay_closes_no_stripe`, with a real round trip through all three relays.

**Cost.** None.
