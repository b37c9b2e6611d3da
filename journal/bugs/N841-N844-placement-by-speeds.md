# N841 to N844: placement by speeds skews identical aggregators

**Found by** a model, in consecutive rounds of 1,800 sites on 128 separate aggregators, and then reproduced on one machine.

| Bug | Symptom | Cause |
|---|---|---|
| N841 | An aggregator returned with 1 of 30 offers in, and identical ones then owned 1 to 52 slices of an even 32 | An unused aggregator skipped every guard, and the plan moved slices between all owners by one site's TCP shares |
| N842 | The owner that finished last had 330 slices in the next round | Its rate while it had the uplinks to itself was divided by the others' earlier rates. Nothing bounded the ratio, a new leader inferred it from the shares, and only a slow owner was relieved |
| N843 | A publish over a limited uplink left shares of 0 to 59, speeds of 0, and excluded aggregators | One sender's TCP shares counted as speeds. An interval counted by the previous report's flag, which left out the bursts. One site's stalled connection excluded an aggregator after 3 s |
| N844 | A returned aggregator got no slice while the others lacked CPU time | Returning slices needed a median rate, and none was measured then |

**Fix.** The rule is replaced, as [bounded placement](../bounded-placement.md) describes. One or two sites exclude no aggregator while they still send to others.

**Cost.** A new leader forgets the speeds, so its first round on unequal machines is like a cluster's first. A publish to an aggregator behind a firewall
ends the other uploads before those slices move.

**Tests.** `crates/simulator/tests/fleet.rs`, of which two fail on the old rule; `tests/test_periods.py`; and the tests of uneven shares, speeds and warnings in `leader/tests/placement.rs`.
