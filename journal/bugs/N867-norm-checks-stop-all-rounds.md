# N867: three states of the norm checks in which every later round aborted

**Found by** an independent test of rounds, by a model. In each, no round committed again, so the reference never changed.

| Trigger | Cause | Fix, from feature version 8 on |
|---|---|---|
| One of two sites' norms falls a hundredfold. The other is dropped as diverged | The next round got the lower middle norm, not the median that the round had used | It gets the same median |
| Most sites send 20 times the model's norm once, under Adam. Sound weights are then refused as deltas | The sites' median stood for the norm of the result, which the optimizer had kept | A round of weights with an optimizer at most doubles that estimate. While it lags, the round's median is checked too |
| A diverged site completes a quorum that equals `--min-sites` | It could be classified only at the cutoff, which its offer had moved forward | An outlier by the median so far does not count toward the quorum |

At first such a round could not raise the estimate at all. An independent test of the fix, by a model, then had an undeclared delta averaged into a model that had grown a hundredfold, and the rounds still
stopped if the earlier norm was unknown.

**Cost.** For a few rounds after a jump of the model's norm, undeclared deltas are detected only if they are a minority. Four rounds in a row in which most sites send large weights still stop the run, until a publish or a rollback.

**Tests.** `keep_the_median_beside_a_site_whose_norm_has_fallen`, `keep_the_norm_of_the_model_through_a_step_of_large_weights` and `count_no_outlier_toward_the_quorum` in `cluster/norm_ratio/tests.rs`.
