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
could block every download.

## Test

`test_no_change_is_confirmed_before_an_aggregator_has_stored_it`.

## Cost

In a healthy cluster a reply waits for the second domain's write instead of the first; that was not measured.
While one domain is up, each change takes 500 ms. While none is, changes and reads of outcomes exit 5; `status` and `backup create`
still answer. A change that one domain stored is lost, with a reported gap, if its disks are lost together with the coordinators'.
