# M25: `fetch` followed a link at its staging path

**Found by** an independent test of the client's files, by a model.

**Symptom.** `fetch` followed a symbolic link at `.NAME.partial` or its `progress` file, and deleted or overwrote the target's files.

**Cause.** An existing staging path was trusted, and all its other entries were removed.

**Fix.** An existing staging path must be a real directory of this user. `progress` is opened with `O_NOFOLLOW`, and only data directories are
removed.

**Failed or rejected.** Comparing the owner with the process's user ID would refuse every resumption on a file system that maps users, so it is
compared with that of a new file.

**Test.** tests/test_checkpoint_directories.py, `test_fetch_follows_no_link_at_its_staging_path`.

**Cost.** One user cannot resume another's download.
