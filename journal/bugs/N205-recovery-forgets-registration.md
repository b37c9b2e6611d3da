# N205: a recovery forgot the registration of a skipped aggregator

**Found by** a review of the restores, by a model, and then repeated on real processes.

**Symptom.** In a new cluster with three failure domains, `recover --skip-silent` skipped one aggregator, and a second one stopped. `site revoke` then exited 0, although only one domain had stored it.

**Cause.** A registration does not make the aggregators store the configuration again, and a recovery without a fork takes each aggregator from that configuration. Running ones register again at once. The skipped one stayed
unregistered, and a write quorum counted only registered aggregators, so the cluster took itself for one with two domains.

**Fix.** From feature version 7, a recovery marks every aggregator without a registration as one that may have registered. It then counts in both quorums, and its removal needs a confirmation.

| Option, not built | Why not |
|---|---|
| Keep the restored state's registration | It covers only a copy that has it |
| Count only the skipped aggregators | It misses one that reports to the recovery, and stops before it registers again |
| Store the configuration after each first registration | The registration can still be among the lost entries, and it would make a restored log count as forked |

**Cost.** An aggregator that was added and never started counts too after a recovery, until it is removed. If only one domain runs, a second one must be started, as after any loss of two domains.

**Tests.** `test_one_of_three_failure_domains_confirms_nothing_after_a_recovery` in `tests/test_restore_evidence.py`, and `aggregator_whose_registration_is_lost_counts_in_the_write_quorum`.
