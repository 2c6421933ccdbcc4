# Run with `promtool test rules deploy/alerts.test.yml`. Each test lists all alerts that fire.
rule_files: [alerts.yml]
tests:
  - name: a healthy cluster
    interval: 1m
    input_series:
      - { series: 'waybill_writable{job="waybill",instance="a"}', values: 1x90 }
      - { series: 'waybill_writable{job="waybill",instance="b"}', values: 0x90 }
      - { series: 'up{job="waybill",instance="a"}', values: 1x90 }
      - { series: 'waybill_health{job="waybill",instance="a"}', values: 0x90 }
      - { series: 'waybill_corrupt{job="waybill",instance="a"}', values: 0x90 }
      - { series: 'waybill_halted{job="waybill",instance="a"}', values: 0x90 }
      - { series: 'waybill_lag_seconds{job="waybill",instance="b"}', values: 0.05x90 }
      - { series: 'waybill_node_info{job="waybill",instance="b",role="follower"}', values: 1x90 }
      - { series: 'waybill_reseeds_total{job="waybill",instance="b"}', values: 1x90 }
      - { series: 'waybill_sync_followers{job="waybill",instance="a"}', values: 1x90 }
      - { series: 'waybill_connections{job="waybill",instance="a"}', values: 300x90 }
      - { series: 'waybill_max_connections{job="waybill",instance="a"}', values: 10000x90 }
      - { series: 'waybill_disk_available_bytes{job="waybill",instance="a"}', values: 9000x90 }
      - { series: 'waybill_disk_reserve_bytes{job="waybill",instance="a"}', values: 500x90 }
      - { series: 'waybill_commit_duration_seconds_bucket{job="waybill",instance="a",le="0.01"}', values: 0+600x90 }
      - { series: 'waybill_commit_duration_seconds_bucket{job="waybill",instance="a",le="+Inf"}', values: 0+600x90 }
      - { series: 'waybill_errors_total{job="waybill",instance="a",code="CONFLICT"}', values: 0+600x90 }
      - { series: 'waybill_certificate_expiry_timestamp_seconds{job="waybill",instance="a"}', values: 9000000x90 }
      - { series: 'waybill_backup_age_seconds{job="waybill",instance="b"}', values: 10x90 }
    promql_expr_test:
      - expr: &firing count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 90m
        exp_samples: []

  - name: an asynchronous primary without its follower
    interval: 1m
    input_series:
      - { series: 'waybill_writable{job="waybill",instance="a"}', values: 1x90 }
      - { series: 'up{job="waybill",instance="b"}', values: 0x20 }
      - { series: 'waybill_health{job="waybill",instance="a"}', values: 1x20 }
      - { series: 'waybill_lag_seconds{job="waybill",instance="a"}', values: 0+60x20 }
      - { series: 'waybill_node_info{job="waybill",instance="a",role="primary"}', values: 1x20 }
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="WaybillNodeDown"}', value: 1 }
          - { labels: '{alertname="WaybillDegraded"}', value: 1 }

  - name: two primaries
    interval: 1m
    input_series:
      - { series: 'waybill_writable{job="waybill",instance="a"}', values: 1x90 }
      - { series: 'waybill_writable{job="waybill",instance="b"}', values: 1x5 }
    promql_expr_test:
      - expr: *firing
        eval_time: 1m
        exp_samples:
          - { labels: '{alertname="WaybillSeveralPrimaries"}', value: 1 }

  - name: a primary that cannot commit
    interval: 1m
    input_series:
      - { series: 'waybill_writable{job="waybill",instance="a"}', values: 0x5 }
      - { series: 'waybill_health{job="waybill",instance="a"}', values: 2x5 }
    promql_expr_test:
      - expr: *firing
        eval_time: 3m
        exp_samples:
          - { labels: '{alertname="WaybillNoWritablePrimary"}', value: 1 }
          - { labels: '{alertname="WaybillFailing"}', value: 1 }

  - name: a damaged, lagging follower
    interval: 1m
    input_series:
      - { series: 'waybill_writable{job="waybill",instance="a"}', values: 1x90 }
      - { series: 'waybill_corrupt{job="waybill",instance="b"}', values: 1x5 }
      - { series: 'waybill_halted{job="waybill",instance="b"}', values: 1x5 }
      - { series: 'waybill_reseeds_total{job="waybill",instance="b"}', values: 0 1x4 }
      - { series: 'waybill_lag_seconds{job="waybill",instance="b"}', values: Inf Inf Inf Inf }
      - { series: 'waybill_node_info{job="waybill",instance="b",role="follower"}', values: 1x5 }
    promql_expr_test:
      - expr: *firing
        eval_time: 3m
        exp_samples:
          - { labels: '{alertname="WaybillCorruption"}', value: 1 }
          - { labels: '{alertname="WaybillNodeHalted"}', value: 1 }
          - { labels: '{alertname="WaybillFollowerReseeded"}', value: 1 }
          - { labels: '{alertname="WaybillFollowerLagging"}', value: 1 }

  - name: an overloaded primary
    interval: 1m
    input_series:
      - { series: 'waybill_writable{job="waybill",instance="a"}', values: 1x90 }
      - { series: 'waybill_commit_duration_seconds_bucket{job="waybill",instance="a",le="0.05"}', values: 0+500x20 }
      - { series: 'waybill_commit_duration_seconds_bucket{job="waybill",instance="a",le="0.1"}', values: 0+600x20 }
      - { series: 'waybill_commit_duration_seconds_bucket{job="waybill",instance="a",le="+Inf"}', values: 0+600x20 }
      - { series: 'waybill_errors_total{job="waybill",instance="a",code="TRYAGAIN"}', values: 0+600x20 }
      - { series: 'waybill_errors_total{job="waybill",instance="a",code="WRONGPASS"}', values: 0+60x20 }
      - { series: 'waybill_connections{job="waybill",instance="a"}', values: 9500x20 }
      - { series: 'waybill_max_connections{job="waybill",instance="a"}', values: 10000x20 }
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="WaybillSlowCommits"}', value: 1 }
          - { labels: '{alertname="WaybillRefusingRequests"}', value: 1 }
          - { labels: '{alertname="WaybillWrongPasswords"}', value: 1 }
          - { labels: '{alertname="WaybillConnectionsNearLimit"}', value: 1 }

  - name: overdue maintenance
    interval: 1m
    input_series:
      - { series: 'waybill_writable{job="waybill",instance="a"}', values: 1x90 }
      - { series: 'waybill_disk_available_bytes{job="waybill",instance="a"}', values: 9000-50x90 }
      - { series: 'waybill_disk_reserve_bytes{job="waybill",instance="a"}', values: 500x90 }
      - { series: 'waybill_sync_followers{job="waybill",instance="a"}', values: 1 0x89 }
      - { series: 'waybill_certificate_expiry_timestamp_seconds{job="waybill",instance="a"}', values: 86400x90 }
      - { series: 'waybill_backup_age_seconds{job="waybill",instance="b"}', values: 90000+60x90 }
    promql_expr_test:
      - expr: *firing
        eval_time: 90m
        exp_samples:
          - { labels: '{alertname="WaybillDiskFilling"}', value: 1 }
          - { labels: '{alertname="WaybillLeftAsynchronous"}', value: 1 }
          - { labels: '{alertname="WaybillCertificateExpiring"}', value: 1 }
          - { labels: '{alertname="WaybillBackupOverdue"}', value: 1 }

  - name: a continuous backup that moves to another node, has a gap, and stops
    interval: 1m
    input_series:
      - { series: 'waybill_writable{job="waybill",instance="a"}', values: 1x90 }
      - { series: 'waybill_backup_age_seconds{job="waybill",instance="a"}', values: 600+60x90 }
      - { series: 'waybill_backup_interval_seconds{job="waybill",instance="a"}', values: 1x90 }
      - { series: 'waybill_backup_gap_lsn{job="waybill",instance="a"}', values: 7x90 }
      - { series: 'waybill_backup_age_seconds{job="waybill",instance="b"}', values: 5x40 65+60x49 }
      - { series: 'waybill_backup_interval_seconds{job="waybill",instance="b"}', values: 1x90 }
      - { series: 'waybill_backup_gap_lsn{job="waybill",instance="b"}', values: 0x20 9x9 0x59 }
    promql_expr_test:
      - { expr: *firing, eval_time: 15m, exp_samples: [] }
      - expr: *firing
        eval_time: 25m
        exp_samples: [{ labels: '{alertname="WaybillBackupGap"}', value: 1 }]
      - { expr: *firing, eval_time: 40m, exp_samples: [] }
      - expr: *firing
        eval_time: 47m
        exp_samples: [{ labels: '{alertname="WaybillBackupStalled"}', value: 1 }]

  - name: a continuous backup that does not return after its node restarts
    interval: 1m
    input_series:
      - { series: 'waybill_writable{job="waybill",instance="a"}', values: 1x90 }
      - { series: 'waybill_backup_age_seconds{job="waybill",instance="a"}', values: 5x10 stale }
      - { series: 'waybill_backup_interval_seconds{job="waybill",instance="a"}', values: 1x10 stale }
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples: [{ labels: '{alertname="WaybillBackupStalled"}', value: 1 }]
