//! The memory of hydrations and of ended views.

use super::fixture::{Fixture, Residence};
use super::properties::{set_hydration_states, split_hydrations};
use crate::{HydrationState, Limits, ViewId};

const LARGE_ROW_COUNT: usize = 2000;
const JOIN: &str =
    "SELECT i.id, u.id FROM issues i LEFT JOIN users u ON u.id = i.assignee_id WHERE i.project_id = :project";
const USER_JOIN: &str = "SELECT i.id, u.id FROM issues i LEFT JOIN users u ON u.id = i.assignee_id AND u.id <> :user WHERE i.team_id = :team AND i.project_id = 1";

/// Project 1 is large, and project 2 has one issue.
fn create_fixture(sql: &str) -> Fixture {
    let mut fixture = Fixture::from_query(sql);
    fixture.residence = Residence::Stored;
    let issues: String = (1..=LARGE_ROW_COUNT).map(|id| format!("put issues {id} 1 1 7 open 0;")).collect();
    fixture.commit(&format!("{issues} put issues 0 1 2 7 open 0; put users 7 1"));
    fixture
}

/// Returns a view of the large project that has read some of its rows.
fn start_large_view(fixture: &mut Fixture) -> ViewId {
    let view = fixture.create_view("main", |_| "1".to_owned());
    while fixture.dataflow.list_hydrations().iter().all(|hydration| hydration.bytes == 0) {
        fixture.step(10);
        fixture.store.accept_requests(&mut fixture.dataflow);
        for (request, response) in std::mem::take(&mut fixture.store.responses) {
            fixture.dataflow.complete_read(&request, &response);
        }
    }
    view
}

#[test]
fn free_the_capacity_of_an_ended_view_beside_a_small_one() {
    let mut fixture = create_fixture(JOIN);
    let [large_view, small_view] = ["project=1", "project=2"].map(|arguments| fixture.subscribe("main", arguments));
    assert!(fixture.dataflow.get_statistics().row_capacity >= LARGE_ROW_COUNT);
    fixture.drop_view(large_view);
    fixture.run_until_idle();
    assert!(fixture.dataflow.get_statistics().row_capacity <= 2);

    fixture.commit("delete users 7");
    assert_eq!(fixture.format_result(small_view), "0 NULL");
    assert_eq!((fixture.invalidated_views.len(), fixture.skip_count), (0, 0));
}

#[test]
fn update_a_live_view_while_the_hydration_of_its_lane_is_paused() {
    let mut fixture = create_fixture(JOIN);
    let small_view = fixture.subscribe("main", "project=2");
    let large_view = start_large_view(&mut fixture);
    set_hydration_states(&mut fixture, HydrationState::Paused);
    fixture.commit("put issues 0 1 2 8 open 0");
    assert_eq!(fixture.format_result(small_view), "0 NULL");
    assert!(fixture.subscriptions[&large_view].results.is_empty());

    set_hydration_states(&mut fixture, HydrationState::Admitted);
    fixture.run_until_idle();
    assert_eq!(fixture.dataflow.get_empty_delta(large_view).row_count as usize, LARGE_ROW_COUNT);
    assert!(fixture.dataflow.list_hydrations().is_empty());
}

#[test]
fn cancel_a_hydration_without_the_live_views_of_its_lane() {
    let mut fixture = create_fixture(JOIN);
    let small_view = fixture.subscribe("main", "project=2");
    let large_view = start_large_view(&mut fixture);
    let hydration = fixture.dataflow.list_hydrations()[0];
    assert_eq!(fixture.dataflow.cancel_hydration(hydration.id), [large_view]);
    fixture.subscriptions.remove(&large_view);
    fixture.commit("delete users 7");
    assert_eq!(fixture.format_result(small_view), "0 NULL");
}

/// Returns four equal views of the large project, whose hydration has just been split.
fn split_equal_views() -> (Fixture, [ViewId; 4]) {
    let mut fixture = create_fixture(USER_JOIN);
    // This reads the rows from the store.
    fixture.subscribe("main", "team=1 user=0");
    let views =
        [1, 2, 3, 4].map(|user| fixture.create_view("main", |name| if name == "user" { user } else { 1 }.to_string()));
    while fixture.dataflow.estimate_view_sizes().iter().any(|size| size.operator_bytes < 100 * LARGE_ROW_COUNT) {
        assert!(fixture.step(100));
    }
    assert_eq!(count_unfinished_views(&fixture), views.len());
    split_hydrations(&mut fixture);
    (fixture, views)
}

fn count_unfinished_views(Fixture { dataflow, .. }: &Fixture) -> usize {
    dataflow.list_hydrations().iter().map(|hydration| dataflow.iter_unfinished_views(hydration.id).count()).sum()
}

