# K19: revocations that `--skip-silent` skips do not hold

A review of the documented limits, by a model, found it. A site that only the skipped aggregators know as revoked is served until they return.

## Why no fix is possible

Take two histories that differ only in whether a site was revoked while the reporting aggregators were down. After the restore, every
running machine has the same disk in both, and the site has the same certificate. A rule that refuses the site in one refuses it in the other,
so it would have to refuse every certificate, the operator's included. That is the suspension which `--skip-silent` exists to end.

## What has changed

- While two failure domains are up, both store a revocation before it is confirmed, unless one takes over 500 ms (K5). Skipping one then loses none.
- A restored cluster no longer skips an aggregator by itself (L3), and each skip is recorded as a gap (N5).
- `status` names the skipped aggregators, and docs/backup.md says to repeat the revocations.
