# promtool test rules packaging/prometheus/alerts-test.yml
rule_files: [alerts.yml]
tests:
  - name: a healthy cluster, with one restart and a new backup, raises nothing
    interval: 1m
    input_series:
      - {series: 'cutline_restorable_lag_seconds{instance="a",group="s0"}', values: 11x40}
      - {series: 'cutline_oplog_headroom_seconds{instance="a",group="s0"}', values: 7200x40}
      - {series: 'cutline_backup_overdue_seconds{instance="a",group="s0"}', values: 0x40}
      - {series: 'cutline_log_token{instance="a",group="s0"}', values: 3x20 4x20}
      - {series: 'cutline_last_check_failure_timestamp_seconds{instance="a",group="s0"}', values: 0x40}
      - {series: 'cutline_operation_token{instance="a",group="s0"}', values: 3x20 1x20}
      - {series: 'cutline_log_held{instance="a",group="s0"}', values: 1x20 0x1 1x20}
      - {series: 'cutline_clock_ahead_seconds{instance="a",group="s0"}', values: 0x40}
      - {series: 'up{instance="a",job="cutline"}', values: 1x40}
      - {series: 'cutline_groups_without_log{instance="a",job="cutline",group="config"}', values: 0x33 1 0x6}
      # Its first image takes hours.
      - {series: 'cutline_log_restorable{instance="a",group="s0"}', values: 0x40}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 35m, exp_samples: []}

  - name: each trouble raises one alert, however many agents report it
    interval: 1m
    input_series:
      - {series: 'cutline_restorable_lag_seconds{instance="a",group="s0"}', values: 0+60x400}
      - {series: 'cutline_restorable_lag_seconds{instance="b",group="s0"}', values: 0+60x400}
      - {series: 'cutline_oplog_headroom_seconds{instance="a",group="s0"}', values: 600x400}
      - {series: 'cutline_backup_overdue_seconds{instance="a",group="s0"}', values: 0+60x400}
      - {series: 'cutline_backup_overdue_seconds{instance="c",group="s1"}', values: 0+60x400}
      - {series: 'cutline_last_backup_timestamp_seconds{instance="a",group="s0"}', values: 0x400}
      - {series: 'cutline_last_backup_failed{instance="a",group="s0"}', values: 1x400}
      - {series: 'cutline_builds_differing{instance="a",group="s0"}', values: 1x400}
      - {series: 'cutline_builds_unchecked{instance="a",group="s0"}', values: 1x400}
      - {series: 'cutline_shard_emptied{instance="a",group="s0"}', values: 1x400}
      - {series: 'cutline_history_bad{instance="a",group="s0"}', values: 1x400}
      - {series: 'cutline_last_check_failure_timestamp_seconds{instance="a",group="s0"}', values: 60x400}
      - {series: 'cutline_check_overdue{instance="a",group="s0"}', values: 1x400}
      - {series: 'cutline_sweep_overdue{instance="a",group="s0"}', values: 1x400}
      - {series: 'cutline_dirty{instance="a",group="s0"}', values: 1x400}
      - {series: 'cutline_log_token{instance="a",group="s0"}', values: 1+1x400}
      - {series: 'cutline_failed_attempts{instance="a",group="s0"}', values: 3x400}
      - {series: 'cutline_store_configured{instance="e",group="s2"}', values: 0x400}
      - {series: 'cutline_log_held{instance="a",group="s0"}', values: 1x400}
      - {series: 'cutline_log_restorable{instance="a",group="s0"}', values: 0x400}
      - {series: 'cutline_agent_warnings{instance="a",group="s0"}', values: 1x400}
      - {series: 'cutline_store_up{instance="a",group="s0"}', values: 0x400}
      - {series: 'cutline_groups_without_log{instance="f",job="cutline-2",group="config"}', values: 1x400}
      - {series: 'cutline_groups_without_log{instance="g",job="cutline-2",group="config"}', values: 1x400}
      - {series: 'cutline_recovery_estimate_seconds{instance="f",job="cutline-2",group="config",bound="x"}', values: 1000x400}
      - {series: 'cutline_recovery_objective_seconds{instance="f",job="cutline-2",group="config"}', values: 900x400}
      - {series: 'cutline_backups_lost{instance="f",job="cutline-2",group="config"}', values: 1x400}
      - {series: 'cutline_stands_back{instance="f",job="cutline-2",group="config"}', values: 1x400}
      - {series: 'cutline_standby_lag_seconds{instance="g",job="cutline-2",group="config"}', values: 90x400}
      - {series: 'cutline_standby_ready{instance="g",job="cutline-2",group="config"}', values: 0x400}
      - {series: 'cutline_clock_ahead_seconds{instance="a",group="s0"}', values: 150x400}
      - {series: 'cutline_clock_ahead_seconds{instance="b",group="s0"}', values: 150x400}
      - {series: 'up{instance="d",job="cutline"}', values: 0x400}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 390m
        exp_samples:
          - {labels: '{alertname="CutlineRestorableTimeLags"}', value: 1}
          - {labels: '{alertname="CutlineOplogHeadroomLow"}', value: 1}
          - {labels: '{alertname="CutlineStoreDown"}', value: 1}
          - {labels: '{alertname="CutlineStandsBack"}', value: 1}
          - {labels: '{alertname="CutlineGroupWithoutLog"}', value: 1}
          - {labels: '{alertname="CutlineConfigGroupSilent"}', value: 1}
          - {labels: '{alertname="CutlineBackupOverdue"}', value: 1}
          - {labels: '{alertname="CutlineNoGoodBackup"}', value: 1}
          - {labels: '{alertname="CutlineLastBackupFailed"}', value: 1}
          - {labels: '{alertname="CutlineHistoryBad"}', value: 1}
          - {labels: '{alertname="CutlineSelfCheckFailed"}', value: 1}
          - {labels: '{alertname="CutlineRestoredDocumentsDiffer"}', value: 1}
          - {labels: '{alertname="CutlineRestoredDocumentsUnchecked"}', value: 1}
          - {labels: '{alertname="CutlineShardEmptied"}', value: 1}
          - {labels: '{alertname="CutlineBackupLost"}', value: 1}
          - {labels: '{alertname="CutlineSelfCheckOverdue"}', value: 1}
          - {labels: '{alertname="CutlineGarbageNotDeleted"}', value: 1}
          - {labels: '{alertname="CutlineRestoreUnfinished"}', value: 1}
          - {labels: '{alertname="CutlineFrequentTakeovers"}', value: 1}
          - {labels: '{alertname="CutlineJobKeepsFailing"}', value: 1}
          - {labels: '{alertname="CutlineNoStore"}', value: 1}
          - {labels: '{alertname="CutlineStandbyLags"}', value: 1}
          - {labels: '{alertname="CutlineStandbyNotReady"}', value: 1}
          - {labels: '{alertname="CutlineClocksDisagree"}', value: 1}
          - {labels: '{alertname="CutlineNoLog"}', value: 1}
          - {labels: '{alertname="CutlineAgentTaskFails"}', value: 1}
          - {labels: '{alertname="CutlineRecoveryTooSlow"}', value: 1}
          - {labels: '{alertname="CutlineStoreUnreachable"}', value: 1}
          - {labels: '{alertname="CutlineAgentDown"}', value: 1}

  - name: a shard is overdue two days after its turn, and a failed drill is told at once
    interval: 5m
    input_series:
      - {series: 'cutline_drill_proved_timestamp_seconds{instance="f",job="c",shard="s0"}', values: 60x1600}
      - {series: 'cutline_drill_proved_timestamp_seconds{instance="g",job="c",shard="s0"}', values: 60x1600}
      - {series: 'cutline_drill_proved_timestamp_seconds{instance="f",job="c",shard="s1"}', values: 86400x1600}
      - {series: 'cutline_drill_proved_timestamp_seconds{instance="f",job="c",shard="s2"}', values: 0x1600}
      - {series: 'cutline_drill_failed{instance="f",job="c",shard="s0"}', values: 0x1600}
      - {series: 'cutline_drill_failed{instance="f",job="c",shard="s2"}', values: 1x1600}
    promql_expr_test:
      - expr: count by (alertname, shard) (ALERTS{alertstate="firing"})
        eval_time: 119h
        exp_samples:
          - {labels: '{alertname="CutlineDrillFailed",shard="s2"}', value: 1}
      - expr: count by (alertname, shard) (ALERTS{alertstate="firing"})
        eval_time: 121h
        exp_samples:
          - {labels: '{alertname="CutlineDrillFailed",shard="s2"}', value: 1}
          - {labels: '{alertname="CutlineShardNotProved",shard="s0"}', value: 1}
