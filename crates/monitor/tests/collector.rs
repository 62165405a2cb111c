//! Feeds scripted reports to the collector.

use std::time::{Duration, Instant};

use livejoin_monitor::{Answer, Collector, NodeState, Percentiles, Round, Severity, Snapshot};
use serde_json::{Value, json};

struct Driver {
    collector: Collector,
    now: Instant,
}

impl Driver {
    fn new() -> Self {
        Self { collector: Collector::new(vec!["log:7000".to_owned()]), now: Instant::now() }
    }

    /// Adds a round one second after the previous one. A report of `null` is a failed request.
    fn add_round(&mut self, reports: impl IntoIterator<Item = (impl Into<String>, Value)>) -> Option<Snapshot> {
        let create_answer = |name: String, report: Value| Answer {
            role: name.split('-').next().unwrap().to_owned(),
            machine: "machine".to_owned(),
            address: "address".to_owned(),
            report: if report.is_null() {
                Err("timed out".to_owned())
            } else {
                Ok(serde_json::from_value(report).unwrap())
            },
            name,
        };
        self.now += Duration::from_secs(1);
        let answers = reports.into_iter().map(|(name, report)| create_answer(name.into(), report)).collect();
        let starts = Default::default();
        self.collector.add_round(Round {
            started_at: self.now,
            finished_at: self.now,
            unix_time_ms: 0,
            answers,
            starts,
        })
    }
}

fn create_report(status: Value, metrics: &str) -> Value {
    json!({"is_ready": true, "status": status, "metrics": metrics})
}

#[test]
fn keep_rates_steady_when_nodes_join_restart_miss_a_round_and_leave() {
    let report = |count: u64| create_report(json!({}), &format!("livejoin_gateway_deliveries_total {count}"));
    let mut driver = Driver::new();
    assert!(driver.add_round([("gateway-0", report(1000))]).is_none());
    for (reports, expected_rate) in [
        (vec![("gateway-0", report(1010)), ("gateway-1", report(5000))], 10.0),
        (vec![("gateway-0", report(7)), ("gateway-1", Value::Null)], 7.0),
        (vec![("gateway-1", report(5040))], 20.0),
    ] {
        assert_eq!(driver.add_round(reports).unwrap().history.last().unwrap().deliveries_per_s, expected_rate);
    }
}

#[test]
fn merge_the_histograms_of_all_nodes_since_the_previous_round() {
    let report = |counts: [u64; 3]| {
        let buckets = ["0.01", "0.1", "+Inf"].into_iter().zip(counts);
        let lines = buckets.map(|(bound, count)| {
            format!("livejoin_gateway_delivery_latency_seconds_bucket{{le=\"{bound}\"}} {count}\n")
        });
        create_report(json!({}), &lines.collect::<String>())
    };
    let mut driver = Driver::new();
    let mut add_counts = |first, second| {
        driver.add_round([("gateway-0", report(first)), ("gateway-1", report(second))])?.history.pop()?.delivery_latency
    };
    add_counts([0, 0, 900], [0, 0, 0]);
    assert_eq!(add_counts([50, 50, 950], [0, 45, 50]), Some(Percentiles { p50_ms: 10.0, p99_ms: 100.0 }));
    assert_eq!(add_counts([50, 50, 950], [0, 45, 50]), None);
}

#[test]
fn measure_lag_from_the_time_at_which_the_log_passed_a_node() {
    let report = |position: u64| create_report(json!({"version": [1, position]}), "");
    let mut driver = Driver::new();
    let mut get_engine_lag_ms =
        |head, position| driver.add_round([("log-0", report(head)), ("engine-0", report(position))])?.nodes[1].lag_ms;
    get_engine_lag_ms(10, 10);
    let lags = [(10, 10), (20, 15), (30, 15), (30, 15), (30, 25), (30, 30)]
        .map(|(head, position)| get_engine_lag_ms(head, position));
    assert_eq!(lags, [0, 0, 1000, 2000, 2000, 0].map(Some));
}

#[test]
fn rank_queries_by_recent_work_instead_of_output() {
    let report = |round: u64| {
        let queries = json!([
            {"name": "formerly_busy", "processed_row_count": 1_000_000},
            {"name": "large_output", "processed_row_count": 10 * round, "encoded_bytes": 1_000_000 * round},
            {"name": "large_join", "processed_row_count": 500 * round, "encoded_bytes": round},
        ]);
        create_report(json!({"queries": queries}), "")
    };
    let mut driver = Driver::new();
    driver.add_round([("engine-0", report(1)), ("engine-1", report(1))]);
    let queries = driver.add_round([("engine-0", report(2)), ("engine-1", report(2))]).unwrap().queries;
    let costs: Vec<_> = queries.iter().map(|query| (&*query.name, query.rows_per_s)).collect();
    assert_eq!(costs, [("large_join", 1000.0), ("large_output", 20.0), ("formerly_busy", 0.0)]);
}

