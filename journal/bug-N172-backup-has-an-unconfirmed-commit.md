# N172: A backup can have an unconfirmed commit (open)

**Found by** an independent test of restores, by a model. A backup was created while no aggregator could store a commit, and the coordinators were lost. After a restore of an
older backup, the sites got `aborted`. After a later restore of the newer one, the round was committed and the latest, and `fetch` gave `data_lost`. Under `--keep-rounds 1`, that restore also deleted the only confirmed result. In a random test, an unconfirmed
`renew` in such a backup locked the only operator out.

**Cause.** `backup create` waits for no confirmation, so that it works while the aggregators are down. A merge keeps the restored log's commit, although the log that has served since aborted that round.

**No fix was tried.** Confirming the backup's first record would end backups during an outage. The other way is for a merge to let a served abort replace a commit that no stored head has.

**Test.** `test_restore_of_an_unconfirmed_commit_changes_no_outcome` in `tests/known_issues/test_restores.py` is an expected failure.
