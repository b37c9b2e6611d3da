# N938: a site's metric made a resumed Flower run skip a round

**Found by** a review of the Flower strategy, by a model.

**Symptom.** If the sites of a round had a metric named `is_flower_evaluation`, a run with empty initial arrays continued from an earlier round.

**Cause.** The [mark](N600-resume-from-evaluated-arrays.md) was read from any round's metrics.

**Fix.** Only a publish can have it.

**Cost.** None.

**Test.** `test_metric_of_a_site_does_not_mark_an_evaluation` in python/tests/test_flower_options.py.
