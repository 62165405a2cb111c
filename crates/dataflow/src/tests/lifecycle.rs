//! Sharing of views, deploys, reloads and rewinds.

use livejoin_data::{InputId, PartitionId, StreamId};
use livejoin_progress::{Frontier, Version};

use super::database::get_record_version;
use super::fixture::{Fixture, Residence, compile_application, evaluate_in_memory};
use crate::{DataflowError, Limits, ViewEvent};

const STATUSES: &str =
    "-- name: statuses\nSELECT id, status FROM issues WHERE team_id = :team AND project_id = :project;\n";

fn create_fixture() -> Fixture {
    let mut fixture = Fixture::new(compile_application(STATUSES), Limits::default());
    fixture.commit("put issues 1 1 1 7 open 1 crash");
    fixture
}

fn deploy_queries(fixture: &mut Fixture, queries_sql: &str) -> usize {
    fixture.deploy_application(compile_application(queries_sql))
}

#[test]
fn share_a_view_between_equal_parameters() {
    let mut fixture = create_fixture();
    let views =
        ["project=1", "project=1", "project=2"].map(|it| fixture.subscribe("statuses", &format!("team=1 {it}")));
    assert!(views[0] == views[1] && views[0] != views[2]);
}

#[test]
fn create_no_arrangement_for_an_empty_stream_before_its_first_use() {
    let mut fixture = Fixture::new(compile_application(STATUSES), Limits::default());
    let table = fixture.application.get_schema().find_table("issues").unwrap().id;
    let inputs: Vec<_> = (0..1000).map(|it| InputId::Stream(StreamId { table, partition: PartitionId(it) })).collect();
    for &input in &inputs {
        fixture.dataflow.finish_load(input, get_record_version(1), 0);
        fixture.dataflow.attach_base(input, true);
    }
    let count_inputs = |fixture: &Fixture| {
        let statistics = fixture.dataflow.get_statistics();
        (statistics.input_count, statistics.arrangement_count)
    };
    assert_eq!(count_inputs(&fixture), (1000, 0));

    // It keeps the version and the columns of its load.
    let result = fixture.dataflow.apply_changes(inputs[1], get_record_version(0), get_record_version(1), []);
    assert!(matches!(result, Err(DataflowError::UpdateBelowFrontier { .. })));
    fixture.drop_input(inputs[0]);
    deploy_queries(&mut fixture, "-- name: titles\nSELECT id, title FROM issues WHERE team_id = :team;");
    assert_eq!(fixture.dataflow.list_stale_inputs(), inputs[1..]);
    assert_eq!(count_inputs(&fixture), (999, 1));
}

#[test]
fn ignore_a_change_of_an_unused_column() {
    let mut fixture = create_fixture();
    fixture.subscribe("statuses", "team=1 project=1");
    fixture.commit("put issues 1 1 1 8 open 2 renamed");
    assert_eq!(fixture.dataflow.get_history_bytes(), 0);
}

#[test]
fn build_a_new_index_from_stored_rows() {
    let mut fixture = create_fixture();
    let unchanged = fixture.subscribe("statuses", "team=1 project=1");
    let by_status = "-- name: by_status\nSELECT id FROM issues WHERE team_id = :team AND status = :status;";
    assert_eq!(deploy_queries(&mut fixture, &format!("{STATUSES}{by_status}")), 0);
    assert!(fixture.dataflow.list_stale_inputs().is_empty());
    let added = fixture.subscribe("by_status", "team=1 status=open");
    fixture.commit("put issues 2 1 1 7 open");
    assert_eq!([unchanged, added].map(|view| fixture.format_result(view)), ["1 open; 2 open", "1; 2"]);

    assert_eq!(deploy_queries(&mut fixture, by_status), 1);
    fixture.commit("put issues 2 1 1 7 done");
    assert_eq!(fixture.format_result(added), "1");
}

