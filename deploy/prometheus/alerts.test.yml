# Run with `promtool test rules alerts.test.yml`. Each alert is silent at 9 minutes and fires at 20.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - series: up{instance="a",job="livejoin"}
        values: 1x10 0x10
    alert_rule_test:
      - { alertname: LivejoinNodeDown, eval_time: 9m, exp_alerts: [] }
      - alertname: LivejoinNodeDown
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: a, job: livejoin, severity: warning }
            exp_annotations:
              summary: "a does not answer scrapes."

  - interval: 1m
    input_series:
      - series: livejoin_node_is_ready{instance="a",job="livejoin"}
        values: 1x4 0x16
    alert_rule_test:
      - { alertname: LivejoinNodeNotReady, eval_time: 9m, exp_alerts: [] }
      - alertname: LivejoinNodeNotReady
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: a, job: livejoin, severity: warning }
            exp_annotations:
              summary: "a has not caught up."

  - interval: 1m
    input_series:
      - series: process_start_time_seconds{instance="a",job="livejoin"}
        values: 1x10 2+1x10
    alert_rule_test:
      - { alertname: LivejoinNodeRestarting, eval_time: 9m, exp_alerts: [] }
      - alertname: LivejoinNodeRestarting
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: a, job: livejoin, severity: warning }
            exp_annotations:
              summary: "a restarts repeatedly."

  - interval: 1m
    input_series:
      - series: livejoin_log_is_leader{instance="a",job="livejoin"}
        values: 1x10 0x10
    alert_rule_test:
      - { alertname: LivejoinLogHasNoLeader, eval_time: 9m, exp_alerts: [] }
      - alertname: LivejoinLogHasNoLeader
        eval_time: 20m
        exp_alerts:
          - exp_labels: { job: livejoin, severity: critical }
            exp_annotations:
              summary: "The log has no leader, so nothing commits."

  - interval: 1m
    input_series:
      - series: livejoin_log_is_leader{instance="a",job="livejoin"}
        values: 1x21
      - series: livejoin_primary_is_active{instance="a",job="livejoin"}
        values: 1x10
    alert_rule_test:
      - { alertname: LivejoinNoActivePrimary, eval_time: 9m, exp_alerts: [] }
      - alertname: LivejoinNoActivePrimary
        eval_time: 20m
        exp_alerts:
          - exp_labels: { job: livejoin, severity: critical }
            exp_annotations:
              summary: "No primary is active, so nothing commits."

  - interval: 1m
    input_series:
      - series: livejoin_log_missing_parts{instance="a",job="livejoin"}
        values: 0x21
      - series: livejoin_log_shard_gaps{instance="a",job="livejoin"}
        values: 0x10 1x10
    alert_rule_test:
      - { alertname: LivejoinLogUnderReplicated, eval_time: 9m, exp_alerts: [] }
      - alertname: LivejoinLogUnderReplicated
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: a, job: livejoin, severity: warning }
            exp_annotations:
              summary: "a lacks committed data, so fewer copies exist."

  - interval: 1m
    input_series:
      - series: livejoin_log_corruptions_total{instance="a",job="livejoin"}
        values: 0x10 1x10
    alert_rule_test:
      - { alertname: LivejoinLogCorruption, eval_time: 9m, exp_alerts: [] }
      - alertname: LivejoinLogCorruption
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: a, job: livejoin, severity: warning }
            exp_annotations:
              summary: "a found corrupt data. Check its disk."

  - interval: 1m
    input_series:
      - series: livejoin_gateway_frontier_violations_total{instance="a",job="livejoin"}
        values: 0x10 1x10
    alert_rule_test:
      - { alertname: LivejoinFrontierViolation, eval_time: 9m, exp_alerts: [] }
      - alertname: LivejoinFrontierViolation
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: a, job: livejoin, severity: critical }
            exp_annotations:
              summary: "a received a message below a frontier. Its log names the stream."

  - interval: 1m
    input_series:
      - series: livejoin_engine_frontier_lag_seconds{instance="a",job="livejoin"}
        values: 0.5x10 30x10
    alert_rule_test:
      - { alertname: LivejoinViewsDelayed, eval_time: 9m, exp_alerts: [] }
      - alertname: LivejoinViewsDelayed
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: a, job: livejoin, severity: critical }
            exp_annotations:
              summary: "Views on a are delayed. `livejoin status` names what they wait on."

  - interval: 1m
    input_series:
      - series: livejoin_gateway_delivery_latency_seconds_bucket{instance="a",job="livejoin",le="2.0"}
        values: 0+100x10 1000x10
      - series: livejoin_gateway_delivery_latency_seconds_count{instance="a",job="livejoin"}
        values: 0+100x21
    alert_rule_test:
      - { alertname: LivejoinDeliveriesSlow, eval_time: 9m, exp_alerts: [] }
      - alertname: LivejoinDeliveriesSlow
        eval_time: 20m
        exp_alerts:
          - exp_labels: { job: livejoin, severity: critical }
            exp_annotations:
              summary: "More than 1% of the deliveries take over 2 s."

  - interval: 1m
    input_series:
      - series: livejoin_primary_commit_latency_seconds_bucket{instance="a",job="livejoin",le="0.25"}
        values: 0+100x10 1000x10
      - series: livejoin_primary_commit_latency_seconds_count{instance="a",job="livejoin"}
        values: 0+100x21
    alert_rule_test:
      - { alertname: LivejoinCommitsSlow, eval_time: 9m, exp_alerts: [] }
      - alertname: LivejoinCommitsSlow
        eval_time: 20m
        exp_alerts:
          - exp_labels: { job: livejoin, severity: warning }
            exp_annotations:
              summary: "More than 1% of the commits take over 250 ms."

  - interval: 1m
    input_series:
      - series: livejoin_gateway_resets_total{instance="a",job="livejoin",reason="rewind"}
        values: 0x14 5x6
      - series: livejoin_gateway_resets_total{instance="a",job="livejoin",reason="query_changed"}
        values: 0+5x21
    alert_rule_test:
      - { alertname: LivejoinResets, eval_time: 9m, exp_alerts: [] }
      - alertname: LivejoinResets
        eval_time: 20m
        exp_alerts:
          - exp_labels: { job: livejoin, reason: rewind, severity: warning }
            exp_annotations:
              summary: "Clients were reset (rewind), so commits may have been discarded."

  - interval: 1m
    input_series:
      - series: process_cpu_seconds_total{instance="a",job="livejoin"}
        values: 0+57x21
      - series: livejoin_engine_views{instance="a",job="livejoin"}
        values: 1x21
    alert_rule_test:
      - { alertname: LivejoinNodeSaturated, eval_time: 9m, exp_alerts: [] }
      - alertname: LivejoinNodeSaturated
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: a, job: livejoin, severity: warning }
            exp_annotations:
              summary: "a uses nearly all of its one thread. Add nodes of its role."

  - interval: 1m
    input_series:
      - series: livejoin_link_refused_handshakes_total{instance="a",job="livejoin"}
        values: 0x10 1+1x10
    alert_rule_test:
      - { alertname: LivejoinHandshakesRefused, eval_time: 9m, exp_alerts: [] }
      - alertname: LivejoinHandshakesRefused
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: a, job: livejoin, severity: warning }
            exp_annotations:
              summary: "a refuses peers with another cluster secret or protocol version."

  - interval: 1m
    input_series:
      - series: livejoin_gateway_is_stale{instance="a",job="livejoin",cause="upstream_behind"}
        values: 0x10 1x10
      - series: livejoin_gateway_is_stale{instance="a",job="livejoin",cause="table"}
        values: 0x21
    alert_rule_test:
      - { alertname: LivejoinResultsStale, eval_time: 9m, exp_alerts: [] }
      - alertname: LivejoinResultsStale
        eval_time: 20m
        exp_alerts:
          - exp_labels: { cause: upstream_behind, job: livejoin, severity: critical }
            exp_annotations:
              summary: "Results are more than 2 s behind the upstream (upstream_behind)."

  # Nodes that are down export no series of their own.
  - interval: 1m
    input_series:
      - series: up{instance="a",job="livejoin"}
        values: 1x10 0x10
      - series: livejoin_log_is_leader{instance="a",job="livejoin"}
        values: 1x10 stale
      - series: livejoin_engine_views{instance="b",job="livejoin"}
        values: 0x10 stale
      - series: livejoin_gateway_connections{instance="c",job="livejoin"}
        values: 0x10 stale
    alert_rule_test:
      - { alertname: LivejoinLogHasNoLeader, eval_time: 9m, exp_alerts: [] }
      - alertname: LivejoinLogHasNoLeader
        eval_time: 13m
        exp_alerts:
          - exp_labels: { job: livejoin, severity: critical }
            exp_annotations:
              summary: "The log has no leader, so nothing commits."
      - { alertname: LivejoinNoEngine, eval_time: 9m, exp_alerts: [] }
      - alertname: LivejoinNoEngine
        eval_time: 13m
        exp_alerts:
          - exp_labels: { job: livejoin, severity: critical }
            exp_annotations:
              summary: "No engine is up, so no result is delivered."
      - { alertname: LivejoinNoGateway, eval_time: 9m, exp_alerts: [] }
      - alertname: LivejoinNoGateway
        eval_time: 13m
        exp_alerts:
          - exp_labels: { job: livejoin, severity: critical }
            exp_annotations:
              summary: "No gateway is up, so no client can connect."

  # Only the active source alerts.
  - interval: 1m
    input_series:
      - series: livejoin_postgres_failed_queries{instance="a",job="livejoin"}
        values: 0x5 1x20
      - series: livejoin_postgres_is_streaming{instance="a",job="livejoin"}
        values: 1x15 0x10
    alert_rule_test:
      - { alertname: LivejoinQueriesRefused, eval_time: 4m, exp_alerts: [] }
      - alertname: LivejoinQueriesRefused
        eval_time: 10m
        exp_alerts:
          - exp_labels: { instance: a, job: livejoin, severity: critical }
            exp_annotations:
              summary: "Deployed queries do not compile. `livejoin status` names them."
      - { alertname: LivejoinQueriesRefused, eval_time: 20m, exp_alerts: [] }
