# N200: a merge reverted a change because the other log had made a related one

**Found by** an independent test of restores, by a model.

**Symptom.** After a merge of diverged logs:

1. A token that the lost log had seen used admitted a second key, if the restored log had run `site add` for that site.
2. A cache that the lost log had removed was listed, if the restored log had added another.
3. `recover` called intact frozen tensors lost, and offered only to discard the rounds that need them, if the restored log had replaced the model and deleted their round.

**Cause.** A site with its invitation was one setting, and so was the list of caches, and the later change of a setting won. In the third case the deletion was final, as in [N181](N181-restored-copy-deletes-kept-round.md).

**Fix.** From feature version 6, each cache and each invitation has its own record of the last change, and an invitation is used if either log has used it. A merge undoes a `round delete` if a round that it adds needs the frozen tensors: the command would
have been refused had the log known of that round.

**Test.** `test_merge_reopens_no_used_invitation_and_lists_no_removed_cache` and `test_merge_keeps_a_deleted_round_whose_frozen_tensors_the_lost_log_needs` in `tests/test_merges.py`, which fail on 0.5.0, and two tests in
`crates/core/src/cluster/merge_tests.rs`.

**Cost.** One more record in the state for each invited site and each cache. Changes of caches and replacements of invitations from before feature version 6 have none, and are merged as before.
