# N156: `recover` kept a change without its record

**Found by** an independent test of restores, by a model.

**Symptom.** The coordinators were lost during `site revoke`. After `recover` the site was revoked, and `audit` had neither the action nor a gap. After the same loss
during `renew`, a later merge revoked the only operator.

**Cause.** An aggregator reads the head, the actions and the configuration one after the other, each from the leader's current state. The configuration could have a change
beyond both. No log had reached that entry, so each later merge took it for a change of only one log.

**Fix.** The configuration is read before the actions. A recovery imports the actions up to the later of the head and the configuration, and reports a gap if they end
before that. A merge treats an event as shared if both logs list it.

**Not built.** Serving each part as of its head needs a copy of every recent configuration. Refusing a later one would confirm nothing during a run of changes.

**Test.** `test_change_beyond_the_stored_head_has_both_its_effect_and_its_record_or_a_gap` and `merge_revokes_no_operator_for_a_renewal_beyond_an_earlier_head`.

**Cost.** A gap can be reported for a last change that has no action. An unconfirmed action on a round, between the head and a later configuration, is still recorded without its effect.
