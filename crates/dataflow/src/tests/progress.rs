//! Frontier gating, lagging inputs, fairness and the cost of idle instances.

use livejoin_data::Change;

use super::database::get_record_version;
use super::fixture::{Fixture, compile_application};
use crate::{DataflowError, Limits};

const QUERIES: &str = "
-- name: assignees
SELECT i.id, u.name FROM issues i JOIN users u ON u.team_id = i.team_id AND u.id = i.assignee_id
WHERE i.team_id = :team AND i.project_id = :project;
-- name: issue_count
SELECT COUNT(*) FROM issues WHERE team_id = :team;
-- name: labels
SELECT l.name FROM issue_labels il JOIN labels l ON l.id = il.label_id WHERE il.team_id = :team;";

const ISSUE_IDS: &str = "-- name: issue_ids\nSELECT id FROM issues WHERE team_id = :team ORDER BY id;";

fn create_fixture() -> Fixture {
    Fixture::new(compile_application(QUERIES), Limits::default())
}

/// Commits `record_count` renames of one issue's assignee and project, and delivers them to all inputs but `users`.
fn commit_while_users_lag(fixture: &mut Fixture, record_count: usize) {
    for record in 0..record_count {
        fixture.database.commit(&format!("put users 7 1 name{record}; put issues 1 1 {} 7", record % 2));
        fixture.deliver_except(&fixture.list_inputs("users"));
        fixture.run_until_idle();
    }
}

#[test]
fn emit_nothing_while_one_frontier_is_withheld() {
    let mut fixture = create_fixture();
    let (joined, count) =
        (fixture.subscribe("assignees", "team=1 project=1"), fixture.subscribe("issue_count", "team=1"));
    commit_while_users_lag(&mut fixture, 200);
    assert!((0..1000).all(|_| !fixture.step(usize::MAX)));
    assert!(fixture.subscriptions[&joined].deltas.is_empty());
    assert_eq!(fixture.dataflow.get_view_version(joined, &fixture.get_frontiers()), Some(get_record_version(0)));
    assert_eq!(fixture.dataflow.get_view_version(count, &fixture.get_frontiers()), Some(get_record_version(200)));

    fixture.commit("");
    assert_eq!(fixture.subscriptions[&joined].deltas.len(), 199);
    assert_eq!(fixture.format_result(joined), "1 name199");
}

#[test]
fn apply_overdue_records_as_one() {
    let mut fixture = create_fixture();
    let joined = fixture.subscribe("assignees", "team=1 project=1");
    commit_while_users_lag(&mut fixture, 200);
    fixture.dataflow.set_overdue_version(get_record_version(200));
    fixture.commit("");
    assert!(fixture.subscriptions[&joined].deltas.len() <= 8, "a gap ends at each power of two at most once");
    assert_eq!(fixture.format_result(joined), "1 name199");
}

#[test]
fn store_pending_updates_once_for_any_number_of_views() {
    let measure_pending_bytes = |view_count: usize| {
        let mut fixture = create_fixture();
        (0..view_count).for_each(|project| _ = fixture.subscribe("assignees", &format!("team=1 project={project}")));
        commit_while_users_lag(&mut fixture, 20);
        let pending_plans: Vec<_> = fixture.dataflow.list_pending_plans(&fixture.get_frontiers()).collect();
        assert_eq!(pending_plans.len(), 1);
        fixture.dataflow.get_history_bytes()
    };
    assert_eq!(measure_pending_bytes(1), measure_pending_bytes(100));
}

#[test]
fn invalidate_only_the_plan_that_lags_beyond_the_history_budget() {
    let mut fixture = create_fixture();
    let (joined, count) =
        (fixture.subscribe("assignees", "team=1 project=1"), fixture.subscribe("issue_count", "team=1"));
    commit_while_users_lag(&mut fixture, 100);
    fixture.dataflow.compact(get_record_version(0), 1000);
    assert!(fixture.dataflow.get_history_bytes() <= 1000);

    fixture.commit("");
    assert_eq!(fixture.invalidated_views, [joined]);
    assert!(fixture.check_resume(count, 100) && !fixture.check_resume(count, 1));
    let joined = fixture.subscribe("assignees", "team=1 project=1");
    assert_eq!(fixture.format_result(joined), "1 name99");
}

#[test]
fn refuse_changes_at_or_below_the_newest_version() {
    let mut fixture = create_fixture();
    fixture.subscribe("issue_count", "team=1");
    fixture.commit("put issues 1 1");
    let (input, version) = (fixture.list_inputs("issues")[0], get_record_version(1));
    let change = Change { position: version.position, key: b"", row: None };
    assert_eq!(
        fixture.dataflow.apply_changes(input, get_record_version(0), version, [change]),
        Err(DataflowError::UpdateBelowFrontier { input, version, newest_version: version }),
    );
}

#[test]
fn activate_only_the_partitions_that_read_a_changed_row_of_a_replicated_table() {
    let mut fixture = create_fixture();
    fixture.commit("put issue_labels 1 1 2; put issue_labels 2 2 3");
    let views = ["team=2", "team=3"].map(|arguments| fixture.subscribe("labels", arguments));
    for (statement, expected_plan_count) in [("put labels 9 unread", 0), ("put labels 1 bug", 1)] {
        fixture.database.commit(statement);
        fixture.deliver_except(&[]);
        assert_eq!(fixture.dataflow.list_pending_plans(&fixture.get_frontiers()).count(), expected_plan_count);
    }
    fixture.run_until_idle();
    assert_eq!(views.map(|view| fixture.format_result(view)), ["bug", ""]);
}

