# Rounds that do not wait for absent sites

**Problem.** A round closed early only when every invited site had offered or declined. With 1,800 sites one is always absent, so every round lasted until its cutoff.

## Choices

The rejected options were rejected by reasoning, and none was built.

| Question | Chosen | Rejected |
|---|---|---|
| Who times the grace | The state machine: the Nth offer moves `cutoff_at_ms`. The existing rules for elections, outages, clock steps and `waited_ms` then apply, and no entry is new | A timer in the leader, which each election would restart, and which no view could show |
| A drop during the grace | The cutoff stays, unless the round falls below `min_sites` | Cancelling below N: with N near the fleet's size, one dropout would cost the whole ordinary cutoff. Never cancelling: a round would abort that absent sites can still complete |
| Declines | Do not count | Counting them would let a round close with no offer |
| An outage before the quorum | Keeps the round open only for the 3 to 20 s of reconnection | The ordinary rule adds the whole outage to the closing time. That has already delayed the Nth offer, so an outage of 10 minutes would count twice |
| The deadline | Stays | Moving it with the cutoff would shorten the allowance of a site after its offer |
| N above the invited sites | Refused in the request, but not at a scheduled opening | A revocation would stop the schedule |
| Back to back | `--every` defaults to 1 s with a quorum | An interval of 0. A restore skips one round number for each interval, so it needs a bound on the rate of openings |
| A leader of 0.6.0, which skips unknown fields | The client first sends `CheckFeatureVersion`, which that leader refuses | Checking the reply: the round would be open by then, and `SetSchedule` returns nothing |

## Measurement

A schedule with `--every 1s --cutoff 10s` invited 8 sites with updates of 400 kB. One was absent, and the others started `submit` 0.15 s apart after each opening. Each figure is the mean time
between the commits of three rounds, in three alternating runs, on loopback with a build of the test profile on a busy machine. Every result equalled the reference over the 7 sites.

| Options | Period |
|---|---|
| None | 10.10 to 10.15 s |
| `--quorum 6 --grace 2s` | 2.99 to 3.05 s |
| `--quorum 7 --grace 0s` | 1.16 to 1.18 s |

Each round opened 13 to 137 ms after the previous commit. The gain is the rest of the cutoff, so it depends on that choice. No large fleet was measured.

By hand, a new client got `upgrade_required` from a cluster of 0.6.0, and from one whose aggregators alone were still of 0.6.0. After the upgrade, sites of 0.6.0 committed a round with a quorum, and the late one printed the cause.

## Open

- A site that is always slower than the Nth by more than the grace is in no round, and no warning says so.
- The quorum is a count. A fraction would follow a fleet that grows or shrinks.
