# N83: a damaged page of `history.redb` hid actions

**Found by** an independent test of recorded histories, by a model.

**Symptom.** After 2 of 30 bit flips in the running leader's file, `audit actions` lacked records and exited 0.

**Cause.** A scan trusts a leaf's count of entries, and redb verifies pages only at the start.

**Fix.** The coordinator keeps the keys of its rows in memory. Actions are read by key, and a scan for a backup or a follower must meet each
key. A missing one stops the coordinator.

Release 0.5.0 kept only the versions, which the rounds of one eviction share. A backup or a follower could lack some of those rounds, and each coordinator that
inherited that would exit when it read one.

**Test.** `action_that_a_damaged_index_page_hides_is_still_listed` in coordinator/src/storage/history.rs. `scan_for_a_backup_fails_if_a_damaged_page_hides_a_row` and
`scan_for_a_backup_fails_if_a_damaged_page_hides_one_round_of_an_eviction` cover the scan. All three fail without the fix, and the last on 0.5.0's code.

**Cost.** About 4 bytes of memory for each action, and an estimated 35 for each cold round.
