# promtool test rules examples/prometheus/alerts-test.yml
rule_files: [alerts.yml]
tests:
  - name: A lapse pages while one authority node is dead and another is cut off
    interval: 1m
    input_series:
      - {series: 'cenotaph_lapses_recorded{instance="healthy"}', values: 2x90 3x90}
      - {series: 'cenotaph_lapses_recorded{instance="dead"}', values: 2x85 stale}
      - {series: 'cenotaph_lapses_recorded{instance="cut-off"}', values: 2x180}
    alert_rule_test:
      - {eval_time: 90m, alertname: CenotaphErasedRowsCameBack}
      - eval_time: 92m
        alertname: CenotaphErasedRowsCameBack
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: Rows of an erased subject were found; search the audit trail for type lapse}
      - {eval_time: 160m, alertname: CenotaphErasedRowsCameBack}
  - name: A node that catches up with old lapses does not page
    interval: 1m
    input_series:
      - {series: 'cenotaph_lapses_recorded{instance="healthy"}', values: 2x120}
      - {series: 'cenotaph_lapses_recorded{instance="rebuilt"}', values: 0x70 2x50}
    alert_rule_test:
      - {eval_time: 75m, alertname: CenotaphErasedRowsCameBack}
  - name: The archive pages only when no node keeps it current
    interval: 1m
    input_series:
      - {series: 'cenotaph_archive_lag_seconds{instance="first"}', values: 0+60x20}
      - {series: 'cenotaph_archive_lag_seconds{instance="second"}', values: 1x10 60+60x10}
    alert_rule_test:
      - {eval_time: 10m, alertname: CenotaphNoArchiveCurrent}
      - eval_time: 13m
        alertname: CenotaphNoArchiveCurrent
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "No archive is current, so losing every machine would undo erasures"}
  - name: A standby agent, an empty queue and a follower's old view raise nothing
    interval: 1m
    input_series:
      - {series: 'cenotaph_authority_leader{instance="a"}', values: 1x40}
      - {series: 'cenotaph_node_serving{instance="n"}', values: 0x40}
      - {series: 'cenotaph_agent_standing_by{instance="n"}', values: 1x40}
      - {series: 'cenotaph_queue_dead_letters{instance="n"}', values: 0x40}
      - {series: 'cenotaph_authority_leader{instance="b"}', values: 0x40}
      - {series: 'cenotaph_shard_out{instance="b",store="s",shard="0"}', values: 1x40}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: []
  - name: An agent that neither serves nor stands by pages
    interval: 1m
    input_series:
      - {series: 'cenotaph_authority_leader{instance="a"}', values: 1x40}
      - {series: 'cenotaph_node_serving{instance="n"}', values: 0x40}
      - {series: 'cenotaph_agent_standing_by{instance="n"}', values: 0x40}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="CenotaphStoreNotServing"}', value: 1}
  - name: One dead node of three leaves its shard short
    interval: 1m
    input_series:
      - {series: 'cenotaph_authority_leader{instance="a"}', values: 1x40}
      - {series: 'up{job="cenotaph",instance="n"}', values: 0x40}
      - {series: 'cenotaph_shard_out{instance="a",store="s",shard="0"}', values: 0x40}
      - {series: 'cenotaph_shard_copies{instance="a",store="s",shard="0"}', values: 3x40}
      - {series: 'cenotaph_shard_copies_in_sync{instance="a",store="s",shard="0"}', values: 2x40}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="CenotaphNodeDown"}', value: 1}
          - {labels: '{alertname="CenotaphShardShortOfCopies"}', value: 1}
  - name: A shard that has stopped pages
    interval: 1m
    input_series:
      - {series: 'cenotaph_authority_leader{instance="a"}', values: 1x40}
      - {series: 'cenotaph_shard_out{instance="a",store="s",shard="0"}', values: 1x40}
      - {series: 'cenotaph_shard_stopped{instance="a",store="s",shard="0"}', values: 1x40}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="CenotaphShardOut"}', value: 1}
          - {labels: '{alertname="CenotaphShardStopped"}', value: 1}
  - name: An authority that is wholly dead has no leader
    interval: 1m
    input_series:
      - {series: 'cenotaph_store_ready{instance="n"}', values: 1x40}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="CenotaphNoLeader"}', value: 1}
  - name: Each trouble of the erasures has its alert
    interval: 1m
    input_series:
      - {series: 'cenotaph_authority_leader{instance="a"}', values: 1x40}
      - {series: 'cenotaph_erasures_overdue{instance="a"}', values: 1x40}
      - {series: 'cenotaph_erasures_oldest_partial_seconds{instance="a"}', values: 3601x40}
      - {series: 'cenotaph_batches_unapproved{instance="a"}', values: 1x40}
      - {series: 'cenotaph_alerts_open{instance="a"}', values: 1x40}
      - {series: 'cenotaph_faults_open{instance="a"}', values: 1x40}
      - {series: 'cenotaph_store_backlog{store="s"}', values: 10001x40}
      - {series: 'cenotaph_holds_unconfirmed{instance="a"}', values: 1x40}
      - {series: 'cenotaph_authority_rolled_back{instance="a"}', values: 0x40}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="CenotaphErasureOverdue"}', value: 1}
          - {labels: '{alertname="CenotaphErasureStuck"}', value: 1}
          - {labels: '{alertname="CenotaphApprovalAwaited"}', value: 1}
          - {labels: '{alertname="CenotaphSweepFailing"}', value: 1}
          - {labels: '{alertname="CenotaphStoreFault"}', value: 1}
          - {labels: '{alertname="CenotaphBacklogLarge"}', value: 1}
          - {labels: '{alertname="CenotaphHoldsUnconfirmed"}', value: 1}
  - name: Old disks ask for a recovery, and not for a confirmation
    interval: 1m
    input_series:
      - {series: 'cenotaph_authority_leader{instance="a"}', values: 1x40}
      - {series: 'cenotaph_holds_unconfirmed{instance="a"}', values: 1x40}
      - {series: 'cenotaph_authority_rolled_back{instance="a"}', values: 1x40}
      - {series: 'cenotaph_node_diverged{instance="n"}', values: 1x40}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="CenotaphAuthorityRolledBack"}', value: 1}
          - {labels: '{alertname="CenotaphStoreDiverged"}', value: 1}
  - name: Each trouble of a node has its alert
    interval: 1m
    input_series:
      - {series: 'cenotaph_authority_leader{instance="a"}', values: 1x40}
      - {series: 'cenotaph_authority_ready{instance="b"}', values: 0x40}
      - {series: 'cenotaph_archive_lag_seconds{instance="a"}', values: 1x40}
      - {series: 'cenotaph_archive_lag_seconds{instance="b"}', values: 61x40}
      - {series: 'cenotaph_purge_overdue{instance="n"}', values: 1x40}
      - {series: 'cenotaph_audit_spool_bytes{instance="n"}', values: 1000001x40}
      - {series: 'cenotaph_replica_following{instance="n"}', values: 0x40}
      - {series: 'cenotaph_queue_dead_letters{instance="n"}', values: 2x40}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="CenotaphAuthorityNodeBehind"}', value: 1}
          - {labels: '{alertname="CenotaphArchiveBehind"}', value: 1}
          - {labels: '{alertname="CenotaphPurgeOverdue"}', value: 1}
          - {labels: '{alertname="CenotaphRefusalsNotShipped"}', value: 1}
          - {labels: '{alertname="CenotaphReplicaNotFollowing"}', value: 1}
          - {labels: '{alertname="CenotaphDeadLetters"}', value: 1}
  - name: Each slow step has its alert
    interval: 1m
    input_series:
      - {series: 'cenotaph_authority_leader{instance="a"}', values: 1x40}
      - {series: 'cenotaph_erase_acknowledgement_seconds_bucket{le="1.0"}', values: 0x40}
      - {series: 'cenotaph_erase_acknowledgement_seconds_bucket{le="2.5"}', values: 0+9x40}
      - {series: 'cenotaph_erase_acknowledgement_seconds_bucket{le="+Inf"}', values: 0+9x40}
      - {series: 'cenotaph_barrier_round_trip_seconds_bucket{le="1.0"}', values: 0x40}
      - {series: 'cenotaph_barrier_round_trip_seconds_bucket{le="2.5"}', values: 0+9x40}
      - {series: 'cenotaph_barrier_round_trip_seconds_bucket{le="+Inf"}', values: 0+9x40}
      - {series: 'cenotaph_log_sync_seconds_bucket{le="1.0"}', values: 0x40}
      - {series: 'cenotaph_log_sync_seconds_bucket{le="2.5"}', values: 0+9x40}
      - {series: 'cenotaph_log_sync_seconds_bucket{le="+Inf"}', values: 0+9x40}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="CenotaphAcknowledgementSlow"}', value: 1}
          - {labels: '{alertname="CenotaphBarrierSlow"}', value: 1}
          - {labels: '{alertname="CenotaphLogSyncSlow"}', value: 1}
