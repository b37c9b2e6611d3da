# H14: bytes that never arrived counted as the progress of a copy

**Found by** an independent test of recorded histories, by a model.

**Symptom.** One aggregator's large outgoing packets were lost, and the round never ended.

**Cause.** Reports counted the bytes that a source handed to the kernel, so each retry restarted the copy's timer.

**Fix.** Reports count only received bytes. A copy that waits at a busy source makes progress while any destination of that source receives. Replicas
are planned on an excluded aggregator only if they fit nowhere else, and a copy that stalls there no longer excludes its source.

**Test.** `test_slices_move_from_an_owner_whose_large_packets_are_lost`, `plan_no_replica_on_an_excluded_aggregator` and
`report_stalled_copies_to_an_excluded_aggregator_and_exclude_no_source`. The case that showed the bug commits after 16 s.

**Other attempts.** Counting acknowledged bytes was rejected: a sender reads acknowledgements only when its window is full, which takes seconds under
`max_egress`.

**Cost.** None measured.