#[test]
fn refuse_a_column_that_the_base_has_dropped_since_an_earlier_deploy() {
    let with_titles = format!("{STATUSES}-- name: titles\nSELECT title FROM issues WHERE team_id = :team;");
    let mut fixture = Fixture::new(compile_application(&with_titles), Limits::default());
    fixture.residence = Residence::Stored;
    fixture.commit("put issues 1 1 1 7 open 1 crash");
    let unchanged = fixture.subscribe("statuses", "team=1 project=1");
    deploy_queries(&mut fixture, STATUSES);
    assert!(fixture.dataflow.list_stale_inputs().is_empty());

    deploy_queries(&mut fixture, &with_titles);
    let input = fixture.list_inputs("issues")[0];
    let mut plan = fixture.subscriptions[&unchanged].get_plan();
    plan.fingerprint = fixture.application.get_query("titles").unwrap().fingerprint;
    assert_eq!(fixture.dataflow.list_stale_inputs(), [input]);
    assert_eq!(fixture.dataflow.create_view(plan, &[], &"".into()), Err(DataflowError::StaleInput { input }));
}

#[test]
fn keep_old_queries_running_on_an_input_that_lacks_a_new_column() {
    let mut fixture = create_fixture();
    let unchanged = fixture.subscribe("statuses", "team=1 project=1");
    deploy_queries(
        &mut fixture,
        &format!("{STATUSES}-- name: titles\nSELECT title FROM issues WHERE team_id = :team;"),
    );
    let input = fixture.list_inputs("issues")[0];
    assert_eq!(fixture.dataflow.list_stale_inputs(), [input]);
    let mut plan = fixture.subscriptions[&unchanged].get_plan();
    plan.fingerprint = fixture.application.get_query("titles").unwrap().fingerprint;
    assert_eq!(fixture.dataflow.create_view(plan, &[], &"".into()), Err(DataflowError::StaleInput { input }));
    fixture.commit("put issues 1 1 1 7 done 1 crash");
    assert_eq!(fixture.format_result(unchanged), "1 done");

    assert_eq!(fixture.drop_input(input), [unchanged]);
    assert_eq!(fixture.dataflow.create_view(plan, &[], &"".into()), Err(DataflowError::InputNotLoaded { input }));
    let added = fixture.subscribe("titles", "team=1");
    assert_eq!(fixture.format_result(added), "crash");
}

#[test]
fn continue_on_a_new_timeline_that_reuses_positions() {
    let mut fixture = create_fixture();
    let view = fixture.subscribe("statuses", "team=1 project=1");
    (0..3).for_each(|_| fixture.commit("put labels 1 discarded"));
    fixture.database.commit("put issues 2 1 1 7 open");
    let (input, fork, version) = (fixture.list_inputs("issues")[0], Version::new(2, 10), Version::new(2, 11));
    let mut changes = fixture.database.list_changes(5, input);
    changes[0].position = version.position;
    fixture.dataflow.apply_changes(input, fork, version, changes).unwrap();

    let mut changed_versions = Vec::new();
    fixture.dataflow.step(&|_| Frontier::after(version), usize::MAX, &mut |_, event| {
        if let ViewEvent::Changed { version, .. } = event {
            changed_versions.push(version);
        }
    });
    assert_eq!(changed_versions, [version]);
    let subscription = &fixture.subscriptions[&view];
    let old =
        evaluate_in_memory(&mut fixture.dataflow, subscription.get_plan(), &subscription.parameters, fork.position);
    assert_eq!((old.row_count, old.checksum), (1, subscription.results[&1].checksum));
}

#[test]
fn undo_discarded_changes_and_keep_the_older_history() {
    let mut fixture = create_fixture();
    let view = fixture.subscribe("statuses", "team=1 project=1");
    fixture.commit("put issues 2 1 1 7 open");
    for text in ["put issues 2 1 1 7 done", "put issues 3 1 1 7 done", "put issues 1 1 2 7 open"] {
        fixture.commit(text);
    }
    let (input, fork) = (fixture.list_inputs("issues")[0], Version::new(2, get_record_version(2).position));
    fixture.dataflow.rewind_input(input, get_record_version(5), fork).unwrap();
    let mut changes = Vec::new();
    while fixture.dataflow.step(&|_| livejoin_progress::Frontier::after(fork), 1, &mut |view, event| {
        if let crate::ViewEvent::Changed { version, previous_checksum, delta } = event {
            changes.push((view, version, previous_checksum, delta.checksum));
        }
    }) {}
    let subscription = &fixture.subscriptions[&view];
    assert_eq!(changes, [(view, fork, subscription.results[&5].checksum, subscription.results[&2].checksum)]);
    for (record, expected_record) in [(1, 1), (2, 2), (5, 2)] {
        let position = get_record_version(record).position;
        let result =
            evaluate_in_memory(&mut fixture.dataflow, subscription.get_plan(), &subscription.parameters, position);
        assert_eq!(result.checksum, subscription.results[&expected_record].checksum, "position {position}");
    }
    fixture.dataflow.compact(fork, usize::MAX);
    assert_eq!(fixture.dataflow.get_history_bytes(), 0);
    assert!(fixture.dataflow.rewind_input(input, fork, Version::new(3, get_record_version(1).position)).is_err());
}

