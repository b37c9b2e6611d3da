# N153: A merge removed the last holders of a round that both logs kept

**Found by** an independent test of the core, by a model. The lost log had moved a pinned round to two other aggregators and removed the first pair. The restored log ran on
the first pair, and the second was dead or came back empty. A plain `recover` revoked the first pair, and the round was `data_lost`.

**Cause.** [N59](N59-merge-removes-holders.md) deferred a removal only if the restored log kept a round that the lost one lacked. That assumed that the lost log's holders still exist.

**Fix.** A merge of diverged logs drains, instead of removes, each aggregator that has run with the restored log, whenever any round is kept. `node remove` then checks the copies.

**Test.** `test_merge_drains_the_removed_holders_of_a_round_that_both_logs_keep` in `tests/test_merges.py`.

**Cost.** More merges leave such an aggregator's certificate valid until the operator removes it again, which `status` asks for.
