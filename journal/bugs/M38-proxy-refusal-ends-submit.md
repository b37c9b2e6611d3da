# M38: a proxy's refusal ended an offered submit

**Found by** an independent test of the client, by a model.

**Symptom.** A proxy rejected valid credentials for 3 s. `submit` exited 2, and its update committed.

**Cause.** The refusal always counted as a wrong setting.

**Fix.** Once a coordinator has answered a client, a proxy's refusal is an outage. A refused TLS handshake during the offer or a heartbeat
is no verdict either, so it exits 5.

**Test.** `test_offered_submit_outlasts_rejected_proxy_credentials`, which fails on 0.3.0.

**Cost.** A running client whose proxy password is withdrawn retries until its timeout.
