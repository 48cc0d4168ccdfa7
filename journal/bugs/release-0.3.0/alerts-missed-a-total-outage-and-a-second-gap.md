# No critical alert fired when all servers were down, and none for a second gap of the backup

**Found by** a model tester of the operator's tools, with Prometheus and the example rules.

**Cause.** The sum of no series is empty, not 0. And a restarted backup can count its recopied partitions up to the former value before the first scrape, so `increase` sees nothing.

**Fix.** `StampedeNoCopies` also fires if the metric is absent. The backup exports `stampede_backup_start_timestamp_seconds`, and `StampedeBackupGap` also fires for any count within 15 minutes of a start. It costs one gauge.

**Test.** `test_alert_fires_after_a_stop_or_a_restart`, which needs `promtool`.