#[test]
fn summarize_the_failure_of_hundreds_of_nodes_and_then_forget_them() {
    let list_reports = || (0..300).map(|index| (format!("engine-{index}"), Value::Null));
    let mut driver = Driver::new();
    driver.add_round(list_reports());
    let problems = driver.add_round(list_reports()).unwrap().problems;
    let expected_message = "Unreachable: engine-0, engine-1, engine-2, engine-3, engine-4 and 295 more";
    assert_eq!((problems.len(), &*problems[5].message), (6, expected_message));

    let snapshots: Vec<_> = (0..60).flat_map(|_| driver.add_round(list_reports().take(0))).collect();
    assert_eq!(snapshots[0].nodes[299].state, NodeState::Stopped);
    assert!(snapshots[59].nodes.is_empty());
}

#[test]
fn report_each_cause_of_staleness_once_for_all_gateways() {
    let report = |connection_count: u64, is_isolated: bool| {
        let staleness = json!([{"message": "no writer is active", "connection_count": connection_count}]);
        create_report(json!({"staleness": staleness, "is_isolated": is_isolated}), "")
    };
    let reports = || [("gateway-0", report(3, false)), ("gateway-1", report(4, true))];
    let mut driver = Driver::new();
    driver.add_round(reports());
    let problems = driver.add_round(reports()).unwrap().problems;
    let messages: Vec<_> = problems.iter().map(|problem| problem.message.as_str()).collect();
    assert!(messages.contains(&"Results are stale, because no writer is active (connections: 7)"), "{messages:?}");
    assert!(messages.contains(&"Cut off from the engines or the log: gateway-1"), "{messages:?}");
}

#[test]
fn report_no_outage_while_a_loading_engine_serves_views() {
    for view_count in [0, 1] {
        let mut report = create_report(json!({"view_count": view_count}), "");
        report["is_ready"] = json!(false);
        let mut driver = Driver::new();
        driver.add_round([("engine-0", report.clone())]);
        let problems = driver.add_round([("engine-0", report)]).unwrap().problems;
        let has_outage = problems.iter().any(|problem| problem.message.starts_with("No engine is ready"));
        assert_eq!(has_outage, view_count == 0, "{problems:?}");
    }
}

#[test]
fn name_an_active_source_that_cannot_connect() {
    let report = json!({"is_ready": false, "status": {"state": "connecting", "error": "refused"}, "metrics": ""});
    let mut driver = Driver::new();
    driver.add_round([("primary-0", report.clone())]);
    let problems = driver.add_round([("primary-0", report)]).unwrap().problems;
    let messages = Vec::from_iter(problems.iter().map(|it| it.message.as_str()).filter(|it| it.contains("active")));
    assert_eq!(messages, ["The active source primary-0 is not streaming from PostgreSQL, so nothing commits"]);
}

#[test]
fn name_each_refused_query_once() {
    let reports =
        || ["primary-0", "primary-1"].map(|name| (name, create_report(json!({"refused_queries": ["board"]}), "")));
    let mut driver = Driver::new();
    driver.add_round(reports());
    let problems = driver.add_round(reports()).unwrap().problems;
    let expected_message = "Deployed queries that do not compile: board";
    assert!(problems.iter().any(|problem| problem.message == expected_message), "{problems:?}");
}

#[test]
fn show_the_remaining_work_of_a_deploy_as_notices() {
    let reports = || {
        let source = json!({"incomplete_routings": ["comments"], "waiting_tables": {"labels": "it is being copied"}});
        let statuses = [
            ("primary-0", source),
            ("primary-1", json!({"incomplete_routings": ["comments"]})),
            ("engine-0", json!({"stale_input_count": 12})),
            ("engine-1", json!({"stale_input_count": 0})),
        ];
        statuses.map(|(name, status)| (name, create_report(status, "")))
    };
    let mut driver = Driver::new();
    driver.add_round(reports());
    let problems = driver.add_round(reports()).unwrap().problems;
    let notices = problems.iter().filter(|problem| problem.severity == Severity::Notice);
    let expected_messages = [
        "Queries wait for tables: labels (it is being copied)",
        "Building routings of tables: comments",
        "Loading the columns of a deploy: engine-0 (12 inputs remain)",
    ];
    assert_eq!(Vec::from_iter(notices.map(|problem| problem.message.as_str())), expected_messages);
}

