# Settings as one map

**Problem.** Each setting had its own request, log entry, key in `setting_changes.rs`, line in the merge and arm in the
feature version's gate. A setting that lacked its line in the merge would have been reverted by a recovery without any error.

| Option | Outcome |
|---|---|
| Store `name → (value, last change)` in place of the struct | Not built. Coordinators of 0.6.0 read the leader's snapshots, and its configurations from the aggregators, until the last node is upgraded, and clients read the struct at any time. Both encodings would have to be written, and converted for each release's states |
| Treat the struct as a map of JSON values | Not built. JSON turns an infinite limit into `null`, which removes the limit, and an unknown name is found only when the entry is applied |
| One table that defines the struct, an enum of its entries, and each one's default and feature version | Chosen |

The struct was always encoded as a map by field name, and the last changes were already stored by name. The table joins the two
with the same names, so no stored byte changes, and nothing is migrated. `ChangeSettings` sets any entries, and the merge iterates over them.

**What stays.** The three earlier commands are in stored logs, and the CLI still sends them for the five earlier settings, so that those can be
changed during a rolling upgrade. They are converted to entries of the map when they are applied. `keep_rounds` keeps its own
rule in the merge, because the shorter of two values deletes rounds.

**Test.** `merge_takes_each_setting_from_the_log_that_changed_it` lists every field, so it does not compile without a new one.
