# N113: a call outlasted `--leader-timeout` if its response timed out

**Found by** a reading of the control client, by a model.

**Symptom.** An `Operator` with `connect_timeout=10` made one call, and then all three coordinators got SIGSTOP. Its next call raised `UnavailableError` after 24.6 s.

**Cause.** `ControlClient::call_pipelined` counted at most the backoff and the attempt's timeout, and took any further time for a pause of its own process.
But `read_late_fragment` waits up to 15 s longer while the host acknowledges keepalive probes. A dial's doubled timeout, up to 16 s, also ignored the remaining time.

**Fix.** The late wait is counted in its steps of 500 ms, which leaves out a pause, and ends with the call's time. So does the doubling. Time in which another
coordinator confirms the leadership does not count, because the cluster then has a leader. Nodes, heartbeats and single attempts wait as before: they repeat
a failed call at once, so an earlier end would only add a handshake to an overloaded leader.

**Test.** `count_the_whole_wait_for_a_late_response` in crates/transport/tests/transport/control.rs.

**Cost.** A call to a single coordinator that is too busy to answer now fails at `--leader-timeout`. The last attempt still has 2 s, or up to 8 s after slow responses.
