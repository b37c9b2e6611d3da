# N113: a call outlasts `--leader-timeout` if its response times out

**Open. Found by** a reading of the control client, by a model.

**Symptom.** An `Operator` with `connect_timeout=10` made one call, and then all three coordinators got SIGSTOP. Its next call raised `UnavailableError` after 24.6 s.
A `fetch --leader-timeout 10s` that started after the stop, and so had no connection, failed after 10.1 s. Each was run once.

**Cause.** `ControlClient::call_pipelined` counts at most the backoff and the attempt's timeout, at first 2 s, and takes any further time for a pause of its own process.
But `read_late_fragment` waits up to 15 s longer while the host acknowledges keepalive probes and no other coordinator denies the leadership. Each such attempt adds that much to the call.

**No fix was tried.** `read_late_fragment` could count its 500 ms polls and return that time, which would still leave out a pause. Calls to an overloaded leader would then fail sooner than they do now,
so the change needs the overload tests.

**Test.** `count_the_whole_wait_for_a_late_response` in crates/transport/tests/transport/control.rs, an expected failure.
