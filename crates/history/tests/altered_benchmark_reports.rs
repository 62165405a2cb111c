//! Shows that the checker accepts a correct benchmark report, and names the right guarantee after each alteration of it.

use livejoin_history::check::Guarantee::{self, Availability, BenchmarkRun, DeliveryDeadline};
use livejoin_history::check::{BenchmarkReport, Report, check_benchmark, check_benchmark_strictly, parse_faults};
use serde_json::{Value, json};

const DELIVERY: &str = "latency_ms/max";
const ACKNOWLEDGEMENT: &str = "ack_latency_ms/max";
const DISCONNECTS: &str = "disconnect_count";

/// Returns a report with a window of 200 s from Unix time 1,000, in which `value` replaces the field at `pointer`.
fn build_report(pointer: &str, value: Value) -> Value {
    let gateway = json!({"latency_max_ms": 50, "disconnect_count": 0});
    let build_second = |time_s| {
        json!({"time_s": time_s, "latency_ms": {"max": 50}, "ack_latency_ms": {"max": null}, "disconnect_count": 0,
               "gateways": [gateway, gateway]})
    };
    let mut report = json!({
        "start_unix_time": 1000, "failures": [], "verified_result_count": 9, "wrong_result_count": 0,
        "lost_commit_count": 0, "missing_delivery_count": 0, "unnecessary_reset_count": 0,
        "gateway_urls": ["http://a:7400", "http://b:7400"],
        "series": (0..200).map(build_second).collect::<Value>(), "drain_series": [build_second(200)]});
    *report.pointer_mut(pointer).unwrap() = value;
    report
}

fn check_report(benchmark: Value, faults: &str) -> Report {
    let mut report = Report::default();
    let benchmark = serde_json::from_value(benchmark).unwrap();
    check_benchmark(&benchmark, 1010.0..1190.0, &parse_faults(faults).unwrap(), &mut report);
    report
}

fn list_violations(faults: &str, pointer: &str, value: Value) -> Vec<Guarantee> {
    check_report(build_report(pointer, value), faults).violations.into_keys().collect()
}

/// Returns the violations that only the strict check finds. The other check must find none.
#[track_caller]
fn list_strict_violations(benchmark: Value, faults: &str) -> Vec<Guarantee> {
    assert!(check_report(benchmark.clone(), faults).violations.is_empty());
    let mut report = Report::default();
    let benchmark = serde_json::from_value(benchmark).unwrap();
    check_benchmark_strictly(&benchmark, 1010.0..1190.0, &parse_faults(faults).unwrap(), &mut report).unwrap();
    report.violations.into_keys().collect()
}

/// Each case is a second of the window, one of its fields, that field's value, and the expected violation.
#[track_caller]
fn check_cases(faults: &str, cases: &[(usize, &str, u64, Option<Guarantee>)]) {
    for &(second, field, value, expected) in cases {
        let actual = list_violations(faults, &format!("/series/{second}/{field}"), value.into());
        assert_eq!(actual, expected.as_slice(), "{field} = {value} in second {second}");
    }
}

#[test]
fn apply_the_healthy_limits_without_a_fault() {
    check_cases(
        "",
        &[
            (50, DELIVERY, 2_000, None),
            (50, DELIVERY, 2_001, Some(DeliveryDeadline)),
            (3, DELIVERY, 2_001, Some(DeliveryDeadline)),
            (50, ACKNOWLEDGEMENT, 10_000, None),
            (50, ACKNOWLEDGEMENT, 10_001, Some(Availability)),
            (50, DISCONNECTS, 1, Some(Availability)),
        ],
    );
    assert_eq!(list_violations("", "/drain_series/0/latency_ms/max", json!(2_001)), [DeliveryDeadline]);
}

#[test]
fn allow_10_seconds_after_a_fault_and_nothing_before_it() {
    check_cases(
        "1050.5 1056.5 isolate gateway-0",
        &[
            (65, DELIVERY, 15_000, None),
            (66, DELIVERY, 15_000, Some(DeliveryDeadline)),
            (52, DELIVERY, 5_000, Some(DeliveryDeadline)),
            (65, ACKNOWLEDGEMENT, 15_000, None),
            (66, ACKNOWLEDGEMENT, 15_000, Some(Availability)),
            (49, DISCONNECTS, 1, Some(Availability)),
            (50, DISCONNECTS, 1, None),
            (65, DISCONNECTS, 1, None),
            (66, DISCONNECTS, 1, Some(Availability)),
        ],
    );
}

