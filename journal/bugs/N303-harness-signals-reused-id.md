# N303: the test harness could kill a process that had reused a node's ID (fixed)

**Symptom.** On an overloaded machine with 32,768 process IDs, an aggregator vanished once without a log line, in `test_two_aggregators_finish_after_one_restarts_mid_round`.
The kernel had counted no OOM kill.

**Cause, not confirmed for that run.** A killed node leaves its ID in its `pid` file, and the test's cleanup sent SIGKILL to that ID if its command line was empty or named the cluster.
The command line of any process is empty during its `exec`, and so is that of any exiting thread. A signal to a thread's ID kills its whole process, so one test's
cleanup could kill another test's node. A thread of another node of the same cluster always matched. `local stop` is not affected: it tests the lock on the `pid` file.

**Fix.** The harness signals an ID only if its standard input is the node's `pid` file.

**Test.** `test_harness_ignores_a_process_id_that_a_thread_has_reused`, in which the earlier harness killed the other aggregator. No test forces the race between two clusters.
