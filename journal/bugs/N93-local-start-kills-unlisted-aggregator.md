# N93: `local start` killed an aggregator that only a lost log had added

An independent test of restores, by a model, found it. After `recover --skip-silent`, `local start --node` exited 0 and stopped such an aggregator
before or just after it reported its later state. The next `recover` named it as silent.

The command took every node that `status` does not list for a removed one. It now stops only such coordinators. A removed aggregator exits by itself, once a
leader refuses it.

`test_aggregator_that_the_restored_log_does_not_list_suspends_it[True]` in tests/test_restore_evidence.py covers it. The fix has no cost.
