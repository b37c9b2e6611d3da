# H2: connections to the monitor port exceeded the memory cap

**Found by** an independent test of access control, by a model.

**Symptom.** Open connections to the monitor port took 105 MB under a cap of 64 MB, or a coordinator's descriptors.

**Cause.** `axum::serve` limits neither connections nor their lifetime, and buffers headers of 400 kB.

**Fix.** The port serves 16 connections at once, each with one request, 16 KiB of headers and small socket buffers. A full pool closes its oldest
connection after 1 s. After 6,000 health checks that stayed open, the peak was 20 MB.

**Failed or rejected.** The first version accepted the next connection before the aborted one had closed, and the test counted 25 sockets.

**Test.** tests/test_monitor_port.py.

**Cost.** A scrape needs a new connection. Under a flood of idle connections, a health check waits for seconds.
