# K7: one round took 444 s instead of 70

**Found by** a [benchmark of the sender limit](../sender-limit.md), once.

**Symptom.** With 1,800 sites and their faults, the aggregators received blocks for 340 s and wrote almost nothing, at 5.8 bytes sent for each accepted one.

**Cause.** Unknown. The run had no trace, and [no repetition](../unreproduced-bugs.md) showed it. These candidates came from reading the code:

| Candidate | Result |
|---|---|
| The log admits inputs that its next shrink discards, so they are requested again and again | True once the summaries exceed their estimate. Admission and shrinking now share one threshold. No simulated round reached that state |
| Over 1,024 adjacent spool entries exceed `IOV_MAX` | True, with blocks under 1 kB. The read was short, and cost one resend. It is now split |
| Later streams take the first pass's reserve, and `reclaim_memory` discards their blocks in a loop | No loop appeared in 32 simulated rounds of 600 or 1,800 sites with faults, at 64 MB to 8 GB, with full, slow and no spools. Memory was reclaimed up to 24 times in a round at 64 MB, up to 4 times at 128 to 300 MB, and never at the 8 GB of the slow run. No round sent 2 bytes for each accepted one |

**Failed attempt.** Refilling the first pass's streams before all others still left 2 or 3 reclaims where there had been 3 or 4, so it was not kept.

**Test.** `admit_no_input_that_the_next_shrink_discards` and `read_more_adjacent_entries_than_one_system_call_takes`. Each fails with its fix reverted. The slow round itself has none.

**Cost.** None measured.
