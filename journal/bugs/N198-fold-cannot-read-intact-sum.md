# N198: a fold that could not read an intact checkpoint stalled the round

**Found by** an independent test of failing system calls, by a model.

**Symptom.** With `EIO` on every `preadv` of one aggregator, a round with an accepted checkpoint never ended, while `status` was `healthy`.

**Cause.** After a failed read the fold has its upstream verified, and tries again. The verification and the disk probe use another system call and succeeded, so nothing ended the loop.

**Fix.** Once ten verifications in a round have found one such sum intact, the disk counts as failing, and the slices move.

**Test.** `test_slices_leave_an_owner_whose_fold_cannot_read_an_intact_checkpoint`. Its failpoint is new, so only the script that found the bug was run without the fix.

**Cost.** None without such a fault.
