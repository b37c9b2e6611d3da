# N133: A restore by root left files that the service could not open

**Found by** an independent test of the operator's tools, by a model, which ran the nodes as a service user as docs/deployment.md describes.
After `backup restore` as root, every coordinator exited with "Permission denied". Nothing was lost.

**Cause.** The restore created `raft/` as its caller. The commands that replace credential files keep their owner.

**Fix.** Run as root, the restore gives its files, and the directories that it creates, to the owner of the data directory or of its nearest existing ancestor.

The first version failed the restore if root may not change owners, as in some containers, which an independent test, by a model, found. That is now a warning.

**Test.** `test_restore_by_root_gives_its_files_to_the_service_user` in `tests/test_backup.py`.

**Cost.** None.
