# N39: an aggregator that the restored log did not list exited without a report

An independent test of the restore fixes, by a model, found it, also in 0.3.0. The aggregator was added after the backup, and started after
`recover --skip-silent`. The cluster was not suspended, so its rounds were never recovered.

An aggregator reads the model before it reports its head, and the leader refused that read to an unknown name. It now answers the read for
any aggregator certificate that is not revoked. The report then suspends the cluster, or is refused if it shows no later state.

`test_aggregator_that_the_restored_log_does_not_list_suspends_it` covers it. The fix has no cost.
