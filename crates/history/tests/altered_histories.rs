//! Shows that the checker accepts a correct history, and names the right guarantee after each alteration of it.

use livejoin_history::check::{Guarantee, check_history, check_history_strictly, parse_faults};
use livejoin_history::event::Entry;
use serde_json::{Value, json};

/// Entries with a label each, by which a test selects what to alter.
struct History(Vec<(&'static str, Value)>);

impl History {
    fn add_event(&mut self, label: &'static str, time: f64, event: Value) {
        self.0.push((label, json!({"time": time, "event": event})));
    }

    fn add_commit(&mut self, label: &'static str, time: f64, key: i64, version: [u64; 2], mut operations: Vec<Value>) {
        operations.push(json!({"op": "insert", "table": "receipts", "row": {"id": key, "team_id": 0}}));
        self.add_event("", time, json!({"transaction_sent": {"writer": 1, "key": key, "operations": operations}}));
        let response = json!({"status": 200, "body": {"version": version}});
        self.add_event(label, time, json!({"transaction_answered": {"writer": 1, "response": response}}));
    }

    fn add_sent_message(&mut self, time: f64, message: Value) {
        self.add_event("", time, json!({"message_sent": {"tab": 0, "message": message}}));
    }

    /// `text` stays JSON until `list_violations`, so that tests can alter it.
    fn add_received_message(&mut self, label: &'static str, time: f64, message: Value) {
        self.add_event(label, time, json!({"message_received": {"tab": 0, "text": message}}));
    }

    fn add_query(&mut self, label: &'static str, time: f64, team_id: i64, request: Value, body: Value) {
        let event = json!({"sent_time": time, "claims": {"team_id": team_id, "user_id": 0}, "request": request,
                           "url": "http://a:7400/v1/query", "response": {"status": 200, "body": body}});
        self.add_event(label, time, json!({"query_answered": event}));
    }

    fn get_entry(&mut self, label: &str) -> &mut Value {
        &mut self.0.iter_mut().find(|(entry_label, _)| *entry_label == label).unwrap().1
    }

    /// Returns the received message, or the body of the response.
    fn get_payload(&mut self, label: &str) -> &mut Value {
        let event = self.get_entry(label)["event"].as_object_mut().unwrap().values_mut().next().unwrap();
        if event.get("text").is_some() { &mut event["text"] } else { &mut event["response"]["body"] }
    }

    fn remove_entry(&mut self, label: &str) {
        self.0.retain(|(entry_label, _)| *entry_label != label);
    }

    fn list_violations(self, fault_intervals: &[(f64, f64)]) -> Vec<Guarantee> {
        check_history(&self.into_entries(), fault_intervals).unwrap().violations.into_keys().collect()
    }

    /// Returns the violations that only the strict check finds. The other check must find none.
    #[track_caller]
    fn list_strict_violations(self, faults_text: &str) -> Vec<Guarantee> {
        let entries = self.into_entries();
        let faults = parse_faults(faults_text).unwrap();
        let intervals: Vec<_> = faults.iter().map(|fault| fault.get_interval()).collect();
        let report = check_history(&entries, &intervals).unwrap();
        assert!(report.violations.is_empty(), "{faults_text}: {report:#?}");
        check_history_strictly(&entries, &faults).unwrap().violations.into_keys().collect()
    }

    fn into_entries(self) -> Vec<Entry> {
        let convert_entry = |(_, mut entry): (&str, Value)| {
            if let Some(text) = entry.pointer_mut("/event/message_received/text") {
                *text = text.to_string().into();
            }
            serde_json::from_value::<Entry>(entry).unwrap()
        };
        let mut entries: Vec<Entry> = self.0.into_iter().map(convert_entry).collect();
        entries.sort_by(|left, right| left.time.total_cmp(&right.time));
        entries
    }
}

fn build_transfer(balance: i64) -> Vec<Value> {
    let build_update =
        |id, balance| json!({"op": "update", "table": "accounts", "key": {"id": id}, "set": {"balance": balance}});
    vec![build_update(1, balance), build_update(2, -balance)]
}

/// One tab with a guarded and an ordered subscription sees a transfer, a resume, a rewind and a revocation.
fn build_history() -> History {
    let mut history = History(Vec::new());
    let connected =
        json!({"connected": {"tab": 0, "url": "ws://a:7400/v1/live", "claims": {"team_id": 0, "user_id": 0}}});
    let balance_columns = json!([{"name": "id"}, {"name": "balance"}]);
    let receipt_columns = json!([{"name": "id"}]);
    let mut subscriptions = json!([{"id": 1, "query": "team_balances"}, {"id": 2, "query": "recent_receipts"}]);
    let build_account =
        |id| json!({"op": "insert", "table": "accounts", "row": {"id": id, "team_id": 0, "name": "", "balance": 0}});
    let member = json!({"op": "insert", "table": "members", "row": {"id": 1, "team_id": 0, "user_id": 0}});

    history.add_event("", 0.0, json!({"started": {"format_version": 2, "unix_time": 0.0}}));
    history.add_commit("", 1.0, 1, [1, 1], vec![build_account(1), build_account(2), member]);
    history.add_event("", 2.0, connected.clone());
    history.add_sent_message(2.0, json!({"type": "subscribe", "subscriptions": subscriptions}));
    history.add_received_message(
        "",
        2.0,
        json!({"type": "subscribed", "version": [1, 1], "results": [
        {"id": 1, "columns": balance_columns, "insert": {"a": [1, 0], "b": [2, 0]}},
        {"id": 2, "columns": receipt_columns, "insert": {"r1": [1]}, "index": {"r1": 0}}]}),
    );

    history.add_commit("", 10.0, 2, [1, 2], build_transfer(5));
    history.add_received_message(
        "transfer",
        10.1,
        json!({"type": "update", "version": [1, 2], "results": [
        {"id": 1, "update": {"a": {"balance": 5}, "b": {"balance": -5}}},
        {"id": 2, "insert": {"r2": [2]}, "index": {"r2": 0}}]}),
    );
    history.add_commit("retry", 14.0, 2, [1, 2], build_transfer(5));
    history.add_query(
        "query",
        15.0,
        0,
        json!({"query": "team_balances", "minimum_version": [1, 2]}),
        json!({"version": [1, 2], "rows": [[2, -5], [1, 5]]}),
    );

    history.add_event("disconnect", 20.0, json!({"disconnected": {"tab": 0, "reason": "churn"}}));
    history.add_commit("offline commit", 21.0, 3, [1, 3], Vec::new());
    history.add_event("reconnect", 25.0, connected);
    for subscription in subscriptions.as_array_mut().unwrap() {
        subscription["resume"] = json!({"handle": "", "version": [1, 2]});
    }
    history.add_sent_message(25.0, json!({"type": "subscribe", "subscriptions": subscriptions}));
    history.add_received_message(
        "resume",
        25.0,
        json!({"type": "subscribed", "version": [1, 3], "results": [
        {"id": 1, "resumed": true}, {"id": 2, "resumed": true, "insert": {"r3": [3]}, "index": {"r3": 0}}]}),
    );

    history.add_event("rewind request", 30.0, json!({"rewind_sent": {"target": [1, 2]}}));
    history.add_event("", 30.0, json!({"fork_answered": {"response": {"status": 200, "body": {"version": [2, 2]}}}}));
    history.add_received_message("reset", 30.1, json!({"type": "update", "version": [2, 2], "results": [
        {"id": 2, "reset": "rewind", "columns": receipt_columns, "insert": {"r1": [1], "r2": [2]}, "index": {"r2": 0, "r1": 1}}]}));
    history.add_sent_message(31.0, json!({"type": "sync", "version": [2, 2]}));

    history.add_commit("", 40.0, 4, [2, 3], vec![json!({"op": "delete", "table": "members", "key": {"id": 1}})]);
    history.add_received_message(
        "forbidden",
        40.1,
        json!({"type": "error", "id": 1, "code": "forbidden", "message": ""}),
    );
    history.add_received_message(
        "last update",
        40.1,
        json!({"type": "update", "version": [2, 3], "results": [
        {"id": 2, "insert": {"r4": [4]}, "index": {"r4": 0}}]}),
    );

    let status = json!({"status": 200, "body": {"version": [2, 3], "forks": [[2, 2]]}});
    history.add_event("", 60.0, json!({"status_answered": {"sent_time": 60.0, "response": status}}));
    for team_id in 0..48 {
        let rows = if team_id == 0 { json!([[1], [2], [4]]) } else { json!([]) };
        history.add_query(
            "receipts",
            60.0,
            team_id,
            json!({"query": "all_receipts"}),
            json!({"version": [2, 3], "rows": rows}),
        );
    }
    history.add_event("", 60.0, json!({"finished": {"tab_count": 1}}));
    history
}

#[track_caller]
fn check_alteration(expected: Guarantee, alter: impl FnOnce(&mut History)) {
    let mut history = build_history();
    alter(&mut history);
    let violations = history.list_violations(&[]);
    assert!(violations.contains(&expected), "expected {expected:?}, found {violations:?}");
}

/// Replaces the member at the JSON pointer `pointer` in the payload of the entry `label`.
#[track_caller]
fn check_replacement(expected: Guarantee, label: &str, pointer: &str, value: Value) {
    check_alteration(expected, |history| *history.get_payload(label).pointer_mut(pointer).unwrap() = value);
}

#[test]
fn accept_correct_history() {
    assert_eq!(build_history().list_violations(&[]), []);
}

#[test]
fn detect_wrong_results() {
    let expected = Guarantee::ExactResult;
    check_replacement(expected, "transfer", "/results/0/update/a/balance", json!(6));
    check_replacement(expected, "transfer", "/results/1/index/r2", json!(1));
    check_replacement(expected, "query", "/rows", json!([[1, 5]]));
}

#[test]
fn detect_partial_transactions() {
    check_replacement(Guarantee::ExactResult, "transfer", "/results/0/update", json!({"a": {"balance": 5}}));
    check_alteration(Guarantee::ExactResult, |history| {
        history.get_payload("transfer")["results"].as_array_mut().unwrap().remove(0);
    });
}

#[test]
fn detect_versions_that_do_not_increase() {
    check_replacement(Guarantee::IncreasingVersions, "transfer", "/version", json!([1, 1]));
    check_replacement(Guarantee::IncreasingVersions, "resume", "/version", json!([1, 1]));
    check_replacement(Guarantee::IncreasingVersions, "resume", "/version", json!([1, 2]));
}

#[test]
fn detect_gap_and_duplicate_in_resume() {
    check_replacement(Guarantee::ExactResult, "resume", "/results/1", json!({"id": 2, "resumed": true}));
    let duplicate = json!({"id": 2, "resumed": true, "insert": {"r2": [2], "r3": [3]}, "index": {"r3": 0, "r2": 1}});
    check_replacement(Guarantee::ExactDifference, "resume", "/results/1", duplicate);
}

#[test]
fn detect_lost_and_resurrected_commits() {
    check_replacement(Guarantee::Durability, "receipts", "/rows", json!([[1], [4]]));
    check_replacement(Guarantee::Durability, "receipts", "/rows", json!([[1], [2], [3], [4]]));
    check_alteration(Guarantee::Durability, |history| history.remove_entry("rewind request"));
}

#[test]
fn detect_repeated_and_misordered_commits() {
    check_replacement(Guarantee::Idempotency, "retry", "/version", json!([1, 9]));
    check_replacement(Guarantee::CommitOrder, "offline commit", "/version", json!([1, 2]));
}

#[test]
fn detect_late_and_missing_deliveries() {
    check_alteration(Guarantee::DeliveryDeadline, |history| history.get_entry("transfer")["time"] = json!(12.1));
    check_alteration(Guarantee::DeliveryDeadline, |history| history.remove_entry("last update"));
}

#[test]
fn allow_delay_only_until_recovery_limit() {
    for (time, expected) in [(50.9, vec![]), (51.1, vec![Guarantee::DeliveryDeadline])] {
        let mut history = build_history();
        history.get_entry("last update")["time"] = json!(time);
        assert_eq!(history.list_violations(&[(39.0, 41.0)]), expected);
    }
}

#[test]
fn detect_missing_reset() {
    check_replacement(Guarantee::RequiredReset, "reset", "/results/0", json!({"id": 2, "delete": ["r3"]}));
}

#[test]
fn detect_forbidden_resets() {
    let build_reset = |reason| json!({"id": 1, "reset": reason, "insert": {"a": [1, 5], "b": [2, -5]}});
    check_replacement(Guarantee::ForbiddenReset, "resume", "/results/0", build_reset("expired"));
    check_replacement(Guarantee::ForbiddenReset, "transfer", "/results/0", build_reset("rewind"));
    check_alteration(Guarantee::ForbiddenReset, |history| {
        history.get_payload("reset")["results"].as_array_mut().unwrap().push(build_reset("rewind"));
    });
}

/// Returns the violations after `result` replaces the last result of the entry `label`. The tab requests resets as
/// differences at `hello_time`: 2.0 on its first connection, and 25.0 on the one that sees the rewind.
fn list_encoding_violations(hello_time: Option<f64>, label: &str, result: Value) -> Vec<Guarantee> {
    let mut history = build_history();
    if let Some(time) = hello_time {
        history.add_sent_message(time, json!({"type": "hello", "reset_differences": true}));
    }
    *history.get_payload(label)["results"].as_array_mut().unwrap().last_mut().unwrap() = result;
    history.list_violations(&[])
}

fn build_reset_difference(deleted_key: &str) -> Value {
    json!({"id": 2, "reset": "rewind", "difference": true, "delete": [deleted_key]})
}

#[test]
fn accept_both_reset_encodings_on_request() {
    let whole_result = build_history().get_payload("reset")["results"][0].clone();
    for result in [build_reset_difference("r3"), whole_result] {
        assert_eq!(list_encoding_violations(Some(25.0), "reset", result), []);
    }
}

#[test]
fn detect_reset_difference_without_request_on_its_connection() {
    for hello_time in [None, Some(2.0)] {
        let violations = list_encoding_violations(hello_time, "reset", build_reset_difference("r3"));
        assert_eq!(violations, [Guarantee::ExactDifference]);
    }
}

#[test]
fn detect_invalid_reset_encodings() {
    let (rows, indexes) = (json!({"r1": [1], "r2": [2]}), json!({"r2": 0, "r1": 1}));
    let cases = [
        (Guarantee::ExactResult, "reset", build_reset_difference("r2")),
        (Guarantee::ExactDifference, "reset", json!({"id": 2, "reset": "rewind", "columns": [], "delete": ["r3"]})),
        (Guarantee::ExactDifference, "reset", json!({"id": 2, "reset": "rewind", "insert": rows, "index": indexes})),
        (
            Guarantee::ExactDifference,
            "reset",
            json!({"id": 2, "reset": "rewind", "difference": true, "insert": rows, "index": indexes}),
        ),
        (
            Guarantee::ExactDifference,
            "reset",
            json!({"id": 2, "reset": "expired", "difference": true, "delete": ["r3"]}),
        ),
        (
            Guarantee::ExactDifference,
            "last update",
            json!({"id": 2, "difference": true, "insert": {"r4": [4]}, "index": {"r4": 0}}),
        ),
    ];
    for (expected, label, result) in cases {
        let violations = list_encoding_violations(Some(25.0), label, result.clone());
        assert!(violations.contains(&expected), "expected {expected:?} for {result}, found {violations:?}");
    }
}

#[test]
fn detect_reset_difference_in_subscribed() {
    let mut history = build_history();
    history.add_event("", 29.0, json!({"disconnected": {"tab": 0, "reason": "churn"}}));
    history.add_event("", 29.0, json!({"connected": {"tab": 0, "url": "", "claims": {"team_id": 0, "user_id": 0}}}));
    history.add_sent_message(29.0, json!({"type": "hello", "reset_differences": true}));
    let subscriptions = [(1, "team_balances"), (2, "recent_receipts")]
        .map(|(id, query)| json!({"id": id, "query": query, "resume": {"handle": "", "version": [1, 3]}}));
    history.add_sent_message(29.0, json!({"type": "subscribe", "subscriptions": subscriptions}));
    let results = [json!({"id": 1, "resumed": true}), build_reset_difference("r3")];
    *history.get_payload("reset") = json!({"type": "subscribed", "version": [2, 2], "results": results});
    assert_eq!(history.list_violations(&[]), [Guarantee::ExactDifference]);
}

#[test]
fn detect_forbidden_reset_difference() {
    check_alteration(Guarantee::ForbiddenReset, |history| {
        history.add_sent_message(25.0, json!({"type": "hello", "reset_differences": true}));
        let result = json!({"id": 1, "reset": "rewind", "difference": true});
        history.get_payload("reset")["results"].as_array_mut().unwrap().push(result);
    });
}

#[test]
fn detect_guard_errors() {
    check_alteration(Guarantee::Guard, |history| history.remove_entry("forbidden"));
    check_alteration(Guarantee::Guard, |history| history.get_entry("forbidden")["time"] = json!(35.0));
}

#[test]
fn detect_stale_reads_and_unanswered_syncs() {
    check_replacement(Guarantee::ReadYourWrites, "query", "", json!({"version": [1, 1], "rows": [[1, 0], [2, 0]]}));
    check_alteration(Guarantee::ReadYourWrites, |history| history.add_sent_message(35.0, json!({"version": [2, 3]})));
    for message_type in ["rewound", "outcome_unknown"] {
        check_alteration(Guarantee::ReadYourWrites, |history| {
            history.add_received_message("", 16.0, json!({"type": message_type, "version": [1, 2]}));
        });
    }
}

#[test]
fn detect_unavailability() {
    check_alteration(Guarantee::Availability, |history| history.remove_entry("receipts"));
    check_alteration(Guarantee::Availability, |history| {
        history.add_event("", 50.0, json!({"disconnected": {"tab": 0, "reason": "end of stream"}}));
    });
}

#[test]
fn hold_a_tab_with_healthy_nodes_to_the_delivery_limit_during_a_fault() {
    for (faults_text, is_excused) in [
        ("39 41 nodes=gateway@b", false),
        ("39 41 nodes=log@a,primary@a,primary@b,engine@a", false),
        ("37 38 nodes=engine@a\n39 41 nodes=engine@a", false),
        ("20 21 nodes=engine@a\n39 41 nodes=engine@b", false),
        // The first engine has recovered at 42.5 s.
        ("32 32.5 nodes=engine@a\n39 41 nodes=engine@b", false),
        ("37 38 nodes=engine@a\n39 41 nodes=engine@b", true),
        ("39 41 nodes=log@a,log@b", true),
        ("39 41 kind=silent-gateway nodes=gateway@A a comment", true),
        ("39 41", true),
    ] {
        let mut history = build_history();
        history.get_entry("last update")["time"] = json!(43.0);
        let expected = if is_excused { vec![] } else { vec![Guarantee::DeliveryDeadline] };
        assert_eq!(history.list_strict_violations(faults_text), expected, "{faults_text}");
    }
}

#[test]
fn judge_a_tab_by_the_gateway_of_its_current_connection() {
    for (host, expected) in [("a", vec![Guarantee::DeliveryDeadline]), ("b", vec![])] {
        let mut history = build_history();
        history.get_entry("reconnect")["event"]["connected"]["url"] = json!("ws://b:7400/v1/live");
        history.get_entry("last update")["time"] = json!(43.0);
        assert_eq!(history.list_strict_violations(&format!("39 41 nodes=gateway@{host}")), expected);
    }
}

#[test]
fn detect_a_late_sync_on_healthy_nodes_during_a_fault() {
    for (host, expected) in [("a", vec![]), ("b", vec![Guarantee::ReadYourWrites])] {
        let mut history = build_history();
        history.add_sent_message(35.0, json!({"type": "sync", "version": [2, 3]}));
        assert_eq!(history.list_strict_violations(&format!("34 36 nodes=gateway@{host}")), expected);
    }
}

#[test]
fn detect_a_healthy_gateway_that_closes_or_refuses_a_connection_during_a_fault() {
    for (host, expected) in [("a", vec![]), ("b", vec![Guarantee::Availability])] {
        let faults_text = format!("19 21 nodes=gateway@{host}");
        let mut history = build_history();
        history.get_entry("disconnect")["event"]["disconnected"]["reason"] = json!("end of stream");
        assert_eq!(history.list_strict_violations(&faults_text), expected);

        let mut history = build_history();
        let failure = json!({"tab": 0, "url": "ws://a:7410/v1/live", "start_time": 22.0, "reason": "status 503"});
        history.add_event("", 22.0, json!({"connect_failed": failure}));
        assert_eq!(history.list_strict_violations(&faults_text), expected);
    }
}

#[test]
fn excuse_a_failed_connection_long_after_a_fault_only_if_it_destroyed_the_gateway() {
    for (faults_text, expected) in [
        ("5 5 kind=destroyed-gateway nodes=gateway@b", vec![]),
        ("5 5 kind=silent-gateway nodes=gateway@b", vec![Guarantee::Availability]),
        ("5 5 kind=destroyed-gateway nodes=gateway@c", vec![Guarantee::Availability]),
        ("25 25 kind=destroyed-gateway nodes=gateway@b", vec![Guarantee::Availability]),
    ] {
        let mut history = build_history();
        let failure = json!({"tab": 0, "url": "ws://b:7400/v1/live", "start_time": 20.0, "reason": "timeout"});
        history.add_event("", 24.0, json!({"connect_failed": failure}));
        assert_eq!(history.list_strict_violations(faults_text), expected, "{faults_text}");
    }
}

#[test]
fn detect_a_late_resume_after_a_lost_connection() {
    for (end_time, expected) in [(15.1, vec![]), (14.9, vec![Guarantee::ResumeDeadline])] {
        let mut history = build_history();
        history.get_entry("disconnect")["event"]["disconnected"]["reason"] = json!("no answer to a probe");
        assert_eq!(history.list_strict_violations(&format!("13 {end_time} nodes=gateway@a")), expected);
    }
}

#[test]
fn end_the_wait_for_a_resume_when_the_tab_chooses_to_disconnect() {
    let resumes = [(1, "team_balances"), (2, "recent_receipts")]
        .map(|(id, query)| json!({"id": id, "query": query, "resume": {"handle": "", "version": [1, 2]}}));
    for (time, expected) in [(22.9, vec![]), (23.1, vec![Guarantee::ResumeDeadline])] {
        let mut history = build_history();
        let connected = history.get_entry("reconnect")["event"].clone();
        let churn = history.get_entry("disconnect")["event"].clone();
        history.get_entry("disconnect")["event"]["disconnected"]["reason"] = json!("no answer to a probe");
        history.add_event("", time, connected);
        history.add_sent_message(time, json!({"type": "subscribe", "subscriptions": resumes}));
        history.add_event("", time, churn);
        assert_eq!(history.list_strict_violations("11 13 nodes=gateway@a"), expected);
    }
}

#[test]
fn refuse_invalid_nodes_of_a_fault() {
    for fields in ["nodes=", "nodes=log", "nodes=log@", "nodes=proxy@a", "nodes=log@a kind=cold-start"] {
        assert!(parse_faults(&format!("1 2 {fields}")).is_err(), "{fields}");
    }
}

#[test]
fn require_an_answer_to_a_one_shot_query_during_the_fault_of_one_log_server() {
    let build_altered_history = || {
        let mut history = build_history();
        history.get_entry("query")["event"]["query_answered"]["response"] =
            json!({"status": 503, "body": {"error": {"code": "unavailable"}}});
        history
    };
    assert_ne!(build_altered_history().list_violations(&[]), []);
    assert_eq!(build_altered_history().list_strict_violations("14 16 nodes=log@a"), [Guarantee::Availability]);
    assert_eq!(build_altered_history().list_strict_violations("14 16 nodes=log@a,log@b"), []);
    assert_eq!(build_altered_history().list_strict_violations("14 16 nodes=gateway@a"), []);
}

#[test]
fn require_an_answer_to_a_one_shot_query_during_the_fault_of_another_gateway() {
    let mut history = build_history();
    history.get_entry("query")["event"]["query_answered"]["response"] =
        json!({"status": 503, "body": {"error": {"code": "unavailable"}}});
    let violations = history.list_strict_violations("14 16 nodes=gateway@b");
    assert_ne!(violations, [], "F1: the fault of another gateway excuses a failed one-shot query");
}

#[test]
fn require_a_timely_acknowledgement_during_the_fault_of_an_engine_or_gateway() {
    for (nodes, expected) in
        [("engine@a,gateway@a", vec![Guarantee::Availability]), ("log@a", vec![]), ("primary@a", vec![])]
    {
        let mut history = build_history();
        history.add_commit("late retry", 45.0, 2, [1, 2], build_transfer(5));
        history.get_entry("late retry")["time"] = json!(55.5);
        assert_eq!(history.list_strict_violations(&format!("45 46 nodes={nodes}")), expected, "{nodes}");
    }
}
