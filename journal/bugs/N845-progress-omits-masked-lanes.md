# N845: progress omits masked resends

**Found by** a model, in a round of deltas on 128 separate aggregators, where `status` showed 96% or more for half of the round.

**Symptom.** With deltas, 1% dropouts and no spool, 23% of the bytes arrived after a progress of 95%. The estimate and the plan for moves used the same figures.

**Cause.** A summarized row counted as done, although its sites had yet to resend its masked lanes.

**Fix.** `remaining_bytes` and each slice's fraction include the masked fraction that the scheduler already predicts for each segment. In the same case, 6% of the bytes arrive after 95%.

**Cost.** None measured. Rows that will be summarized later still count without their future masks.

**Test.** `count_the_masked_lanes_of_summaries_as_remaining_work`.
