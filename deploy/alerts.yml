# Example Prometheus alerts. They expect one scrape job, named waybill, per cluster.
groups:
  - name: waybill
    rules:
      - alert: WaybillNodeDown
        expr: up{job="waybill"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer. Exit status 3 means corruption."
      - alert: WaybillNoWritablePrimary
        expr: absent(waybill_writable{job="waybill"} == 1)
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: No node accepts commits.
      - alert: WaybillSeveralPrimaries
        expr: sum by (job) (waybill_writable) > 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} nodes accept commits, so their histories diverge."
      - alert: WaybillCorruption
        expr: waybill_corrupt == 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has damaged data. `waybill status` names the file."
      - alert: WaybillNodeHalted
        expr: waybill_halted == 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has halted. `waybill status` gives the reason."
      - alert: WaybillFollowerLagging
        expr: waybill_lag_seconds > 1 and on (job, instance) waybill_node_info{role="follower"}
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} lags by {{ $value }} s."
      - alert: WaybillFollowerReseeded
        expr: increase(waybill_reseeds_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} had to re-seed. Consider a longer --log-retention-time upstream."
      - alert: WaybillSlowCommits
        expr: histogram_quantile(0.99, rate(waybill_commit_duration_seconds_bucket[5m])) > 0.05
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Commit p99 on {{ $labels.instance }} is {{ $value }} s."
      - alert: WaybillRefusingRequests
        expr: rate(waybill_errors_total{code=~"TRYAGAIN|UNKNOWN"}[5m]) > 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} sends {{ $value }} {{ $labels.code }} replies per second."
      - alert: WaybillWrongPasswords
        expr: rate(waybill_errors_total{code="WRONGPASS"}[5m]) > 0.1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "A client of {{ $labels.instance }} keeps sending a wrong password."
      - alert: WaybillDiskFilling
        expr: predict_linear(waybill_disk_available_bytes[1h], 6 * 3600) < waybill_disk_reserve_bytes
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} will refuse writes within 6 hours."
      - alert: WaybillConnectionsNearLimit
        expr: waybill_connections > 0.9 * waybill_max_connections
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is near --max-connections."
      - alert: WaybillFailing
        expr: waybill_health == 2
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot do its job. `waybill status` gives the reasons."
      - alert: WaybillDegraded
        expr: waybill_health == 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is degraded. `waybill status` gives the reasons."
      - alert: WaybillLeftAsynchronous
        expr: max by (job) (waybill_sync_followers) == 0 and max by (job) (max_over_time(waybill_sync_followers[14d])) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: The cluster has no synchronous followers any more. Raise `waybill member sync-followers` again.
      - alert: WaybillCertificateExpiring
        expr: waybill_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The certificate of {{ $labels.instance }}, or its authority, expires within 14 days. Replace it."
      # A node keeps the last report that it got, so only the newest one of a cluster counts.
      - record: waybill:newest_backup_age_seconds
        expr: bottomk by (job) (1, waybill_backup_age_seconds)
      - alert: WaybillBackupGap
        expr: waybill_backup_gap_lsn > 0 and waybill:newest_backup_age_seconds
        labels: { severity: critical }
        annotations:
          summary: The backup lacks a part of the log. `waybill restore --list` shows what can be restored.
      # A node forgets the report when it restarts, so the next two rules also look into the history.
      - alert: WaybillBackupStalled
        expr: >-
          min by (job) (waybill:newest_backup_age_seconds - waybill_backup_interval_seconds) > 120
          or (min by (job) (last_over_time(waybill_backup_interval_seconds[25h])) unless on (job) waybill_backup_age_seconds)
        for: 3m
        labels: { severity: critical }
        annotations:
          summary: The continuous backup has stopped archiving commits.
      - alert: WaybillBackupOverdue
        expr: absent(min_over_time(waybill_backup_age_seconds{job="waybill"}[25h]) < 3600)
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: No backup has succeeded for a day.
