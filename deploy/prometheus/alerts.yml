# Alert rules for nodes that are scraped by the job `livejoin`. docs/reference/monitoring.md says how to respond.
groups:
  - name: livejoin
    rules:
      - alert: LivejoinNodeDown
        expr: up{job="livejoin"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."

      - alert: LivejoinNodeNotReady
        expr: livejoin_node_is_ready == 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has not caught up."

      - alert: LivejoinNodeRestarting
        expr: changes(process_start_time_seconds{job="livejoin"}[15m]) > 3
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} restarts repeatedly."

      - alert: LivejoinLogHasNoLeader
        expr: count by (job) (up{job="livejoin"} or livejoin_log_is_leader) unless on (job) livejoin_log_is_leader == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The log has no leader, so nothing commits."

      - alert: LivejoinNoActivePrimary
        expr: |
          max by (job) (livejoin_log_is_leader)
          unless on (job) (livejoin_primary_is_active == 1 or livejoin_postgres_is_streaming == 1)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "No primary is active, so nothing commits."

      - alert: LivejoinNoEngine
        expr: count by (job) (up{job="livejoin"}) unless on (job) livejoin_engine_views
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "No engine is up, so no result is delivered."

      - alert: LivejoinNoGateway
        expr: count by (job) (up{job="livejoin"}) unless on (job) livejoin_gateway_connections
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "No gateway is up, so no client can connect."

      - alert: LivejoinLogUnderReplicated
        expr: livejoin_log_missing_parts + livejoin_log_shard_gaps > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} lacks committed data, so fewer copies exist."

      - alert: LivejoinLogCorruption
        expr: increase(livejoin_log_corruptions_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} found corrupt data. Check its disk."

      - alert: LivejoinFrontierViolation
        expr: |
          sum by (job, instance) (
            increase(livejoin_reader_frontier_violations_total[15m])
            or increase(livejoin_gateway_frontier_violations_total[15m])
          ) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} received a message below a frontier. Its log names the stream."

      - alert: LivejoinResultsStale
        expr: max by (job, cause) (livejoin_gateway_is_stale) == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Results are more than 2 s behind the upstream ({{ $labels.cause }})."

      - alert: LivejoinQueriesRefused
        expr: livejoin_postgres_failed_queries > 0 and on (job, instance) livejoin_postgres_is_streaming == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Deployed queries do not compile. `livejoin status` names them."

      - alert: LivejoinViewsDelayed
        expr: livejoin_engine_frontier_lag_seconds > 2
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Views on {{ $labels.instance }} are delayed. `livejoin status` names what they wait on."

      - alert: LivejoinDeliveriesSlow
        expr: |
          sum by (job) (rate(livejoin_gateway_delivery_latency_seconds_bucket{le="2.0"}[5m]))
          / sum by (job) (rate(livejoin_gateway_delivery_latency_seconds_count[5m])) < 0.99
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "More than 1% of the deliveries take over 2 s."

      - alert: LivejoinCommitsSlow
        expr: |
          sum by (job) (rate(livejoin_primary_commit_latency_seconds_bucket{le="0.25"}[5m]))
          / sum by (job) (rate(livejoin_primary_commit_latency_seconds_count[5m])) < 0.99
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "More than 1% of the commits take over 250 ms."

      - alert: LivejoinResets
        expr: sum by (job, reason) (increase(livejoin_gateway_resets_total{reason=~"rewind|unknown_history"}[10m])) > 0
        labels: { severity: warning }
        annotations:
          summary: "Clients were reset ({{ $labels.reason }}), so commits may have been discarded."

      - alert: LivejoinNodeSaturated
        expr: |
          rate(process_cpu_seconds_total[5m]) > 0.85
          and on (job, instance) (livejoin_engine_views or livejoin_gateway_connections)
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} uses nearly all of its one thread. Add nodes of its role."

      - alert: LivejoinHandshakesRefused
        expr: rate(livejoin_link_refused_handshakes_total[5m]) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} refuses peers with another cluster secret or protocol version."
