# N805: an earlier release deleted or misread a later one's data

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** An operator undid an upgrade with 0.6.0 and the backup from before it. The aggregators deleted every unrounded result as damaged. `recover` dropped the read access and the model's files.

**Cause.** Only the coordinators' state named the feature version, and the backup had the earlier one.

**Fix.** A head names the version. Before an aggregator stores one of version 8 or later, it writes the version to its `disk` record, in a format that 0.6.0 and 0.7.0 refuse. The stored configuration gets such a format
too, for earlier coordinators beside later aggregators. This release compares the versions themselves, at an aggregator's start and in `recover`.

Marking the directory at the first start would have been simpler, but a node must be able to return to the old binary until the last one is upgraded.

An independent test of the fix, by a model, paused a coordinator of 0.7.0 during `recover`. It later applied that entry by its own rules, kept the state after its upgrade, and admitted a revoked site.
Raft's requests now have the new format from the entry that raises the version. A check of the peer's hello would have missed the first request of each connection.

**Cost.** One synced write for each upgrade. A cluster that stays at version 7 is not protected from 0.6.0, because no mark is refused by 0.6.0 and accepted by 0.7.0.

**Tests.** tests/test_downgrades.py, with both earlier releases and with a failpoint for a later one.
