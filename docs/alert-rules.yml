# Example rules for Prometheus, for one cluster that is scraped every 15 s as the job "stampede".
groups:
  - name: stampede
    rules:
      - alert: StampedePartitionsUnavailable
        expr: sum(stampede_partitions{state="unavailable"}) > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "Partitions refuse work. Start the servers that `stampede status` shows as down."
      - alert: StampedeNoCopies
        expr: sum(stampede_partitions) == 0 or absent(stampede_partitions)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No server answers or holds a copy. Run `stampede status`."
      - alert: StampedeNotReady
        expr: stampede_ready == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is not ready. Its /readyz names the cause."
      - alert: StampedeInsertsRefused
        expr: stampede_out_of_memory == 1 or stampede_out_of_disk_space == 1
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is at its memory or disk limit."
      - alert: StampedeRequestsFailing
        expr: >-
          sum(rate(stampede_failures_total{cause=~"overloaded|conflict|timeout|unavailable"}[1m]))
          > 0.01 * sum(rate(stampede_commits_total[1m]))
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Over 1% of requests are shed or time out."
      - alert: StampedeRequestsSlow
        expr: histogram_quantile(0.99, sum by (kind, le) (rate(stampede_transaction_seconds_bucket[1m]))) > 0.1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of {{ $labels.kind }} requests is {{ $value | humanizeDuration }}."
      - alert: StampedeServerDown
        expr: up{job="stampede"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      - alert: StampedePartitionsDegraded
        expr: sum(stampede_partitions{state="degraded"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} partitions have only two current copies."
      - alert: StampedeMemoryNearLimit
        expr: stampede_resident_bytes > 0.85 * stampede_memory_limit_bytes
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} will soon refuse inserts."
      - alert: StampedeDiskFailing
        expr: stampede_disk_failing == 1
        for: 0s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot write its log."
      - alert: StampedeDiskSlow
        expr: rate(stampede_disk_sync_seconds_total[5m]) / rate(stampede_disk_syncs_total[5m]) > 0.02
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A sync on {{ $labels.instance }} takes {{ $value | humanizeDuration }}."
      - alert: StampedeFeedBehind
        expr: max by (feed) (stampede_feed_excess_seconds) > 15
        for: 0s
        labels: {severity: warning}
        annotations:
          summary: "The consumer of feed {{ $labels.feed }} is behind. The feed drops changes at 60 s."
      - alert: StampedeFeedLostChanges
        expr: sum by (feed) (stampede_feed_lost_changes) > 0
        for: 0s
        labels: {severity: critical}
        annotations:
          summary: "Feed {{ $labels.feed }} has dropped {{ $value }} changes."
      - alert: StampedeFeedDroppingChanges
        expr: sum(increase(stampede_feed_dropped_changes_total[5m])) > 0
        for: 0s
        labels: {severity: critical}
        annotations:
          summary: "A feed has dropped changes in the last 5 minutes. `stampede feed list` names it."
      - alert: StampedeFeedSuspended
        expr: sum by (feed) (stampede_feed_suspended_partitions) > 0
        for: 0s
        labels: {severity: critical}
        annotations:
          summary: "Feed {{ $labels.feed }} awaits `stampede feed resume` after a restore or a lossy recovery."
      - alert: StampedeBackupOld
        expr: stampede_backup_age_seconds > 30 or absent(stampede_backup_age_seconds)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The continuous backup is down or behind. Its log names the cause."
      - alert: StampedeBackupGap
        # After a restart, the counter can have its former value again before the first scrape.
        expr: >-
          increase(stampede_backup_recopied_partitions_total[15m]) > 0
          or (stampede_backup_recopied_partitions_total > 0 and time() - stampede_backup_start_timestamp_seconds < 900)
        for: 0s
        labels: {severity: warning}
        annotations:
          summary: "The continuous backup fell behind and copied partitions again. Some times cannot be restored."
      - alert: StampedeStandbyLagging
        expr: max(stampede_standby_lag_seconds) > 10
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The standby is behind, or has no complete copy. Check `stampede standby` and its log."
      - alert: StampedeCertificateExpiring
        expr: stampede_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        for: 0s
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 14 days. Replace it and send SIGHUP."
