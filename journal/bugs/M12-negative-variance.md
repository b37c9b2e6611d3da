# M12: stale deltas committed a negative variance

**Found by.** An independent test of the Python package, by a model.

**Symptom.** A late site's delta made `running_var` negative, and the model's output NaN.

**Cause.** An unstepped tensor becomes `base + mean`. A delta from an earlier base repeats a change that `base` already has.

**Fix.** From feature version 4, an element of `*running_var` or `*moving_variance` stays `base` where the sum is negative. Each step
records those lanes, so earlier rounds still verify.

**Test.** `test_delta_leaves_no_negative_variance` in tests/test_optimizer.py.

**Cost.** `verify` of 0.3.0 fails on a round in which the rule applied.

**Failed attempt.** The rule was first only on the cluster. A second test, by a model, got a negative variance from the site loop's pending
deltas, which now follow it too.

## The overshoot, in 0.5.0

**Symptom.** A stale delta still moved a statistic beyond every site's value.

**Fix.** From feature version 5, a round keeps its base's running statistics if an accepted delta's base may have other ones. After at most
K such rounds, all valid bases have equal statistics, and `base + mean` is the mean of the sites' values. The step records the decision, and
its outputs' names cover it. The site loop adds no pending delta to these tensors.

**Rejected.** Adding each stale base to the step needs up to 64 more inputs on every owner, with their disk space and retention. Scaling the
mean down bounds nothing. Holding for the deltas of 0.4.0's site loop would lose changes for good, since each starts from the one before;
its offers therefore cause no hold.

**Test.** `test_running_statistics_are_the_mean_of_the_sites_values_despite_stale_deltas` in tests/test_optimizer.py, and
`test_running_statistics_start_from_the_base_without_pending_deltas` in python/tests/test_site_loop_start.py. Both fail with 0.4.0.

**Cost.** The statistics can lag K more rounds. `verify` of 0.4.0 fails on a round that held them.
