# N390: a successful `recover --skip-silent` could be needed again

**Found by** one failure of `test_recovered_model_change_leaves_later_rounds_their_model` on a busy machine.

**Symptom.** The recovery was committed, but the coordinators then waited for the skipped aggregators again, and the command exited with code 5. Nothing was lost.

**Cause.** The restored coordinator was elected in term 4 and again in term 6, as its log shows. Its restore check polls for the leadership every 100 ms, and so
outlasted term 4. The recovery in term 6 counted as a confirmation of term 4, and term 6 began a new check.

**Fix.** A check ends with its term, so the recovery runs in the check of the term that it confirms.

The cause was inferred from the logs of that one failure.

**Second case.** An election between a recovery and the followers' confirmation also starts a new check. So the check now replies `Pending`, and only a serving leader replies `Done`, after a quorum has answered a message
that confirms the log. The waiting command decides any new check with its own options. That costs 100 ms, and can skip round numbers twice.

**Test.** `test_recover_outlasts_an_election_before_the_followers_confirm_it` in tests/test_leader_panics.py loses the first confirmation with a failpoint.