#[test]
fn allow_60_seconds_after_a_cold_start() {
    for (field, guarantee) in
        [(DELIVERY, DeliveryDeadline), (ACKNOWLEDGEMENT, Availability), (DISCONNECTS, Availability)]
    {
        check_cases(
            "1050.5 1053.5 kind=cold-start",
            &[(112, field, 60_000, None), (113, field, 60_000, Some(guarantee))],
        );
    }
}

#[test]
fn allow_only_the_tabs_40_seconds_after_a_gateway_vanishes() {
    check_cases(
        "1050.5 1050.5 kind=silent-gateway destroy gateway-2",
        &[
            (89, DELIVERY, 41_943, None),
            (90, DELIVERY, 41_943, Some(DeliveryDeadline)),
            (89, DISCONNECTS, 1, None),
            (90, DISCONNECTS, 1, Some(Availability)),
            (62, ACKNOWLEDGEMENT, 11_000, Some(Availability)),
        ],
    );
}

#[test]
fn report_each_failed_check_of_the_benchmark() {
    for (pointer, value, expected) in [
        ("/wrong_result_count", json!(1), Guarantee::ExactResult),
        ("/lost_commit_count", json!(1), Guarantee::Durability),
        ("/missing_delivery_count", json!(1), DeliveryDeadline),
        ("/unnecessary_reset_count", json!(1), Guarantee::ForbiddenReset),
        ("/failures", json!(["1 aborted workers"]), BenchmarkRun),
        ("/verified_result_count", json!(0), BenchmarkRun),
    ] {
        assert_eq!(list_violations("1000 1180", pointer, value), [expected], "{pointer}");
    }
}

#[test]
fn require_a_window_that_covers_the_history_and_every_recovery() {
    for (faults, start_unix_time) in [("", 1011), ("", 989), ("1170 1170 kind=silent-gateway", 1000)] {
        assert_eq!(list_violations(faults, "/start_unix_time", json!(start_unix_time)), [BenchmarkRun]);
    }
}

#[test]
fn list_every_late_second_once_on_the_clock_of_the_history() {
    let mut benchmark = build_report("/series/20/latency_ms/max", json!(3_000));
    (20..27).for_each(|second| benchmark["series"][second][DISCONNECTS] = json!(1));
    let times: Vec<_> = check_report(benchmark, "").late_benchmark_seconds.iter().map(|second| second.time).collect();
    assert_eq!(times, [10.0, 11.0, 12.0, 13.0, 14.0, 15.0, 16.0]);
}

#[test]
fn refuse_malformed_faults_and_reports() {
    for line in ["1", "1 x", "2 1", "1 inf", "1 2 kind=unknown"] {
        assert!(parse_faults(line).is_err(), "{line}");
    }
    assert!(serde_json::from_value::<BenchmarkReport>(build_report("/series/0/latency_ms", json!({}))).is_err());
}

#[test]
fn excuse_tabs_in_the_strict_check_only_if_some_lack_healthy_nodes() {
    for (nodes, is_excused) in [
        ("nodes=log@a,primary@a,engine@a", false),
        ("nodes=engine@a,engine@b", true),
        ("nodes=gateway@a", true),
        ("", true),
    ] {
        for (field, value, violation) in [(DELIVERY, 2_001, DeliveryDeadline), (DISCONNECTS, 1, Availability)] {
            let faults = format!("1050 1056 {nodes}");
            let benchmark = build_report(&format!("/series/54/{field}"), json!(value));
            let expected = if is_excused { vec![] } else { vec![violation] };
            assert_eq!(list_strict_violations(benchmark, &faults), expected, "{faults}");
        }
    }
}

#[test]
fn hold_the_tabs_of_a_healthy_gateway_to_their_limits_during_the_fault_of_another() {
    for (field, gateway_field, value, violation) in
        [(DELIVERY, "latency_max_ms", 2_001, DeliveryDeadline), (DISCONNECTS, DISCONNECTS, 1, Availability)]
    {
        let mut benchmark = build_report(&format!("/series/54/{field}"), json!(value));
        benchmark["series"][54]["gateways"][1][gateway_field] = json!(value);
        for (nodes, expected) in [("gateway@a", vec![violation]), ("gateway@b", vec![]), ("log@a,log@c", vec![])] {
            let faults = format!("1050 1056 nodes={nodes}");
            assert_eq!(list_strict_violations(benchmark.clone(), &faults), expected, "{faults}");
        }
    }
}
