# N23: `authority.toml` could not end a suspension

## Symptom

An independent test of operator tools, by a model, found it. The only valid operator profile was lost with the coordinators.

## Cause

A suspended cluster admits no `operator add`, and `recover` needed a valid profile.

## Fix

`recover --authority FILE` authenticates as `operator add --authority` does.

## Test

`test_authority_recovers_without_a_valid_operator_profile`.

## Cost

None.
