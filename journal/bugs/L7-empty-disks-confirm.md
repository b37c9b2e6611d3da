# L7: empty disks in two domains confirmed a restored state

## Symptom

An independent test of durability, by a model, found it. The two holders of a round started on empty directories. The cluster resumed
and used the number again.

## Cause

Once every aggregator had reported, nobody asked whether it had a stored head.

## Fix

An aggregator without a head counts as silent everywhere, unless no aggregator has ever registered. It stores its first head before it
registers, so that a crash in between does not look like a lost disk.

## Test

`test_empty_disks_in_two_domains_confirm_no_restart`.

## Cost

A restart of all coordinators waits 2 s for an aggregator with an empty disk.
