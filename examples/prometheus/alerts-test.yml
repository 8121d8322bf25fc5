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
