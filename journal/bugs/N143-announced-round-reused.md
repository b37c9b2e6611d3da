# N143: the number of an announced round was used again

**Found by** an independent test of restores, by a model.

**Symptom.** `round next` named a scheduled round, and the coordinators were lost at once. After `recover`, another round had that number.

**Cause.** Only replies with an outcome waited for the aggregators, and the schedule opens a round without any reply.

**Fix.** From feature version 7 a round opens unannounced. Once a write quorum has stored the opening, the leader logs `AnnounceRound`. Until then `round next` waits, every
request that names the round is held, and the round cannot close. If the entry comes over 1 s or half of the cutoff after the opening, it restarts the cutoff and the deadline. A leader that hears from no aggregator reads from the log whether it may name the round.

**Why this rule.** Take an opening that none of the aggregators which later report has stored. The coordinators are lost just before it in one history, and just after it in the other. Both leave
the same disks, so the recovered cluster gives the next round the same number in both. A rule must therefore give up something:

| Give up | Result |
|---|---|
| Announcing an unstored round, while the cutoff runs | The first fix. A round aborted without any site having heard of it ([N165](N165-held-announcement-aborts-round.md)), so 0.6.0 announced it after 2 s anyway |
| Consecutive numbers | The second fix skipped one number for each interval of the schedule after a known restore. It missed an unconfirmed `round open`, and disk snapshots that look like a restart. Removed, with its entry `BeginOnCopy`, which no release has logged |
| The cutoff's fixed time, for a round that no site has seen | Chosen. Such a round could not commit during the outage either |
| The same, logging only a postponement | Not built. It saves an entry for each round, but a new leader cannot tell an announced round from a withheld one, and would move a cutoff that sites know |

**Cost.** One more log entry for each round, which the aggregators store only if it restarts the timers. The first version always restarted them, so a round that a
recovery aborted showed other times than its sites had seen, which `test_round_that_a_recovery_aborts_keeps_its_options` found. The reply to `round open` waits for it, so that it has the final times. The added latency was not measured.

**What remains.** A round that opens below feature version 7, during a rolling upgrade, is announced after 500 ms at most. An operator's `status` shows an unannounced round, beside its warning about unconfirmed changes.

**Tests.** `tests/test_announcements.py`: an unconfirmed `round open`, a schedule on copies and on disk snapshots, an outage beyond the cutoff with an election, and a new leader without aggregators.
`leader/tests/announcement.rs` has each held request, and the simulator checks that no offer precedes the announcement.
