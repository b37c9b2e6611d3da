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

**Cost.** A gap can be reported for a last change that has no action.

**Actions on rounds.** That fix recorded an unconfirmed pin, deletion or opening between the head and a later configuration, whose effect only a later head has. A recovery now omits such a record
(`test_round_action_between_the_stored_head_and_configuration_has_no_record`, which fails on 0.5.0). With `--skip-silent` it keeps it, because a skipped aggregator may still bring the effect, and it reports a gap in any case.
