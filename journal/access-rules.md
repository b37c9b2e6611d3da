# Roles, read access, readers, cohorts and metrics

A trial as a consortium's platform engineer found that every operator could obtain any site's certificate, that any site read every result, and that a round of one site
published that site's update. Nothing here was timed.

## Where the role is stored

| Option | Outcome |
|---|---|
| In the replicated state | Rejected. Coordinators accept `recover` and `InstallAuthority` from an operator that their state does not know, because a restore may have lost it. A reader added after the backup would have run `recover --skip-silent`. Aggregators would need the roles in their assignments, too |
| In the certificate | Chosen. Every node checks it without state. Release 0.6.0 cannot parse the name `reader:NAME:GENERATION`, so it refuses the peer. The price is that a change of role needs a revocation |

A request that `get_required_role` does not list needs `admin`, so a new request is safe by default.

A reader could fetch hidden rounds in 0.7.0. The leader's check alone would not withhold them: the records have every offer's digest, from which a sum's name follows. So the aggregators check too ([D38](bugs/D38-reader-fetches-hidden-round.md)).

## Read access

Only the leader checks it. A site gets neither the name nor the keys of a withheld round, also not as the `previous` result of a manifest, so aggregators and caches needed no change.

- A schedule counts as an invitation. Otherwise a dropped site could not start its download between a commit and the next opening.
- "A site that once got the keys may read again" would have come free with the record of readers, but then the setting would not affect the rounds from before it. The reader's pin lets a running download finish instead.
- `Latest` is refused, and never resolved to the site's last readable round. A site would otherwise train from a stale model without notice.

## The record of readers

The entry precedes the manifest, so a change of leader loses no reader. It costs one log entry for each site and round, as many as the offers.

| Option | Outcome |
|---|---|
| Collect readers in the leader's memory, and log them in batches | Not built: a crash loses readers who have the keys |
| Store them on the aggregators too | Not built: each first download would wait for two disks, and every head would carry the lists. `recover` marks the rounds as incomplete instead |
| Bound the bytes of a compressed bitmap | Rejected: the size depends on the library's version, and replicas must evict alike. The bounds count rounds and entries |

Evicting the lowest round would forget the reader of an old pinned round at once, so the round without recent readers goes first.

## Cohorts

The client checks `min_sites`, and only before its first offer. A refusal after an offer would tell `SiteLoop` that the round lacks the update, which could then enter a second round.

Masks use the highest cohort of the round. A bound for each prefix of the chain would keep masks before the first strict site, but two consecutive masks also tell about the sites between them. It was not built.

## Metrics

They travel beside `Offer`, which is copied into every assignment. The state keeps each site's values only until the round ends.

A cold round's record never changes, so evaluations are a bounded map in the configuration, which the aggregators store and a recovery merges by time.

A first draft escaped Prometheus labels itself. The library's source showed that version 0.26 does, and a test now has a name with a quote and a backslash.
