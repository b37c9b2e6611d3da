# Samples and learning-rate schedules

Both are options of a round, and neither has a log entry of its own. `OpenScheduled` derives them when it is applied.

## What a step is

| Option | Outcome |
|---|---|
| The round's number | Rejected. Aborts use numbers, and `recover --skip-silent` jumps to the Unix time |
| A counter beside the schedule | Rejected. It needs a rule for each of a restore, a merge of diverged logs and a rollback, and `schedule clear` would restart the warm-up |
| A count in each round, taken from its base | Chosen. It follows the optimizer's state everywhere, archives included |

The leader could have put the rate into the entry, but a `SetSchedule` between its proposal and its application would then open a round with the old rate.
So each replica computes it, with a Taylor series in place of the platform's `cos`, whose last bit is not specified.

## The sample

The invited sites are those with the lowest BLAKE3 hashes of the seed, the round's number and the ID. That needs no generator's state, and a revocation replaces only the revoked site.
With `--read-access contributors`, an unsampled schedule lets its sites read the next base early. A sampled one would thereby give every result to every site, so only the open round's invitation counts.
