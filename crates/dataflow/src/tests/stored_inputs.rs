//! Inputs of which memory holds only a part. The seeded schedules of `properties` cover their exactness too.

use livejoin_data::{Datum, encode_row};
use livejoin_progress::{Frontier, Version};

use super::database::get_record_version;
use super::fixture::{Fixture, Residence, compile_application};
use crate::{DataflowError, Limits};

/// Creates 40 projects with 25 issues each, which a view loads as a base with no row in memory.
fn create_fixture(sql: &str) -> Fixture {
    let mut fixture = Fixture::from_query(sql);
    fixture.residence = Residence::Stored;
    fixture.commit(&(0..1000).map(|id| format!("put issues {id} 1 {} 7 open {id};", id % 40)).collect::<String>());
    fixture
}

pub(super) fn merge_and_evict(fixture: &mut Fixture) -> usize {
    fixture.dataflow.compact(get_record_version(fixture.database.get_newest_record()), 0);
    for input in fixture.list_inputs("issues") {
        fixture.store.start_merge(input, &mut fixture.dataflow);
        fixture.store.finish_merge(input, &mut fixture.dataflow);
    }
    (0..2).for_each(|_| while !fixture.dataflow.evict_rows(10) {});
    fixture.dataflow.get_statistics().row_count
}

const PROJECT: &str = "SELECT count(*), sum(priority) FROM issues WHERE project_id = :project";

#[test]
fn keep_only_the_watched_keys_and_the_unmerged_changes_in_memory() {
    let mut fixture = create_fixture(PROJECT);
    let views = ["project=1", "project=2"].map(|arguments| fixture.subscribe("main", arguments));
    assert_eq!((fixture.dataflow.get_statistics().row_count, fixture.store.read_row_count), (50, 50));

    fixture.commit("put issues 3 1 1 7 open 0; put issues 1 1 5 7 open 0; put issues 4 1 4 7 done 0; delete issues 5");
    assert_eq!((fixture.dataflow.get_statistics().row_count, fixture.store.read_row_count), (52, 50));
    fixture.drop_view(views[1]);
    assert_eq!(merge_and_evict(&mut fixture), 25);

    fixture.drop_view(views[0]);
    assert_eq!(merge_and_evict(&mut fixture), 0);
    let view = fixture.subscribe("main", "project=5");
    assert_eq!(fixture.format_result(view), "25 12120");
}

#[test]
fn keep_the_unindexed_columns_of_counted_rows_only_while_a_view_reads_them() {
    let count = "SELECT (SELECT count(*) FROM issues i WHERE i.project_id = u.id) FROM users u WHERE u.id = :user";
    let queries =
        format!("-- name: count\n{count};\n-- name: titles\nSELECT title FROM issues WHERE project_id = :project;");
    let mut fixture = Fixture::new(compile_application(&queries), Limits::default());
    fixture.residence = Residence::Stored;
    let title = "x".repeat(10_000);
    fixture.commit(&format!("put users 1 1; put issues 1 1 1 7 open 1 {title}; put issues 2 1 1 7 open 1 {title}"));
    let count_titles = |fixture: &Fixture| fixture.dataflow.get_resident_bytes() / title.len();
    let count_view = fixture.subscribe("count", "user=1");
    assert_eq!(count_titles(&fixture), 0);

    let title_view = fixture.subscribe("titles", "project=1");
    assert_eq!(count_titles(&fixture), 2);
    fixture.drop_view(title_view);
    fixture.commit(&format!("put issues 3 1 1 7 open 1 {title}"));
    merge_and_evict(&mut fixture);
    assert_eq!(count_titles(&fixture), 0);

    let read_row_count = fixture.store.read_row_count;
    fixture.commit("delete issues 1; put issues 2 1 2 7 open 1");
    assert_eq!((fixture.format_result(count_view).as_str(), fixture.store.read_row_count), ("1", read_row_count));
}

#[test]
fn keep_only_the_ranges_of_the_pages_of_a_large_key() {
    let mut fixture = create_fixture("SELECT id FROM issues WHERE team_id = :team AND id > :id ORDER BY id LIMIT 3");
    let views: Vec<_> = (0..20).map(|page| fixture.subscribe("main", &format!("team=1 id={}", page * 50))).collect();
    assert!(fixture.store.read_row_count <= 20 * 8, "{}", fixture.store.read_row_count);
    views[1..].iter().for_each(|&view| fixture.drop_view(view));
    assert_eq!(merge_and_evict(&mut fixture), 4);
    fixture.commit("delete issues 1; delete issues 2; delete issues 4; delete issues 5; delete issues 7");
    assert_eq!(fixture.format_result(views[0]), "3; 6; 8");
}

#[test]
fn read_a_key_at_a_version_before_changes_whose_old_rows_were_not_in_memory() {
    let mut fixture = create_fixture(PROJECT);
    let other = fixture.subscribe("main", "project=1");
    fixture.commit("delete issues 2; put issues 42 1 3 7 open 0; put issues 3 1 2 7 open 1");
    let plan = fixture.subscriptions[&other].get_plan();
    let parameters = livejoin_data::encode_row([2.into()]);
    for (record, expected) in [(1, "[25, 12050]"), (2, "[24, 12007]")] {
        let result = fixture.evaluate_at(plan, &parameters, get_record_version(record).position).unwrap();
        assert_eq!(format!("{:?}", result.iter_inserted().next().unwrap().1), expected);
    }
}