#[test]
fn skip_the_unwatched_updates_of_a_replicated_table_while_lagging() {
    let measure_work = |unread_record_count: usize| {
        let mut fixture = create_fixture();
        fixture.commit("put issue_labels 1 1 2");
        let view = fixture.subscribe("labels", "team=2");
        let unread_rows: String = (10..10 + unread_record_count).map(|id| format!("put labels {id} unread;")).collect();
        fixture.database.commit(&format!("{unread_rows} put labels 1 bug"));
        fixture.database.commit("put issue_labels 1 2 2");
        (0..unread_record_count).for_each(|record| fixture.database.commit(&format!("put labels 9 name{record}")));
        // The plan starts to watch this key only after the update has arrived.
        fixture.database.commit("put labels 2 bug");
        fixture.commit("");
        assert_eq!(fixture.format_result(view), "bug; bug");
        fixture.dataflow.get_processed_row_count(fixture.subscriptions[&view].query.fingerprint)
    };
    assert_eq!(measure_work(200), measure_work(20));
}

#[test]
fn yield_a_large_transaction_to_another_partition() {
    let mut fixture = create_fixture();
    let [large, small] = ["team=2", "team=3"].map(|arguments| fixture.subscribe("issue_count", arguments));
    fixture.database.commit(&(0..10_000).map(|id| format!("put issues {id} 2;")).collect::<String>());
    fixture.deliver_except(&[]);
    assert!(fixture.step(100));
    fixture.database.commit("put issues 10000 3");
    fixture.deliver_except(&[]);
    assert!(fixture.step(5000));
    assert_eq!([large, small].map(|view| fixture.format_result(view)), ["0", "1"]);
    fixture.run_until_idle();
    assert_eq!(fixture.format_result(large), "10000");
}

#[test]
fn yield_the_update_of_a_large_result_to_another_partition() {
    let mut fixture = Fixture::new(compile_application(ISSUE_IDS), Limits::default());
    let [large, small] = ["team=2", "team=3"].map(|arguments| fixture.subscribe("issue_ids", arguments));
    fixture.database.commit(&(0..300).map(|id| format!("put issues {id} 2;")).collect::<String>());
    fixture.deliver_except(&[]);
    let has_version = |fixture: &Fixture| fixture.dataflow.get_view_version(large, &fixture.get_frontiers()).is_some();
    while has_version(&fixture) {
        assert!(fixture.step(10), "expected a step to end within the update of the result");
    }
    fixture.database.commit("put issues 300 3");
    fixture.deliver_except(&[]);
    assert!(fixture.step(10) && fixture.step(10));
    assert_eq!((fixture.format_result(small).as_str(), has_version(&fixture)), ("300", false));
    fixture.run_until_idle();
    assert_eq!(fixture.subscriptions[&large].deltas.len(), 1);
    assert_eq!(fixture.dataflow.get_result(large).row_count, 300);
}

#[test]
fn keep_the_result_of_a_paused_plan_while_others_advance() {
    let mut fixture = Fixture::new(compile_application(ISSUE_IDS), Limits::default());
    let views = ["team=2", "team=3"].map(|arguments| fixture.subscribe("issue_ids", arguments));
    fixture.dataflow.set_paused_view(Some(views[0]));
    fixture.database.commit("put issues 1 2; put issues 2 3");
    fixture.deliver_except(&[]);
    assert!(fixture.step(usize::MAX));
    assert_eq!(views.map(|view| fixture.format_result(view)), ["", "2"]);
    fixture.dataflow.set_paused_view(None);
    assert!(!fixture.step(usize::MAX));
    assert_eq!(fixture.format_result(views[0]), "1");
}

#[test]
fn keep_the_records_of_a_paused_plan_while_its_past_result_is_evaluated() {
    let mut fixture = Fixture::new(compile_application(ISSUE_IDS), Limits::default());
    let view = fixture.subscribe("issue_ids", "team=2");
    let (plan, parameters) = (fixture.subscriptions[&view].get_plan(), fixture.subscriptions[&view].parameters.clone());
    fixture.dataflow.set_paused_view(Some(view));
    fixture.database.commit("put issues 1 2");
    fixture.deliver_except(&[]);
    assert_eq!(fixture.evaluate_at(plan, &parameters, get_record_version(1).position).unwrap().row_count, 1);
    fixture.dataflow.set_paused_view(None);
    fixture.run_until_idle();
    assert_eq!(fixture.format_result(view), "1");
}

#[test]
fn advance_every_instance_while_commits_exceed_the_fuel() {
    let mut fixture = Fixture::from_query("SELECT id, priority FROM issues WHERE team_id = :team");
    let views = ["team=2", "team=3"].map(|arguments| fixture.subscribe("main", arguments));
    assert_eq!(fixture.dataflow.get_statistics().instance_count, 2);
    for priority in 0..60 {
        fixture.database.commit(&format!("put issues 1 2 1 7 open {priority}; put issues 2 3 1 7 open {priority}"));
        fixture.deliver_except(&[]);
        fixture.step(1);
    }
    let delta_counts = views.map(|view| fixture.subscriptions[&view].deltas.len());
    assert!(delta_counts[0] >= 10 && delta_counts[0].abs_diff(delta_counts[1]) <= 1, "{delta_counts:?}");
}
