# K34: `plan`'s remedies were up to 18% off

**Found by** a comparison with [simulations of all sites](../simulator.md#samples-of-the-sites-and-coarse-timers).

**Symptom.** Twice the links and 8 cores were listed with 1,231 s, where all sites took 1,039.

**Cause.** From 1,200 sites on, each upgrade ran on a sample, and was scaled by the ratio of all sites to the unchanged sample. That assumes that an upgrade gains the
same fraction in both. A sample has a third of the dropouts, and the time that it loses to them depends on where those few fall.

**Fix.** The upgrades run on all sites. Only the bottleneck's name still comes from a sample.

**Test.** `test_remedy_equals_the_prediction_for_the_upgraded_deployment`, which was 11% off.

**Cost.** The remedies of `production-slow` took about 590 CPU-seconds with the prediction, instead of 141, in one run each on different machines. A second `plan` with an
upgrade's options can still differ, because faster links make it shorten the round by another factor.
