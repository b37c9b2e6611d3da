# N146: A resumed Flower run had other arrays than the run that it resumed

**Found by** an independent test of the clients, by a model.

**Symptom.** After a run without the frozen arrays, a positional app got them first and committed other tensors' values. After a run without a tied name, the app returned
that array untrained, which halved the update. A run that only evaluated used the order of the names, and returned wrong metrics.

**Cause.** A run without the frozen tensors could not change the metadata, and left an earlier run's record. Every tied name was appended to a record. Evaluation ignored
that the order was only presumed.

**Fix.** Such a run downloads the frozen tensors and replaces the record, which names them as omitted. So does one on a list's names, whose order would be
trusted without a record. A record is used as it is. Evaluation in a presumed order raises
if the run never trains, and is otherwise skipped until a node has replied.

**Test.** `test_resumed_run_omits_the_frozen_arrays_that_the_last_run_omitted`, `test_resumed_run_omits_the_tied_names_that_the_last_run_omitted` and
`test_evaluation_without_a_recorded_order_needs_array_names` in python/tests/test_flower_strategy.py.

**Cost.** One download and one change of the model when a run first omits frozen arrays. Release 0.4.0 takes that record for none.
