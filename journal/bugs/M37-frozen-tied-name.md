# M37: A frozen tensor under its tied name was refused

**Found.** An independent test of the sites' tools, by a model. An update with `head` instead of the frozen `embed` got
`layout_mismatch`.

**Cause.** The frozen tensors that an update has were selected by exact name, before ties were resolved.

**Fix.** The selection follows the same ties as the matching, for updates, publishes and the targets of `fetch_into`.

**Test.** `test_frozen_tensor_is_found_under_its_tied_name` in `tests/test_frozen_tensors.py`, which fails with 0.3.0.

**Cost.** None.