#[test]
fn free_the_rows_of_a_dropped_input_over_several_steps() {
    let mut fixture = Fixture::from_query("SELECT id FROM labels");
    fixture.commit(&(0..100).map(|id| format!("put labels {id} name;")).collect::<String>());
    fixture.subscribe("main", "");
    fixture.drop_input(fixture.list_inputs("labels")[0]);
    let frontiers = &|_| livejoin_progress::Frontier::after(get_record_version(1));
    let step_count =
        std::iter::repeat_with(|| fixture.dataflow.step(frontiers, 1, &mut |_, _| {})).take_while(|&it| it).count();
    assert_eq!(step_count, 12);
}

#[test]
fn end_the_views_of_a_query_whose_plan_changes_under_the_same_fingerprint() {
    let mut fixture = create_fixture();
    let view = fixture.subscribe("statuses", "team=1 project=1");
    let fingerprint = fixture.subscriptions[&view].query.fingerprint;
    let mut schema = livejoin_data::Schema::clone(fixture.application.get_schema());
    for table in &mut schema.tables {
        table.original_id = Some(table.id);
        table.id.0 += schema.next_table_id.0;
    }
    let application =
        livejoin_sql::Application::compile_queries(schema, fixture.application.get_queries_sql()).unwrap();
    assert!(application.get_query_by_fingerprint(fingerprint).is_some());
    let row_count = fixture.dataflow.get_processed_row_count(fingerprint);
    assert_eq!(fixture.dataflow.set_application(application.into()), [view]);
    assert!(row_count > 0 && fixture.dataflow.get_processed_row_count(fingerprint) == row_count);
}

#[test]
fn keep_the_row_keys_of_a_changed_query_with_the_same_name_and_columns() {
    let read_key_and_checksum = |queries_sql: String, name: &str| {
        let mut fixture = Fixture::new(compile_application(&queries_sql), Limits::default());
        fixture.commit("put issues 1 1 1 7 open 1 crash");
        let view = fixture.subscribe(name, "team=1 project=1");
        let result = fixture.dataflow.get_result(view);
        (result.iter_inserted().next().unwrap().0, result.checksum)
    };
    let (key, checksum) = read_key_and_checksum(STATUSES.to_owned(), "statuses");
    let (new_key, new_checksum) = read_key_and_checksum(STATUSES.replace(';', " AND id > 0 LIMIT 5;"), "statuses");
    assert_eq!(new_key, key);
    assert_ne!(new_checksum, checksum);
    assert_ne!(read_key_and_checksum(STATUSES.replace("id, status", "title"), "statuses").0, key);
    assert_ne!(read_key_and_checksum(STATUSES.replace("statuses", "other"), "other").0, key);
}

#[test]
fn count_the_indexes_of_a_deploy_as_work() {
    let mut fixture = Fixture::new(compile_application(STATUSES), Limits::default());
    let view = fixture.subscribe("statuses", "team=1 project=1");
    (2..6).for_each(|team| _ = fixture.subscribe("statuses", &format!("team={team} project=1")));
    let format_page = |id| {
        format!("-- name: page_{id}\nSELECT id FROM issues WHERE team_id = :team AND id <> {id} ORDER BY id LIMIT 5;\n")
    };
    deploy_queries(&mut fixture, &(String::from_iter((0..200).map(format_page)) + STATUSES));
    assert!(fixture.step(100), "one step has replaced 200 indexes in each of two partitions");
    fixture.commit("put issues 1 1 1 7 open; put issues 2 1 2 7 open");
    let page = fixture.subscribe("page_1", "team=1");
    assert_eq!([view, page].map(|view| fixture.format_result(view)), ["1 open", "2"]);
}
