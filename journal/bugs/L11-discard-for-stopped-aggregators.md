# L11: `recover` advised discarding the rounds of stopped aggregators

## Symptom

An independent test of durability, by a model, found it. Two aggregators stopped after they had reported. `recover` named one round,
and `--discard-unrecoverable` deleted five intact ones.

## Cause

A failed connection counted as a missing record, a report never expired, and the refusal named only the first round.

## Fix

`recover` first calls each aggregator with a later head, and counts one that does not answer as silent. A record is unrecoverable only
if every holder has answered without it. The refusal lists all such rounds of the log.

## Test

`test_rounds_of_aggregators_that_stop_after_their_report_are_not_discarded` and
`test_refusal_names_every_round_that_would_be_discarded`.

## Cost

One more call to each aggregator.
