# M11: later iterations kept local frozen values

**Found by.** An independent test of the Python package, by a model.

**Symptom.** A frozen backbone's BatchNorm statistics drifted at each site.

**Cause.** Frozen tensors were loaded once, and not kept.

**Fix.** The loop keeps their checksums, and compares them before each iteration. If one has changed, it downloads the round again, and from
then on keeps that tensor and loads it each time.

**Not done.** A copy of all frozen tensors would be most of a model with adapters.

**Test.** `test_each_iteration_starts_from_the_frozen_values` in python/tests/test_site_loop_start.py.

**Cost.** One read of the frozen tensors in each iteration. Tensors that change cost one more download, and their memory. `skip_frozen=True`
avoids both.
