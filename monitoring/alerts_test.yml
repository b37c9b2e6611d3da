# promtool test rules monitoring/alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: commits stop under a schedule of 20 minutes
    interval: 1m
    input_series:
      - {series: 'shardfold_cluster_schedule_interval_seconds{instance="a"}', values: 1200x100}
      - {series: 'shardfold_cluster_round_duration_seconds{instance="a"}', values: 700x100}
      - {series: 'shardfold_cluster_seconds_since_commit{instance="a"}', values: 0+60x19 0+60x80}
    promql_expr_test:
      - {expr: &firing 'count by (alertname) (ALERTS{alertstate="firing", alertname!="ShardfoldNoLeader"})', eval_time: 69m}
      - {expr: *firing, eval_time: 72m, exp_samples: [{labels: '{alertname="ShardfoldTrainingStopped"}', value: 1}]}

  - name: rounds that outlast the interval are no stop, and neither is a cleared schedule
    interval: 1m
    input_series:
      - {series: shardfold_cluster_schedule_interval_seconds, values: 1x60 stale}
      - {series: shardfold_cluster_round_duration_seconds, values: 3600x300}
      - {series: shardfold_cluster_seconds_since_commit, values: 0+60x300}
    promql_expr_test:
      - {expr: *firing, eval_time: 59m}
      - {expr: *firing, eval_time: 299m}

  - name: the schedule never commits
    interval: 1m
    input_series:
      - {series: shardfold_cluster_schedule_interval_seconds, values: 1200x400}
      - {series: shardfold_cluster_committed_round, values: 0+0x400}
    promql_expr_test:
      - {expr: *firing, eval_time: 5h}
      - {expr: *firing, eval_time: 361m, exp_samples: [{labels: '{alertname="ShardfoldTrainingStopped"}', value: 1}]}

  - name: rounds abort until one commits
    interval: 1m
    input_series:
      - {series: shardfold_cluster_consecutive_aborted_rounds, values: 0+1x6 0}
    promql_expr_test:
      - {expr: *firing, eval_time: 2m}
      - {expr: *firing, eval_time: 7m}
    alert_rule_test:
      - alertname: ShardfoldRoundsAborting
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: The last 3 rounds were aborted.
              description: "`shardfold round show` gives each round's reason."

  - name: the disks fill, across a change of leader
    interval: 1m
    input_series:
      - {series: 'shardfold_cluster_rounds_until_disk_full{instance="a"}', values: 110-1x15 stale}
      - {series: 'shardfold_cluster_rounds_until_disk_full{instance="b"}', values: _x16 94-1x94 0+0x10}
      - {series: 'shardfold_cluster_can_open_round{instance="b"}', values: 1x109 0+0x10}
    promql_expr_test:
      - {expr: *firing, eval_time: 20m}
      - {expr: *firing, eval_time: 22m, exp_samples: [{labels: '{alertname="ShardfoldDisksFilling"}', value: 1}]}
      - expr: *firing
        eval_time: 113m
        exp_samples:
          - {labels: '{alertname="ShardfoldDisksFilling"}', value: 1}
          - {labels: '{alertname="ShardfoldCannotOpenRound"}', value: 1}

  - name: the first round hangs
    interval: 1m
    input_series:
      - {series: shardfold_round_number, values: 1x30}
      - {series: shardfold_round_opened_timestamp_seconds, values: 60x30}
    promql_expr_test:
      - {expr: *firing, eval_time: 25m}
      - {expr: *firing, eval_time: 27m, exp_samples: [{labels: '{alertname="ShardfoldRoundSlow"}', value: 1}]}

  - name: half of the sites stay away, after a published model that counts as one site
    interval: 1m
    input_series:
      - {series: shardfold_cluster_committed_sites, values: 1800x19 1x19 1790x19 900x80}
    promql_expr_test:
      - {expr: *firing, eval_time: 39m}
      - {expr: *firing, eval_time: 125m, exp_samples: [{labels: '{alertname="ShardfoldFewerSites"}', value: 1}]}

  - name: one round has an outlier
    interval: 1m
    input_series:
      - {series: shardfold_cluster_outlier_sites, values: 0 0 1 1 0}
    promql_expr_test:
      - {expr: *firing, eval_time: 1m}
      - {expr: *firing, eval_time: 2m, exp_samples: [{labels: '{alertname="ShardfoldOutlierUpdate"}', value: 1}]}
      - {expr: *firing, eval_time: 4m}

  - name: a restart is no alert, but a node that stays down is
    interval: 1m
    input_series:
      - {series: shardfold_cluster_healthy, values: 1 0 0 1 0+0x9}
    promql_expr_test:
      - {expr: *firing, eval_time: 7m}
      - {expr: *firing, eval_time: 10m, exp_samples: [{labels: '{alertname="ShardfoldDegraded"}', value: 1}]}

  - name: the leader is lost, and then every coordinator
    interval: 1m
    input_series:
      - {series: 'shardfold_coordinator_is_leader{instance="a"}', values: 1x4 stale}
      - {series: 'shardfold_coordinator_is_leader{instance="b"}', values: 0+0x9 stale}
    promql_expr_test:
      - {expr: &leaderless 'count(ALERTS{alertstate="firing", alertname="ShardfoldNoLeader"})', eval_time: 4m}
      - {expr: *leaderless, eval_time: 7m, exp_samples: [{labels: "{}", value: 1}]}
      - {expr: *leaderless, eval_time: 12m, exp_samples: [{labels: "{}", value: 1}]}

  - name: an archive falls behind, and catches up
    interval: 1m
    input_series:
      - {series: shardfold_cluster_archive_lag_seconds, values: 0+60x70 0x10}
    promql_expr_test:
      - {expr: *firing, eval_time: 60m}
      - {expr: *firing, eval_time: 68m, exp_samples: [{labels: '{alertname="ShardfoldArchiveBehind"}', value: 1}]}
      - {expr: *firing, eval_time: 75m}

  - name: a coordinator's disk is slow
    interval: 1m
    input_series:
      - {series: 'shardfold_coordinator_log_commit_seconds_bucket{le="0.0256"}', values: 0+10x20 200x20}
      - {series: 'shardfold_coordinator_log_commit_seconds_bucket{le="0.4096"}', values: 0+10x41}
      - {series: 'shardfold_coordinator_log_commit_seconds_bucket{le="+Inf"}', values: 0+10x41}
    promql_expr_test:
      - {expr: *firing, eval_time: 20m}
      - {expr: *firing, eval_time: 40m, exp_samples: [{labels: '{alertname="ShardfoldCoordinatorDiskSlow"}', value: 1}]}

  - name: a certificate enters its last 90 days, and is renewed later
    interval: 1m
    input_series:
      - {series: shardfold_cluster_certificate_expiry_timestamp_seconds, values: 7776600x30 63072000x10}
    promql_expr_test:
      - {expr: *firing, eval_time: 15m}
      - {expr: *firing, eval_time: 25m, exp_samples: [{labels: '{alertname="ShardfoldCertificateExpiring"}', value: 1}]}
      - {expr: *firing, eval_time: 35m}
