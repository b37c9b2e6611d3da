# N35: `backup create` replaced a symbolic link

**Found.** A lead from an independent test of the operator's tools, by a model. The link became a regular file, and its target,
such as a file on another volume, kept the old backup.

**Cause.** The new file was renamed over the given path.

**Fix.** The path is resolved first, as for profiles. A link without a target is still replaced.

**Test.** `test_backup_replaces_the_target_of_a_link` in `tests/test_output_files.py`, which fails with 0.3.0.

**Cost.** None.
