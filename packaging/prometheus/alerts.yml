# Prometheus alert rules. They expect a scrape job for each cluster, whose name starts with "cutline".
groups:
  - name: cutline
    rules:
      - alert: CutlineRestorableTimeLags
        expr: min without (instance) (cutline_restorable_lag_seconds) > 120
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Recent writes cannot be restored: {{ $labels.group }} is {{ $value | humanizeDuration }} behind."
          action: "Run 'cutline status'."

      - alert: CutlineOplogHeadroomLow
        expr: max without (instance) (cutline_oplog_headroom_seconds) < 1800
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "If its log is not stored, {{ $labels.group }} gets a gap in {{ $value | humanizeDuration }}."
          action: "Mend what 'cutline status' shows, or enlarge the oplog as 'cutline doctor' says."

      - alert: CutlineStoreDown
        # An agent that started in the outage knows no lag.
        expr: max without (instance) (cutline_store_up) == 0
        for: 4m
        labels: {severity: critical}
        annotations:
          summary: "No agent of {{ $labels.group }} can read the store, so recent writes cannot be restored."
          action: "Mend the store before the oplogs wrap."

      - alert: CutlineStandsBack
        expr: max without (instance, group) (cutline_stands_back) == 1
        labels: {severity: critical}
        annotations:
          summary: "Nothing is backed up, as the cluster cannot show that its store is its own."
          action: "'cutline status' says why. Run 'cutline init --take-over', or give a copy its own store."

      - alert: CutlineGroupWithoutLog
        expr: min without (instance, group) (cutline_groups_without_log) > 0
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "Recent writes cannot be restored: no agent stores the log of {{ $value }} of the groups."
          action: "'cutline status' names them. A new shard needs its login and its agents."

      - alert: CutlineConfigGroupSilent
        expr: >
          max without (instance) (up{job=~"cutline.*"})
          unless max without (instance, group) (cutline_groups_without_log)
        for: 4m
        labels: {severity: critical}
        annotations:
          summary: "No agent of the config group reports, so recent writes may not be restorable."
          action: "Start those agents, or scrape them. Their /health gives any other reason."

      - alert: CutlineBackupOverdue
        expr: min without (instance, group) (cutline_backup_overdue_seconds) > 3 * 3600
        labels: {severity: critical}
        annotations:
          summary: "No backup has finished, though one fell due {{ $value | humanizeDuration }} ago."
          action: "Run 'cutline status' and 'cutline events'."

      - alert: CutlineNoGoodBackup
        expr: max without (instance, group) (cutline_last_backup_timestamp_seconds) == 0
        for: 6h
        labels: {severity: critical}
        annotations:
          summary: "The store holds no finished backup."
          action: "Run 'cutline backup'."

      - alert: CutlineLastBackupFailed
        expr: max without (instance, group) (cutline_last_backup_failed) == 1
        labels: {severity: warning}
        annotations:
          summary: "The last backup failed."
          action: "'cutline list' gives the reason."

      - alert: CutlineHistoryBad
        expr: max without (instance) (cutline_history_bad) == 1
        labels: {severity: critical}
        annotations:
          summary: "What is stored of {{ $labels.group }} is damaged or wrong, and it has no new image yet."
          action: "'cutline status' says what was found. The agents start the backup themselves."

      - alert: CutlineSelfCheckFailed
        # A small group has its new image before the next scrape.
        expr: time() - max without (instance) (cutline_last_check_failure_timestamp_seconds > 0) < 24 * 3600
        labels: {severity: warning}
        annotations:
          summary: "The history of {{ $labels.group }} was found damaged or wrong in the last day."
          action: "'cutline events' says what was found, and 'cutline list' which times are withdrawn."

      - alert: CutlineRestoredDocumentsDiffer
        expr: max without (instance) (cutline_builds_differing) > 0
        labels: {severity: critical}
        annotations:
          summary: "Documents that a restore by files or a rebuild wrote differ from the backup's."
          action: "'cutline status' names the collections. Follow 'Restored documents differ' in docs/runbooks.md."

      - alert: CutlineRestoredDocumentsUnchecked
        expr: max without (instance) (cutline_builds_unchecked) > 0
        labels: {severity: warning}
        annotations:
          summary: "Documents that a restore by files or a rebuild wrote could not be checked."
          action: "'cutline status' says why. Follow 'Restored documents differ' in docs/runbooks.md."

      - alert: CutlineShardEmptied
        expr: max without (instance) (cutline_shard_emptied) == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.group }} came back empty or as another replica set, and is backed up as it is now."
          action: "'cutline status' gives its last good time, and its size before and since."

      - alert: CutlineBackupLost
        expr: max without (instance) (cutline_backups_lost) > 0
        labels: {severity: critical}
        annotations:
          summary: "A backup has gone before its time, or one that is kept has failed a check."
          action: "'cutline status' names it, and says how to accept the loss."

      - alert: CutlineSelfCheckOverdue
        expr: max without (instance) (cutline_check_overdue) == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.group }} is no longer being checked."
          action: "Unless a restore is running, read the log of the agent that holds its compaction."

      - alert: CutlineGarbageNotDeleted
        expr: max without (instance) (cutline_sweep_overdue) == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "Old objects of {{ $labels.group }} are not being deleted."
          action: "Unless a restore is running, see 'cutline events', and check that the credentials allow deletes."

      - alert: CutlineRestoreUnfinished
        expr: max without (instance, group) (cutline_dirty) == 1
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "A restore has changed live data and has not finished. Writes are blocked."
          action: "Run 'cutline status'. If no restore is running, run it again."

      - alert: CutlineFrequentTakeovers
        # A new operation's token starts again at 1, which delta does not count as a takeover.
        expr: >
          max without (instance) (delta(cutline_log_token[30m])) > 4
          or max without (instance) (delta(cutline_operation_token[30m])) > 4
        labels: {severity: warning}
        annotations:
          summary: "Work on {{ $labels.group }} keeps changing hands."
          action: "'cutline events' says why each holder stopped."

      - alert: CutlineJobKeepsFailing
        expr: max without (instance) (cutline_failed_attempts) > 2
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Attempt after attempt at a job of {{ $labels.group }} fails."
          action: "'cutline status' gives the cause."

      - alert: CutlineStandbyLags
        expr: min without (instance) (cutline_standby_lag_seconds) > 60
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The standby is {{ $value | humanizeDuration }} behind."
          action: "'cutline status' on the standby says why."

      - alert: CutlineStandbyNotReady
        expr: max without (instance) (cutline_standby_ready) == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The standby could not take over quickly."
          action: "'cutline status' on the standby says why."

      - alert: CutlineNoStore
        expr: max without (instance) (cutline_store_configured) == 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "The cluster of {{ $labels.group }} has no store, so nothing is backed up."
          action: "Run 'cutline init'."

      - alert: CutlineClocksDisagree
        expr: max without (instance) (cutline_clock_ahead_seconds) > 0
        labels: {severity: warning}
        annotations:
          summary: "Cluster time is ahead of the clock of {{ $labels.group }}, so these times of day cannot be restored."
          action: "Check every server's clock. Backups and cluster times can still be restored."

      - alert: CutlineNoLog
        expr: >
          max without (instance) (cutline_log_held) == 0
          or max without (instance) (cutline_log_restorable) == 0
          unless max without (instance) (cutline_operation_token)
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "New writes to {{ $labels.group }} are not being made restorable."
          action: "Run 'cutline status'."

      - alert: CutlineAgentTaskFails
        expr: cutline_agent_warnings > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The agent at {{ $labels.instance }} keeps failing at a periodic task."
          action: "'cutline status' names it."

      - alert: CutlineRecoveryTooSlow
        expr: max by (job) (cutline_recovery_estimate_seconds) > max by (job) (cutline_recovery_objective_seconds)
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "Restoring the whole cluster would take {{ $value | humanizeDuration }}, which misses its objective."
          action: "'cutline status' says what bounds it."

      - alert: CutlineDrillFailed
        expr: max by (job, shard) (cutline_drill_failed) == 1
        labels: {severity: critical}
        annotations:
          summary: "The last drill of {{ $labels.shard }} failed."
          action: "Read that drill's output. 'cutline status' says who ran it, and how to repeat it."

      # For one drill a day, which takes the shards in turn. A shard that has never been proved is first in line.
      - alert: CutlineShardNotProved
        expr: >
          time() - (max by (job, shard) (cutline_drill_proved_timestamp_seconds) > 0)
          > on (job) group_left
          86400 * (2 + count by (job) (max by (job, shard) (cutline_drill_proved_timestamp_seconds)))
        labels: {severity: warning}
        annotations:
          summary: "No drill has proved {{ $labels.shard }} for {{ $value | humanizeDuration }}."
          action: "Check the job that runs 'cutline drill'."

      - alert: CutlineStoreUnreachable
        expr: cutline_store_up == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot read the store."
          action: "Check the store, and that agent's AWS credentials and key file."

      - alert: CutlineAgentDown
        expr: up{job=~"cutline.*"} == 0 or cutline_agent_healthy == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The agent at {{ $labels.instance }} can take no work."
          action: "Its /health gives the reason; if that does not answer, start the agent."