#[test]
fn read_the_old_rows_of_discarded_changes_before_a_rewind() {
    let mut fixture = create_fixture(PROJECT);
    let view = fixture.subscribe("main", "project=1");
    fixture.commit("delete issues 2; put issues 42 1 1 7 open 0; put issues 2000 1 2 7 open 1; delete issues 3000");
    let (input, fork) = (fixture.list_inputs("issues")[0], Version::new(2, get_record_version(1).position));
    let rewind = |fixture: &mut Fixture| fixture.dataflow.rewind_input(input, get_record_version(2), fork);
    // The store answers only some keys of the first request.
    for _ in 0..2 {
        assert_eq!(rewind(&mut fixture), Err(DataflowError::AwaitingRows { input }));
        fixture.store.answer_requests(&mut fixture.dataflow);
    }
    assert_eq!(rewind(&mut fixture), Ok(()));

    while fixture.dataflow.step(&|_| Frontier::after(fork), usize::MAX, &mut |_, _| {}) {}
    assert_eq!(fixture.dataflow.get_checksum(view), fixture.subscriptions[&view].results[&1].checksum);
    let plan = fixture.subscriptions[&view].get_plan();
    fixture.drop_view(view);
    fixture.dataflow.compact(fork, 0);
    assert_eq!(merge_and_evict(&mut fixture), 0);
    let result = fixture.evaluate_at(plan, &livejoin_data::encode_row([2.into()]), fork.position).unwrap();
    assert_eq!(format!("{:?}", result.iter_inserted().next().unwrap().1), "[25, 12050]");
}

#[test]
fn update_a_live_view_while_a_new_one_waits_for_the_disk() {
    let mut fixture = create_fixture("SELECT id FROM issues WHERE project_id = :project");
    let live_view = fixture.subscribe("main", "project=1");
    let new_view = fixture.create_view("main", |_| "2".to_owned());
    while fixture.step(usize::MAX) {}
    fixture.database.commit("put issues 9001 1 1 NULL open 0 a NULL; put issues 9002 1 2 NULL open 0 a NULL;");
    fixture.deliver_except(&[]);
    while fixture.step(usize::MAX) {}
    assert!(fixture.format_result(live_view).contains("9001"));
    assert!(fixture.subscriptions[&new_view].results.is_empty());
    fixture.run_until_idle();
    assert!(fixture.format_result(new_view).contains("9002"));
}

#[test]
fn keep_only_the_matches_of_a_long_search() {
    let mut fixture = create_fixture("SELECT id FROM issues WHERE priority % 400 = :remainder ORDER BY id LIMIT 5");
    let view = fixture.subscribe("main", "remainder=300");
    assert!(fixture.dataflow.get_statistics().row_count < 20);
    assert_eq!(fixture.format_result(view), "300; 700");
    // An old row is missing from memory only if the search did not select it.
    for statements in ["put issues 500 1 1 7 open 300;", "put issues 700 1 1 7 open 1;", "delete issues 500;"] {
        assert!(merge_and_evict(&mut fixture) < 20);
        fixture.commit(statements);
    }
    assert_eq!(fixture.format_result(view), "300");
}

#[test]
fn share_only_the_live_rows_whose_used_columns_equal_the_past_ones() {
    let queries = format!("-- name: main\n{PROJECT};\n-- name: other\nSELECT status FROM issues WHERE id = :id;");
    let mut past = Fixture::new(compile_application(&queries), Limits::default());
    past.residence = Residence::Stored;
    past.commit(
        "put issues 1 1 1 7 open 1; put issues 2 1 1 7 done 2; put issues 3 1 1 7 open 30; put issues 5 1 1 7 open 5",
    );
    let past_view = past.create_view("main", |_| "1".to_owned());
    past.dataflow.step(&|_| Frontier::after(get_record_version(1)), usize::MAX, &mut |_, _| {});
    past.store.accept_requests(&mut past.dataflow);
    let response = past.store.responses[0].1.clone();
    past.run_until_idle();
    assert_eq!(past.format_result(past_view), "4 38");

    let mut live = Fixture::new(compile_application(&queries), Limits::default());
    live.commit(&(1..=4).map(|id| format!("put issues {id} 1 1 7 open {id};")).collect::<String>());
    let view = live.subscribe("main", "project=1");
    live.dataflow.compact(get_record_version(1), 0);
    let (plan, parameters) = (live.subscriptions[&view].get_plan(), live.subscriptions[&view].parameters.clone());
    let view = crate::PastView { plans: None, plan, parameters: &parameters, position: 0 };
    let mut evaluation = live.dataflow.start_evaluation(view, &"".into()).unwrap();
    live.run_until_idle();
    let request = evaluation.take_read_requests().remove(0);
    live.dataflow.complete_past_read(&mut evaluation, &request, &response);
    let row = encode_row([Datum::Null, Datum::Null, 1_i64.into(), Datum::Null, Datum::Null, 1_i64.into()]);
    assert_eq!(evaluation.shared_bytes, 2 * row.len(), "only the rows with id 1 and 2 are equivalent");
    live.run_until_idle();
    assert_eq!(evaluation.take_result(), Some(Ok(past.dataflow.get_result(past_view))));
}