#[test]
fn hydrate_the_large_views_of_a_split_hydration_one_at_a_time() {
    let (mut fixture, views) = split_equal_views();
    while fixture.step(100) {
        assert!(count_unfinished_views(&fixture) <= 1);
    }
    fixture.commit("delete issues 1");
    for view in views {
        assert_eq!(fixture.dataflow.get_empty_delta(view).row_count as usize, LARGE_ROW_COUNT - 1);
    }
}

#[test]
fn end_the_deferred_views_with_the_second_cancelled_hydration() {
    let (mut fixture, views) = split_equal_views();
    for expected_count in [1, views.len() - 1] {
        while fixture.dataflow.list_hydrations().is_empty() {
            assert!(fixture.step(100));
        }
        let ended_views = fixture.dataflow.cancel_hydration(fixture.dataflow.list_hydrations()[0].id);
        assert_eq!(ended_views.len(), expected_count);
        ended_views.iter().for_each(|view| _ = fixture.subscriptions.remove(view));
    }
    assert_eq!(fixture.dataflow.get_view_count(), 1);
}

#[test]
fn free_the_capacity_of_a_third_of_a_lane_on_request() {
    let mut fixture = create_fixture(USER_JOIN);
    let views = [1, 2, 3].map(|user| fixture.subscribe("main", &format!("team=1 user={user}")));
    let row_capacity = fixture.dataflow.get_statistics().row_capacity;
    fixture.drop_view(views[0]);
    fixture.run_until_idle();
    assert_eq!(fixture.dataflow.get_statistics().row_capacity, row_capacity);

    fixture.dataflow.request_rebuilds(0, 0);
    assert!(!fixture.dataflow.has_garbage(), "the copies of the results do not fit");
    fixture.dataflow.request_rebuilds(0, usize::MAX);
    assert!(fixture.dataflow.has_garbage());
    let mut rebuild_bytes_max = 0;
    while fixture.step(100) {
        rebuild_bytes_max = rebuild_bytes_max.max(fixture.dataflow.estimate_rebuild_bytes());
    }
    assert!(rebuild_bytes_max > 0 && !fixture.dataflow.has_garbage());
    assert!(fixture.dataflow.get_statistics().row_capacity < row_capacity * 3 / 4);
}

#[test]
fn copy_only_a_few_results_at_a_time_during_a_rebuild() {
    let mut fixture = create_fixture(USER_JOIN);
    let views = Vec::from_iter((0..50).map(|user| fixture.subscribe("main", &format!("team=1 user={user}"))));
    let row_capacity = fixture.dataflow.get_statistics().row_capacity;
    views[26..].iter().for_each(|view| fixture.drop_view(*view));
    fixture.run_until_idle();
    fixture.dataflow.request_rebuilds(0, usize::MAX);
    let mut change_count_max = 0;
    while fixture.step(100) {
        change_count_max = change_count_max.max(fixture.dataflow.count_output_changes());
    }
    assert!(fixture.dataflow.get_statistics().row_capacity < row_capacity * 3 / 4);
    let batch_row_count = Limits::default().shared_work_max + LARGE_ROW_COUNT;
    assert!((1..=2 * batch_row_count).contains(&change_count_max), "T1001: {change_count_max} changes");
    fixture.commit("delete issues 1");
    for view in &views[..26] {
        assert_eq!(fixture.dataflow.get_empty_delta(*view).row_count as usize, LARGE_ROW_COUNT - 1);
    }
}

#[test]
fn attribute_the_rows_of_an_aggregate_to_its_view() {
    let mut fixture = create_fixture("SELECT count(*) FROM issues WHERE project_id = :project");
    let views = ["project=1", "project=2"].map(|arguments| fixture.subscribe("main", arguments));
    let sizes = fixture.dataflow.estimate_view_sizes();
    let [large_bytes, small_bytes] = views.map(|view| sizes.iter().find(|size| size.view == view).unwrap().bytes);
    assert!(large_bytes > 100 * small_bytes, "the views have {large_bytes} and {small_bytes} bytes");
}

#[test]
fn count_absent_keys_and_the_index_entries_of_unmerged_changes() {
    let mut fixture = create_fixture(JOIN);
    fixture.subscribe("main", "project=2");
    let released_bytes = fixture.dataflow.get_released_bytes();
    fixture.subscribe("main", "project=3");
    assert!(fixture.dataflow.get_released_bytes() > released_bytes);

    assert_eq!(fixture.dataflow.get_change_overhead_bytes(), 0);
    fixture.commit("put issues -1 1 2 7 open 0");
    assert!(fixture.dataflow.get_change_overhead_bytes() > fixture.dataflow.get_history_bytes() / 2);
    super::stored_inputs::merge_and_evict(&mut fixture);
    assert_eq!(fixture.dataflow.get_change_overhead_bytes(), 0);
}
