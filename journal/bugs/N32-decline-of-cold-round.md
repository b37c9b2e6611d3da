# N32: `round decline` reported a cold round as lost

**Found by** an independent test of recorded histories, by a model.

**Symptom.** It gave `expired`, and said that the outcome was unknown.

**Cause.** The handler looked only at hot rounds.

**Fix.** It loads the record, and answers as for a hot round that has ended.

**Test.** `decline_gets_the_same_reply_once_its_round_is_cold` in core/src/leader/tests/requests.rs.

**Cost.** None.
