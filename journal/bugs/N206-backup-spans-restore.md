# N206: a backup that spanned a restore mixed two logs

**Found by** a review of the restores, by a model, and then repeated on real processes.

**Symptom.** `backup create` was paused after its first record, while the coordinators were restored and recovered. It exited 0. After a restore of that file, `audit` had one of three revocations and reported no gap.

**Cause.** The state and the history's rows come in separate calls, which any leader answers. The rows of another log have other versions.

**Fix.** Each record names the leader's timeline, and the command fails if that changes. Every restore begins a timeline.

**Test.** `test_backup_that_spans_a_restore_fails_and_keeps_the_earlier_file`, which fails on 0.5.0.

**Cost.** A restart of most coordinators during a backup also makes it exit 5. A command or a leader of an earlier release makes no such check.
