# Journal

Each file records one design decision: the problem, the options with their numbers, and what failed. Its figures are those of its time.
[bugs/](bugs) has one file for each bug, by ID.

## Measurements

- [Where a period's time goes](time-table.md)
- [The runs behind the figures of 0.7.0](figures-0.7.0.md)
- [The period at full length](full-length.md)
- [Baseline](baseline.md)
- [Why shardfold stays below 80% of gloo](peer-comparison.md)
- [What broke on separate machines](separate-machines.md)
- [0.7.0 on 128 separate aggregators](fleet-0.7.0.md)
- [10,000 sites on 256 aggregators](largest-fleet.md)
- [Synthetic sites](synthetic-sites.md)
- [Figures of 0.1.0](figures-0.1.0.md)
- [Figures of release 0.2.0](figures-0.2.0.md)
- [Earlier figures of 0.3.0](figures-0.3.0.md)
- [Figures of releases 0.2.0 and 0.3.0, with their methods](figures-before-0.5.0.md)

## The sum and its schedule

- [The arithmetic and its checksums](arithmetic.md)
- [Passes and pull](passes-and-pull.md)
- [Per-site streams and one log](streams.md)
- [The scheduler and the spool](scheduler.md)
- [Rebasing](rebasing.md)
- [Dividing the log among the slowest sites](log-shares.md)
- [Summaries on a small or slow disk](summary-space.md)
- [A sender limit that a stall has inflated](sender-limit.md)
- [The start and the tail of a period](start-and-tail.md)
- [Where the optimizer's step runs](server-optimizer.md)
- [Model changes and frozen tensors](model-changes.md)
- [Where a model's configuration and tokenizer are stored](model-files.md)
- [Samples and learning-rate schedules](schedule-options.md)

## Uploads

- [The upload data path](data-path.md)
- [Fewer messages and one copy less at production's rates](batches.md)
- [The CPU cost of streamed uploads](upload-cpu.md)
- [Who hashes an upload, and what is left of a byte's cost](upload-hashing.md)
- [A byte's way through the aggregator](receiver.md)
- [The fixed costs of 1,800 sites on 128 aggregators](fixed-costs.md)
- [Threads that follow the load](upload-threads.md)
- [Stripes and round trips of a distant upload](upload-stripes.md)
- [Uploads coded against the base round](upload-references.md)
- [Which codecs](codecs.md)
- [Compression for ends without spare CPU time](float28.md)
- [Narrow updates](narrow-updates.md)
- [Narrow results](narrow-results.md)
- [The CPU time of narrow rounds](narrow-costs.md)
- [Postcard frames over TLS](transport.md)
- [An extensible wire, and an update's identity](wire-and-digests.md)
- [Allocator arenas](allocator-arenas.md)

## Downloads

- [Downloads in the order of the fold](download-order.md)
- [Results as encrypted objects](download-objects.md)
- [Downloads, uploads and copies over long paths](download-windows.md)
- [Readers share the download memory](download-memory.md)
- [A download stream stays with its holder](download-connection-reuse.md)

## Failures and timers

- [Progress leases](progress-leases.md)
- [Deadlines without blame](deadlines.md)
- [One rule for slow sites](slow-sites.md)
- [Outages of many sites](outages-of-sites.md)
- [Rounds that do not wait for absent sites](quorum.md)
- [Overload must not look like a fault](overload.md)
- [Shares for unequal aggregators](slow-aggregators.md)
- [Placement that cannot do harm](bounded-placement.md)
- [What a lost aggregator or leader costs](lost-aggregators.md)
- [Timers that survive clock steps](cluster-clock.md)

## Stored results

- [Copying a sum to its replica](copies.md)
- [Third copies](third-copies.md)
- [Disk space on demand](disk-space-on-demand.md)
- [Failure domains and disk space](failure-domains.md)
- [A failover happens whole or not at all](failover-space.md)
- [Quarantine: no read deletes a sum](quarantine.md)
- [Cold rounds](cold-rounds.md)
- [Archiving to S3](archive.md)
- [The manifest of an archive](archive-manifests.md)

## Coordinators

- [Raft holds only metadata](raft-holds-only-metadata.md)
- [Raft timeouts and leader health](raft-timeouts.md)
- [Keeping the leader cheap](leader-cost.md)
- [The restart gate](restart-gate.md)
- [Restored coordinators and duplicate nodes](restored-coordinators.md)
- [Settings as one map](settings-map.md)
- [Operators, CA rotation and the gateway](keys-and-gateway.md)
- [Roles, read access, cohorts and metrics](access-rules.md)
- [Site contacts and round measurements across leaders](observations.md)
- [The playbook](playbook.md)
- [Processes and addresses of a local cluster](local-cluster.md)

## Sites

- [Which updates a round admits](update-rules.md)
- [Refusing a diverged update by default](norm-ratio.md)
- [Refusing untrained updates](unchanged-updates.md)
- [Later saves beside a checkpoint](later-saves.md)
- [File names in checkpoint directories](checkpoint-directories.md)
- [File I/O at a site](client-file-io.md)
- [The sites' CPU time with caches](site-cpu.md)
- [Python bindings](python-bindings.md)
- [Sites with many ranks](ranks.md)
- [The site loop](site-loop.md)
- [DeepSpeed's two forms of a parameter](deepspeed-masters.md)
- [The site loop's memory](site-memory.md)
- [The Trainer as a site](trainer.md)
- [Error feedback](error-feedback.md)
- [Does an iteration train what the site loop loaded?](trained-copies.md)

## Tests

- [What the simulator runs, and what it found](simulator.md)
- [The time of CI](ci-time.md)
- [Intermittent failures of the process tests](intermittent-failures.md)
- [The fault harness](fault-harness.md)
- [Independent checks of earlier commits](independent-checks.md)
- [Weakened tests and checker exemptions](weak-tests.md)
- [Bugs that were seen once](unreproduced-bugs.md)
