# K28: slices moved behind a full link that all aggregators share

**Found by** a model, in one of four runs on a congested link.

**Symptom.** With 30 sites and one link of 0.6 Mbit/s, a healthy aggregator was excluded: 13 sites had not reached it for 83 s.

**Cause.** An aggregator was spared only while it received at over half of the median rate. The failures aged meanwhile, so one dip of its rate sufficed, and on a shared link the
rates are very uneven.

**Fix.** An aggregator that receives at that rate although many dials to it fail shows that congestion fails dials. That restarts the timeouts of all aggregators.

**Test.** tests/test_link_queues.py, `test_full_link_that_all_aggregators_share_moves_no_slice`, and `keep_slices_of_idle_aggregator_while_sites_cannot_dial_one_that_receives`.

**Cost.** An unreachable aggregator keeps its slices while another is congested in this way. One that only some sites cannot reach is excluded up to a site timeout later.
