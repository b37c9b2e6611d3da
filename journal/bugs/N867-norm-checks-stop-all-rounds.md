# N867: three states of the norm checks in which every later round aborted

**Found by** an independent test of rounds, by a model. In each, no round committed again, so the reference never changed.

| Trigger | Cause | Fix, from feature version 8 on |
|---|---|---|
| One of two sites' norms falls a hundredfold. The other is dropped as diverged | The next round got the lower middle norm, not the median that the round had used | After a round of deltas, it gets the same median |
| Most sites send 20 times the model's norm once, under Adam. Sound weights are then refused as deltas | The sites' median stood for the norm of the result, which the optimizer had kept | **Open.** Publish, roll back, or submit with `--updates weights` |
| A diverged site completes a quorum that equals `--min-sites` | It could be classified only at the cutoff, which its offer had moved forward | An outlier by the median so far does not count toward the quorum |

Two fixes of the second case were undone. Independent tests of each, by models, committed a wrong model, whereas the bug only stops the rounds.

| Attempt | Failure |
|---|---|
| A round with an optimizer cannot raise the estimate | An undeclared delta was averaged into a model that had grown a hundredfold. The rounds still stopped if the earlier norm was unknown |
| It at most doubles the estimate, and the round's median is checked while that lags | While it lagged, undeclared deltas of most sites passed, and so did diverged weights. Four large rounds in a row still stopped the run |

No estimate from the offers tells a model that has grown from sites that send too much. A fix needs the norm of the step's result, which the aggregators could report.

**Tests.** `keep_the_median_beside_a_site_whose_norm_has_fallen` and `count_no_outlier_toward_the_quorum` in `cluster/norm_ratio/tests.rs`. There, `keep_the_norm_of_the_model_through_a_step_of_large_weights` is the
expected failure, and `refuse_undeclared_deltas_after_the_model_has_grown_under_an_optimizer` guards against both attempts.
