# D38: a `reader` could fetch a mean without its noise

**Found by** a review of the documented limits, by a model.

**Cause.** Every operator could read a hidden round, and aggregators served a result to whoever named it. A reader can compute that name from the records.

**Fix.** A hidden round needs the role `rounds` or `admin`. Each assignment lists the hidden results, and aggregators refuse them to readers and sites.

An independent test of the fix, by a model, hid a publish with frozen tensors, and no site could then fetch any later round. Aggregators now withhold only the trained slices.

**Cost.** An evaluator that must read hidden rounds needs the role `rounds`. An aggregator of 0.7.0 does not check.

**Test.** `test_reader_gets_a_hidden_round_from_no_node` in tests/test_hidden_results.py.
