# Tests of the alerts. Run them with: promtool test rules alerts.test.yml
rule_files: [alerts.yml]
tests:
  - name: each alert fires for the node in trouble, and not for the healthy one
    interval: 1m
    input_series:
      - {series: 'up{job="treadle", instance="well"}', values: 1x30}
      - {series: 'up{job="treadle", instance="ill"}', values: 0x30}
      - {series: 'treadle_peers_lost_total{instance="well"}', values: 0x15 1x15}
      - {series: 'treadle_heartbeat_rtt_seconds_bucket{instance="well", le="0.1"}', values: 0+100x30}
      - {series: 'treadle_heartbeat_rtt_seconds_count{instance="well"}', values: 0+100x30}
      - {series: 'treadle_heartbeats_missed_total{instance="well"}', values: 0x30}
      - {series: 'treadle_heartbeat_rtt_seconds_bucket{instance="ill", le="0.1"}', values: 0+100x30}
      - {series: 'treadle_heartbeat_rtt_seconds_count{instance="ill"}', values: 0+100x30}
      - {series: 'treadle_heartbeats_missed_total{instance="ill"}', values: 0+2x30}
      - {series: 'treadle_spills_failed_total{instance="well"}', values: 0x30}
      - {series: 'treadle_spills_failed_total{instance="ill"}', values: 0+1x30}
      - {series: 'treadle_corrupt_copies_total{instance="well"}', values: 0x30}
      - {series: 'treadle_corrupt_copies_total{instance="ill"}', values: 0 1x29}
      - {series: 'treadle_under_replicated_bytes{instance="well"}', values: 0x18 1000x2 0x9}
      - {series: 'treadle_under_replicated_bytes{instance="ill"}', values: 1000x30}
      - {series: 'treadle_degraded{instance="well"}', values: 0x30}
      - {series: 'treadle_degraded{instance="ill"}', values: 1x30}
      - {series: 'treadle_draining{instance="well"}', values: 0x30}
      - {series: 'treadle_draining{instance="ill"}', values: 1x30}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="TreadleNodeNotAnswering", instance="ill"}', value: 1}
          - {labels: '{alertname="TreadleNodeLost"}', value: 1}
          - {labels: '{alertname="TreadleNodeDegraded", instance="ill"}', value: 1}
          - {labels: '{alertname="TreadleHeartbeatsSlow", instance="ill"}', value: 1}
          - {labels: '{alertname="TreadleSpillsFailing", instance="ill"}', value: 1}
          - {labels: '{alertname="TreadleCorruptCopies", instance="ill"}', value: 1}
          - {labels: '{alertname="TreadleCopiesMissing", instance="ill"}', value: 1}
          - {labels: '{alertname="TreadleDrainStuck", instance="ill"}', value: 1}

  - name: a cluster with no targets is unreachable
    interval: 1m
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: [{labels: '{alertname="TreadleClusterUnreachable"}', value: 1}]
