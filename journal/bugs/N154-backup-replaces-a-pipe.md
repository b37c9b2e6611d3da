# N154: `backup create` replaced a pipe

**Found by** an independent test of the operator's tools, by a model. The command exited 0, the pipe's reader got nothing, and a regular file took the pipe's name.

**Cause.** The backup is renamed over its target, whatever that is.

**Fix.** A target that exists and is no regular file is refused with `invalid_file`.

**Test.** `test_backup_does_not_replace_a_pipe` in `tests/test_backup.py`.

**Cost.** None.
