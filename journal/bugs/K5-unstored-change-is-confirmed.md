# K5: the leader confirmed a change that no aggregator had stored

## Symptom

A review of the documented limits, by a model, found it. A site was told `committed` while all aggregators were down. After a restore,
`recover` aborted the round.

## Cause

Replies waited for one aggregator, for 500 ms at most, and not at all once the leadership had ended.

## Fix

A reply that reveals an outcome waits for two failure domains, or for one after 500 ms. Without any, it becomes a retryable error.
Restored coordinators wait for every aggregator (L3), so they find a change that one has stored.

Always requiring two domains was not built. With one of two aggregators down, it would confirm no revocation and no `node add`, and
could block every download. [K25](K25-two-old-disks.md) later limited the exception to clusters with two domains.

## Test

`test_no_change_is_confirmed_before_an_aggregator_has_stored_it`.

## Cost

In a healthy cluster a reply waits for the second domain's write instead of the first; that was not measured.
While one domain is up, each change takes 500 ms. While none is, changes and reads of unstored outcomes exit 5; `status` and `backup create`
still answer. A change that one domain stored is lost, with a reported gap, if its disks are lost together with the coordinators'.

After the loss of every aggregator, one must start on an empty disk before `node add`. Exempting that command would let the cluster commit on
aggregators that no earlier one knows, which is L3.

## What failed

An independent test by a model found two faults in the first version.

- With every aggregator's disk full, one unstored change blocked all downloads. A read of a round whose end is stored now waits
  500 ms at most (`test_stored_rounds_stay_readable_while_a_change_is_unconfirmed`).
- An added aggregator confirmed its own addition. It now gets its first head only after an earlier aggregator has stored one
  that lists it (`test_added_aggregator_does_not_confirm_its_own_addition`), or after all earlier ones are removed.
