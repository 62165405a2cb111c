//! Seeded schedules in which a deploy reads further columns, and inputs are widened while their views run.

use std::collections::BTreeMap;

use livejoin_data::{Change, InputId};
use rand::prelude::*;

use super::database::get_record_version;
use super::fixture::{Fixture, Residence, compile_application};
use super::properties::{continue_schedule, generate_record, get_seed_count, perform_action, perform_storage_action};
use crate::{Limits, WideningOutcome};

/// Between them they read every column, by keys, orders, filters and counts.
const FURTHER_QUERIES: &str = "
-- name: all_issues
SELECT * FROM issues WHERE team_id = :team;
-- name: all_comments
SELECT c.*, u.name, u.manager_id FROM comments c LEFT JOIN users u ON u.id = c.author_id;
-- name: page_by_title
SELECT id, points FROM issues WHERE assignee_id = :user ORDER BY title DESC, id LIMIT 2;
-- name: issues_by_title
SELECT id, priority FROM issues WHERE title = :title;
-- name: count_by_body
SELECT i.id, (SELECT COUNT(*) FROM comments c WHERE c.issue_id = i.id AND c.body = 'a') FROM issues i;
";

struct Widening {
    record: usize,
    rows: BTreeMap<Vec<u8>, Vec<u8>>,
    unsent_keys: Vec<Vec<u8>>,
    last_change_position: u64,
    needs_new_base: bool,
}

fn start_widening(fixture: &mut Fixture, input: InputId, rng: &mut StdRng) -> Widening {
    let record = rng.random_range(fixture.delivered_records[&input]..=fixture.database.get_newest_record());
    fixture.dataflow.start_widening(input, get_record_version(record));
    let (mut rows, mut last_change_position) = (BTreeMap::new(), 0);
    for Change { position, key, row } in (0..=record).flat_map(|it| fixture.database.list_changes(it, input)) {
        last_change_position = position;
        match row {
            Some(row) => rows.insert(key.to_vec(), row.to_vec()),
            None => rows.remove(key),
        };
    }
    let unsent_keys = rows.keys().cloned().collect();
    Widening { record, rows, unsent_keys, last_change_position, needs_new_base: fixture.store.has_base(input) }
}

/// Takes the next step that is possible. Returns whether the widening has finished.
fn continue_widening(fixture: &mut Fixture, input: InputId, widening: &mut Widening, rng: &mut StdRng) -> bool {
    let Fixture { dataflow, store, delivered_records, .. } = fixture;
    let create_put = |key| Change { position: 0, key, row: Some(&widening.rows[key]) };
    if delivered_records[&input] < widening.record {
        fixture.deliver_record(input);
    } else if !dataflow.prepare_widening(input, &mut rng.random_range(1..20)) {
    } else if !widening.unsent_keys.is_empty() {
        let keys = widening.unsent_keys.split_off(rng.random_range(0..widening.unsent_keys.len()));
        dataflow.widen_rows(input, keys.iter().map(|key| create_put(&key[..])));
    } else if widening.needs_new_base {
        store.finish_merge(input, dataflow);
        let frontiers = |it| livejoin_progress::Frontier::after(get_record_version(delivered_records[&it]));
        if !dataflow.are_earlier_records_needed(input, &frontiers)
            && dataflow.discard_earlier_records(input, &mut rng.random_range(1..20))
        {
            store.create_base(input, widening.rows.keys().map(|key| create_put(&key[..])));
            dataflow.replace_base(input);
            widening.needs_new_base = false;
        }
    } else {
        let outcome = dataflow.try_finish_widening(input, widening.last_change_position);
        assert_ne!(outcome, WideningOutcome::Mismatch);
        return outcome == WideningOutcome::Finished;
    }
    false
}

/// Runs `queries` until no input is stale. Returns the number of widenings that have finished.
fn widen_stale_inputs(fixture: &mut Fixture, queries: &[&str], rng: &mut StdRng) -> usize {
    let (mut widenings, mut finished_count) = (BTreeMap::new(), 0);
    while let Some(&input) = fixture.dataflow.list_stale_inputs().choose(rng) {
        let widening = widenings.entry(input).or_insert_with(|| start_widening(fixture, input, rng));
        let is_finished = continue_widening(fixture, input, widening, rng);
        if is_finished || rng.random_bool(0.02) {
            fixture.dataflow.cancel_widening(input);
            fixture.store.set_layout(input, &fixture.dataflow.get_readable_layout(input));
            widenings.remove(&input);
        }
        finished_count += usize::from(is_finished);
        for _ in 0..rng.random_range(0..6) {
            fixture.store.unmergeable_inputs = widenings.keys().copied().collect();
            perform_storage_action(fixture, rng);
            perform_action(fixture, queries, rng);
            widenings.retain(|input, _| fixture.delivered_records.contains_key(input));
        }
    }
    fixture.store.unmergeable_inputs.clear();
    finished_count
}

#[test]
fn match_the_reference_before_during_and_after_widenings() {
    let queries_sql = [include_str!("queries.sql"), include_str!("counted_queries.sql")].join("\n");
    let mut finished_count = 0;
    for (query_sql, query_number) in queries_sql.split("-- name: ").skip(1).zip(0..) {
        let initial_sql = format!("-- name: {query_sql}");
        let [initial, deployed] =
            [&initial_sql, &(initial_sql.clone() + FURTHER_QUERIES)].map(|sql| compile_application(sql));
        let initial_queries = [initial.list_queries()[0].name.as_str()];
        let all_queries = Vec::from_iter(deployed.list_queries().iter().map(|query| query.name.as_str()));
        for seed in (0..get_seed_count().div_ceil(4)).map(|seed| seed * 1000 + query_number) {
            println!("seed {seed}, query {initial_queries:?}");
            let rng = &mut StdRng::seed_from_u64(seed);
            let mut fixture = Fixture::new(initial.clone(), Limits::default());
            fixture.database.commit(&generate_record(80, rng));
            let is_stored = rng.random_bool(0.7);
            // The second round adds the columns that the rollback between them has dropped.
            for _ in 0..2 {
                fixture.deploy_application(initial.clone());
                continue_schedule(&mut fixture, &initial_queries, is_stored, rng);
                assert_eq!(fixture.deploy_application(deployed.clone()), 0);
                finished_count += widen_stale_inputs(&mut fixture, &initial_queries, rng);
                continue_schedule(&mut fixture, &all_queries, is_stored, rng);
            }
        }
    }
    assert!(finished_count > 100, "{finished_count} widenings");
}

#[test]
fn report_a_snapshot_that_differs_in_a_readable_column() {
    let statuses = "-- name: statuses\nSELECT id, status FROM issues WHERE team_id = :team;";
    let mut fixture = Fixture::new(compile_application(statuses), Limits::default());
    fixture.residence = Residence::Memory;
    fixture.commit("put issues 1 1 1 7 open 1 crash");
    fixture.subscribe("statuses", "team=1");
    fixture.deploy_application(compile_application(&format!("{statuses}{FURTHER_QUERIES}")));
    let input = fixture.list_inputs("issues")[0];
    fixture.dataflow.start_widening(input, get_record_version(1));
    fixture.database.commit("put issues 1 1 1 7 done 1 crash");
    fixture.dataflow.widen_rows(input, fixture.database.list_changes(2, input));
    assert_eq!(fixture.dataflow.try_finish_widening(input, 0), WideningOutcome::Mismatch);
}
