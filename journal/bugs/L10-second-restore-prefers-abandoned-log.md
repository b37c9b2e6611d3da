# L10: a second restore preferred an abandoned log

## Symptom

An independent test of durability, by a model, found it. Aggregators had two lost logs. `recover` took the one with more restarts, and
its retention deleted rounds of the other.

## Cause

`recover` merged one log and resumed. The second merge was then a fork, which kept the settings of the first (L2).

## Fix

One `recover` merges every lost log, and the cluster stays suspended in between. With the rule of L2, the order does not decide a
setting.

## Test

`test_one_recovery_merges_an_abandoned_log_and_a_later_one`.

## Cost

The audit record has one `recover` action for each log.
