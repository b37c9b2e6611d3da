# N1: a retried rollback committed twice

**Found by** an independent test of recorded histories, by a model.

**Symptom.** Responses were lost for 10 s while a rollback and four more rounds committed. The retry rolled back again.

**Cause.** Request IDs were searched only in hot rounds.

**Fix.** The table of results of [L1](L1-delayed-requests.md). For an untagged opening, as from a 0.3.0 client, its `request_id` is the
tag.

**Test.** `retried_opening_does_not_open_again_once_its_round_is_cold` in core/src/leader/tests/attempts.rs. The reproduction with a 0.3.0
client still failed with tags alone, and passes now.

**Cost.** None.
