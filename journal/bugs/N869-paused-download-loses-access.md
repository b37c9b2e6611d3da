# N869: a paused download loses its read access

**Found by** a model, in an independent test of access rules.

**Symptom.** With `--read-access contributors`, a `fetch` that was paused for 35 s after its invitation had ended exited with `not_invited`.

**Cause.** Only a pin exempts a running download from the check of access, and it expires after 30 s. The client took the refused renewal for the end of the download.

**Fix.** After `not_invited`, a transfer goes on with the holders and keys that it has. That also covers a change of leader.

**Cost.** Such a reader has no pin and learns no new holders, so retention or the loss of all its holders ends the download.

**Test.** `test_download_finishes_after_a_pause_that_outlasts_its_invitation`.
