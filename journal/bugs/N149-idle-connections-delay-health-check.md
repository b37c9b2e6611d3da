# N149: idle connections delayed a health check by seconds

**Found by** a reading of the monitor port, by a model.

**Symptom.** Behind 20 idle connections `/healthz` answered after 1 s, and behind 45 after 2 s.

**Cause.** In the full pool of 16, each connection had 1 s before another could replace it.

**Fix.** One that has sent nothing has 0.1 s.

**Test.** tests/test_monitor_port.py, `test_idle_connections_do_not_delay_a_health_check`.

**Cost.** In a full pool, a client whose request is lost can lose its connection. Connections with unfinished requests still have 1 s each.
