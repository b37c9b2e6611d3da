# N83: a damaged page of `history.redb` hid actions

**Found by** an independent test of recorded histories, by a model.

**Symptom.** After 2 of 30 bit flips in the running leader's file, `audit actions` lacked records and exited 0.

**Cause.** A scan trusts a leaf's count of entries, and redb verifies pages only at the start.

**Fix.** The coordinator keeps the versions of its rows in two bitmaps. Actions are read by key, and a scan for a backup or a follower must meet each
version. A missing one stops the coordinator. That check cannot see the loss of only some rounds of one eviction; reading such a round stops the
coordinator that inherited it.

**Test.** `action_that_a_damaged_index_page_hides_is_still_listed` in coordinator/src/storage/history.rs. `scan_for_a_backup_fails_if_a_damaged_page_hides_a_row` covers the scan.

**Cost.** About 4 bytes of memory for each action.
