# N205: a recovery forgets the registration of a skipped aggregator (open)

**Found by** a review of the restores, by a model, and then repeated on real processes.

**Symptom.** In a new cluster with three failure domains, `recover --skip-silent` skipped one aggregator, and a second one stopped. `site revoke` then exited 0, although only one domain had stored it.

**Cause.** A registration does not make the aggregators store the configuration again, and a recovery without a fork takes each aggregator from that configuration. Running ones register again at once. The skipped one stays
unregistered, and a write quorum counts only registered aggregators, so the cluster takes itself for one with two domains.

**No fix was tried.** Keeping the restored state's registration covers only a copy that has it. Counting skipped aggregators in the write quorum would cover all, but changes which clusters can confirm the removal of lost ones.

**Test.** `test_one_of_three_failure_domains_confirms_nothing_after_a_recovery` in `tests/known_issues/test_restores.py` is an expected failure.
