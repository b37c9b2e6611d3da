# N137: Commands exited 0 although their output was lost

**Found by** an independent test of the clients, by a model. On a full disk, `site invite --csv partners.csv > tokens.csv` left an empty file and exited 0,
after it had replaced the sites' tokens.

**Cause.** Every write error on standard output was ignored, so that a closed pipe would not interrupt an upload.

**Fix.** The first error is kept, and a command that otherwise succeeded ends with `invalid_file`, on standard error. A closed pipe is still no error.
`submit` is exempt, because its exit code is the outcome of the update.

**Test.** `test_command_fails_if_its_standard_output_is_full` in `tests/test_full_disk.py`.

**Cost.** None.
