# N71: a node aborted when its log could not be written

**Found by** an independent test of recorded histories, by a model.

**Symptom.** With standard error on a full disk, the next log line ended the node with SIGABRT.

**Cause.** `tracing_subscriber` reports a failed write with `eprintln!`, which panics.

**Fix.** `log_internal_errors(false)`. The commands' own output already ignored such errors.

**Test.** `test_nodes_run_while_their_logs_cannot_be_written` in tests/test_node_crashes.py.

**Cost.** Those lines are lost.
