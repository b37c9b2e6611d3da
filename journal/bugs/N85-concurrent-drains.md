# N85: concurrent drains left one failure domain

**Found by** an independent test of operator tools, by a model.

**Symptom.** Two `node drain` commands for one of two domains both succeeded. No round opened, and both nodes could then be removed without `--force`.

**Cause.** Only the leader checked the domains, before either entry was applied.

**Fix.** From feature version 5, the state machine checks them for each drain and removal.

**Test.** `concurrent_drains_leave_two_failure_domains` in core/src/cluster/tests.rs.

**Cost.** None.