#[test]
fn name_each_tenant_that_stays_above_its_share_once() {
    let tenants = json!([{"name": "team_id=7", "busy_ms": 1500}, {"name": "team_id=8", "busy_ms": 500}]);
    let reports = || ["engine-0", "engine-1"].map(|name| (name, create_report(json!({"busy_tenants": tenants}), "")));
    let mut driver = Driver::new();
    driver.add_round(reports());
    let problems = driver.add_round(reports()).unwrap().problems;
    let messages: Vec<_> = problems.iter().map(|problem| problem.message.as_str()).collect();
    let expected_message = "Tenants above their share of an engine, whose own results wait: team_id=7";
    assert!(messages.contains(&expected_message), "{messages:?}");
}

#[test]
fn report_the_nodes_of_another_log() {
    let list_reports = |engine_tag: u32| {
        [("log-0", 1), ("log-1", 1), ("engine-0", 1), ("engine-1", engine_tag), ("gateway-0", 1)]
            .map(|(name, log_tag)| (name, create_report(json!({"log_tag": log_tag}), "")))
    };
    let mut driver = Driver::new();
    driver.add_round(list_reports(1));
    let mut find_problem = |engine_tag| {
        let problems = driver.add_round(list_reports(engine_tag)).unwrap().problems;
        problems.into_iter().map(|problem| problem.message).find(|message| message.contains("another log"))
    };
    assert_eq!(find_problem(1), None);
    assert_eq!(find_problem(2).unwrap(), "On another log than most log servers (check --log-servers): engine-1");
}

#[test]
fn find_an_upgrade_target_only_if_every_member_and_log_server_supports_it() {
    let report = |max: u8| json!({"protocol_range": {"min": 12, "max": max}, "status": {"server_index": 0}});
    let mut driver = Driver::new();
    driver.add_round([("log-0", report(12))]);
    let mut report_with_failure = report(13);
    report_with_failure["failed_nodes"] = json!(["gateway-0"]);
    for (reports, expected) in [
        (vec![("log-0", report(13)), ("engine-0", report(12))], Err("do not support protocol 13 yet: engine-0")),
        (vec![("log-0", report(13)), ("engine-0", Value::Null)], Err("have not reported their release: engine-0")),
        (vec![("engine-0", report(13))], Err("have not reported their release: log server index 0 at log:7000")),
        (vec![("log-0", report_with_failure)], Err("have not reported their release: gateway-0")),
        (vec![("log-0", report(13))], Ok(13)),
    ] {
        let expected = expected.map_err(|text| format!("these nodes {text}"));
        assert_eq!(driver.add_round(reports).unwrap().find_upgrade_target(), expected);
    }
}

#[test]
fn report_a_failure_from_before_the_start_of_the_collecting_node() {
    let list_reports = || [("engine-0", json!({"failed_nodes": ["engine-1", "engine-2"]})), ("engine-1", json!({}))];
    let mut driver = Driver::new();
    driver.add_round(list_reports());
    let problems = driver.add_round(list_reports()).unwrap().problems;
    assert_eq!(problems.last().unwrap().message, "Failed, and neither restarted nor replaced: engine-2");
}

/// Each character of `log_zones` and `engine_zones` is the zone of one node.
fn list_zone_problems(log_zones: &str, engine_zones: &str) -> Vec<(Severity, String)> {
    let list_reports = || {
        [("log", log_zones), ("engine", engine_zones)].into_iter().flat_map(|(role, zones)| {
            let create_node = move |(index, zone)| {
                (format!("{role}-{index}"), json!({"zone": zone, "status": {"server_index": index}}))
            };
            zones.chars().enumerate().map(create_node)
        })
    };
    let mut driver = Driver { collector: Collector::new(vec![String::new(); log_zones.len()]), ..Driver::new() };
    driver.add_round(list_reports());
    let problems = driver.add_round(list_reports()).unwrap().problems.into_iter();
    problems.filter(|it| it.message.contains("zone")).map(|it| (it.severity, it.message)).collect()
}

#[test]
fn report_replicas_that_share_a_zone() {
    assert_eq!(list_zone_problems("aaa", "aa"), []);
    assert_eq!(list_zone_problems("abcabc", "ab"), []);
    assert_eq!(list_zone_problems("abc", "bb"), [(Severity::Warning, "All engines are in the zone b".into())]);
    let create_message = |names| format!("{names} store the same shards, and are both in the zone a");
    assert_eq!(list_zone_problems("abca", "ab"), [(Severity::Warning, create_message("log-3 and log-0"))]);
    assert_eq!(list_zone_problems("aba", "ab"), [(Severity::Notice, create_message("log-0 and log-2"))]);
}
