# H7: a restart of the leader stopped a cluster with two dead aggregators

## Symptom

An independent test of the control plane, by a model, found it. The restarted leader was elected again, and waited for the dead
aggregators.

## Cause

Only the leader's own memory said whether the log was confirmed, and its appends overwrote what the followers knew.

## Fix

A new leader asks the voters, and skips the check if a member of every majority has kept running. A follower never forgets a
confirmation.

## Test

`test_restart_of_the_leader_needs_no_report_of_dead_aggregators`.

## Cost

Each election takes one more handshake and call.
