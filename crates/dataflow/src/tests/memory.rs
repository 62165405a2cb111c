//! The memory of hydrations and of ended views.

use super::fixture::{Fixture, Residence};
use super::properties::set_hydration_states;
use crate::{HydrationState, ViewId};

const LARGE_ROW_COUNT: usize = 2000;
const JOIN: &str =
    "SELECT i.id, u.id FROM issues i LEFT JOIN users u ON u.id = i.assignee_id WHERE i.project_id = :project";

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
