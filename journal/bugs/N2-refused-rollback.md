# N2: a refused rollback was applied later

**Found by** an independent test of recorded histories, by a model.

**Symptom.** The retry of a delayed rollback got `round_in_progress`. The first attempt arrived after the commit, and rolled the model back.

**Cause.** Only a successful opening stored its ID.

**Fix.** Under [L1](L1-delayed-requests.md), a logged refusal is a stored result, and any refusal overtakes earlier attempts.

**Test.** `refused_opening_is_not_applied_by_its_delayed_attempt` in core/src/leader/tests/attempts.rs.

**Cost.** That of L1.
