# M12: stale deltas committed a negative variance

**Found by.** An independent test of the Python package, by a model.

**Symptom.** A late site's delta made `running_var` negative, and the model's output NaN.

**Cause.** An unstepped tensor becomes `base + mean`. A delta from an earlier base repeats a change that `base` already has.

**Fix.** From feature version 4, an element of `*running_var` or `*moving_variance` stays `base` where the sum is negative. Each step
records those lanes, so earlier rounds still verify.

**Not done.** A stale delta can still overshoot within the valid range. The exact mean of the sites' values needs each stale base as an
input of the step, and deltas from the plain base, which site loops with `apply_pending` do not send. A floor of 0 would make BatchNorm
divide by its epsilon.

**Test.** `test_stale_deltas_leave_no_negative_variance` in tests/test_optimizer.py.

**Cost.** `verify` of 0.3.0 fails on a round in which the rule applied.

**Failed attempt.** The rule was first only on the cluster. A second test, by a model, got a negative variance from the site loop's pending
deltas, which now follow it too.
