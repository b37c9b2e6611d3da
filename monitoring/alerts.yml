# Prometheus alert rules. Only the leader exports shardfold_cluster_* and shardfold_round_*, so those rules drop the
# instance label, and a change of leader does not restart them.
groups:
  - name: shardfold-training
    rules:
      - alert: ShardfoldTrainingStopped
        # A cluster that has never committed has no age of its last commit, and counts as stopped after 6 hours.
        expr: |
          max without (instance) (
            shardfold_cluster_seconds_since_commit > 600 + 2 * (
              shardfold_cluster_round_duration_seconds > shardfold_cluster_schedule_interval_seconds
              or shardfold_cluster_schedule_interval_seconds
            )
          )
          or (
            max without (instance) (shardfold_cluster_committed_round == 0 and shardfold_cluster_schedule_interval_seconds)
            and max without (instance) (shardfold_cluster_schedule_interval_seconds offset 6h)
          )
        labels: {severity: critical}
        annotations:
          summary: The schedule has committed no round for more than two periods.
          description: Run `shardfold status`, and `shardfold round explain` for the last round.
      - alert: ShardfoldRoundsAborting
        expr: max without (instance) (shardfold_cluster_consecutive_aborted_rounds) >= 3
        labels: {severity: critical}
        annotations:
          summary: The last {{ $value }} rounds were aborted.
          description: "`shardfold round show` gives each round's reason."
      - alert: ShardfoldCannotOpenRound
        expr: min without (instance) (shardfold_cluster_can_open_round) == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: No round can open.
          description: "`shardfold status` gives the cause, such as full disks, and the remedy."
      - alert: ShardfoldRoundSlow
        expr: |
          max without (instance) (
            time() - shardfold_round_opened_timestamp_seconds > 1500 + 2 * (
              shardfold_cluster_round_duration_seconds or 0 * shardfold_round_number
            )
          )
        labels: {severity: warning}
        annotations:
          summary: The live round takes much longer than the last committed one.
          description: "`shardfold status` says what it is waiting for."
      - alert: ShardfoldOutlierUpdate
        expr: max without (instance) (shardfold_cluster_outlier_sites) > 0
        labels: {severity: warning}
        annotations:
          summary: An update's norm or largest magnitude is far from the median of its round.
          description: "`shardfold status` names the site and the round, and `model rollback` undoes a commit."
      - alert: ShardfoldFewerSites
        expr: |
          max without (instance) (max_over_time(shardfold_cluster_committed_sites[1h]))
            < 0.8 * max without (instance) (max_over_time(shardfold_cluster_committed_sites[1d]))
        labels: {severity: warning}
        annotations:
          summary: For an hour, rounds have had under 80% of the day's highest number of sites.
          description: The status page lists who was left out, and why.
      - alert: ShardfoldDisksFilling
        expr: min without (instance) (shardfold_cluster_rounds_until_disk_full) < 100
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The disks have space for {{ $value }} more rounds.
          description: Run `shardfold settings set --keep-rounds N`, or add aggregators.

  - name: shardfold-cluster
    rules:
      - alert: ShardfoldNoLeader
        expr: max without (instance) (shardfold_coordinator_is_leader) == 0 or absent(shardfold_coordinator_is_leader)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: The cluster has no leader, or no coordinator can be scraped.
          description: Start a majority of the coordinators.
      - alert: ShardfoldDegraded
        expr: min without (instance) (shardfold_cluster_healthy) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: One more failure may stop the cluster or lose a round.
          description: Each warning of `shardfold status` names its remedy.
      - alert: ShardfoldArchiveBehind
        expr: max without (instance) (shardfold_cluster_archive_lag_seconds) > 3600
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A round that committed {{ $value | humanizeDuration }} ago is not archived, and retention waits for it.
          description: Check the output of `shardfold archive URL --follow`, or end it with `shardfold archive URL --stop`.
      - alert: ShardfoldCertificateExpiring
        expr: min without (instance) (shardfold_cluster_certificate_expiry_timestamp_seconds) - time() < 90 * 86400
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A certificate has expired, or will within 90 days.
          description: "`shardfold status` names its owner, who needs `shardfold renew`."
      - alert: ShardfoldCoordinatorDiskSlow
        expr: histogram_quantile(0.9, rate(shardfold_coordinator_log_commit_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Log writes on {{ $labels.instance }} take over 0.1 s.
          description: Move the coordinator's data directory to a faster disk.
