# Prometheus alerts for a Treadle cluster.
# Add this file to rule_files, beside the scrape_configs that `treadle prometheus` prints.
groups:
  - name: treadle
    rules:
      - alert: TreadleNodeNotAnswering
        expr: up{job="treadle"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer. Its work has moved to other nodes."

      - alert: TreadleClusterUnreachable
        expr: absent(up{job="treadle"} == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No node answers, or Prometheus cannot reach any of the nodes from which it gets the list of targets.

      - alert: TreadleNodeLost
        expr: sum(increase(treadle_peers_lost_total[10m])) > 0
        labels: {severity: warning}
        annotations:
          summary: A node died or fell silent without draining. `treadle status` says which.

      - alert: TreadleNodeDegraded
        expr: treadle_degraded == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot move data, or is starved of CPU time. `treadle status` says which."

      - alert: TreadleHeartbeatsSlow
        # A heartbeat that was never answered counts as slow.
        expr: >
          sum by (instance) (rate(treadle_heartbeat_rtt_seconds_bucket{le="0.1"}[5m]))
          / sum by (instance)
            (rate(treadle_heartbeat_rtt_seconds_count[5m]) + rate(treadle_heartbeats_missed_total[5m]))
          < 0.99
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Over 1% of {{ $labels.instance }}'s heartbeats take 100 ms or more. Check its load and network."

      - alert: TreadleSpillsFailing
        expr: increase(treadle_spills_failed_total[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot write to its disk, and refuses objects when its store is full."

      - alert: TreadleCorruptCopies
        expr: increase(treadle_corrupt_copies_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: "A copy on {{ $labels.instance }} failed its checksum. Drain it, and check its memory and disk."

      - alert: TreadleCopiesMissing
        # A cluster of one node has nowhere to put a second copy, and nothing can be done about that.
        expr: treadle_under_replicated_bytes > 0 and on () (count(up{job="treadle"}) > 1)
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has the only copy of some objects. The other nodes may be full or unreachable."

      - alert: TreadleDrainStuck
        expr: treadle_draining == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is still draining. The other nodes may have no room for its copies."
