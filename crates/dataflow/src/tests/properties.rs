//! Seeded schedules of commits, deliveries, partial steps, compactions and view lifetimes over `queries.sql`.

use std::sync::Arc;

use livejoin_sql::{Application, Query};
use rand::prelude::*;

use super::database::get_record_version;
use super::fixture::{Fixture, Residence, compile_application, permit_unreadable_values};
use crate::hash::KeyedHasher;
use crate::program::{SharedOrders, compile_program};
use crate::{Dataflow, HydrationState, Limits};

/// Each seed runs every query once.
pub(super) fn get_seed_count() -> u64 {
    std::env::var("LIVEJOIN_SEED_COUNT").map_or(16, |count| count.parse().expect("the seed count is a number"))
}

pub fn get_time_queries() -> String {
    include_str!("time_queries.sql").replace("SECONDS", "extract(epoch FROM now())::integer")
}

fn choose_word(words: &str, rng: &mut StdRng) -> String {
    words.split(' ').choose(rng).unwrap().to_owned()
}

fn generate_statement(rng: &mut StdRng) -> String {
    const IDS: &str = "1 2 3 4 5 6 7 8 9 10 11 12";
    const TEAMS: &str = "1 1 1 2 3";
    const USERS: &str = "1 2 3 NULL";
    const TITLES: &str = "a b NULL longer_than_the_sort_prefix_1 longer_than_the_sort_prefix_2";
    const ISSUES: &[&str] =
        &[IDS, TEAMS, "1 2", USERS, "open open done NULL", "0 1 2 3 NULL", TITLES, "1 1.0 2.50 NULL"];
    let tables: [(&str, usize, &[&str]); 5] = [
        ("users", 1, &["1 2 3", TEAMS, "a b NULL", USERS]),
        ("issues", 1, ISSUES),
        ("comments", 1, &[IDS, TEAMS, "1 2 3 4 5 NULL", USERS, "a b"]),
        ("labels", 1, &["1 2 3", "a b NULL"]),
        ("issue_labels", 2, &["1 2 3", "1 2 3", TEAMS]),
    ];
    let (table, key_length, domains) = tables[*[0, 1, 1, 1, 2, 2, 2, 3, 4].choose(rng).unwrap()];
    let (verb, domains) = if rng.random_bool(0.25) { ("delete", &domains[..key_length]) } else { ("put", domains) };
    let values: Vec<_> = domains.iter().map(|domain| choose_word(domain, rng)).collect();
    format!("{verb} {table} {};", values.join(" "))
}

pub(super) fn generate_record(statement_count_max: usize, rng: &mut StdRng) -> String {
    (0..rng.random_range(1..=statement_count_max)).map(|_| generate_statement(rng)).collect()
}

/// One of its `status`, `priority`, `title` and `points` is unreadable.
fn generate_unreadable_issue(rng: &mut StdRng) -> String {
    let mut statements = std::iter::repeat_with(|| generate_statement(rng));
    let statement = statements.find(|statement| statement.starts_with("put issues")).unwrap();
    let mut words: Vec<_> = statement.trim_end_matches(';').split(' ').collect();
    words[rng.random_range(6..10)] = "?";
    words.join(" ") + ";"
}

/// The time moves both ways, as at rewinds. Most ticks stay inside the windows, and some leave them.
fn generate_tick(rng: &mut StdRng) -> String {
    format!("tick {};", choose_word("0 0 1 1 2 2 3 3 4 -1 300 600 1200 1800 90000 NULL", rng))
}

fn generate_argument(name: &str, rng: &mut StdRng) -> String {
    let domain = match name {
        "team" => "1 1 1 2 3",
        "limit" | "offset" => "0 1 2 3 5 NULL -1",
        "low" | "high" => "0 1 2 3 NULL",
        "title" => "a b NULL longer_than_the_sort_prefix_1",
        "ids" => "{} {1,2,2,NULL} {3,4,5,6,7} NULL",
        _ => "1 2 1 2 3 NULL",
    };
    choose_word(domain, rng)
}

pub(super) fn set_hydration_states(Fixture { dataflow, .. }: &mut Fixture, state: HydrationState) {
    dataflow.list_hydrations().iter().for_each(|hydration| dataflow.set_hydration_state(hydration.id, state));
}

pub(super) fn split_hydrations(Fixture { dataflow, .. }: &mut Fixture) {
    dataflow.list_hydrations().iter().for_each(|hydration| dataflow.split_hydration(hydration.id, 0));
}

pub(super) fn perform_action(fixture: &mut Fixture, queries: &[&str], rng: &mut StdRng) {
    let view = fixture.subscriptions.keys().copied().choose(rng);
    let input = fixture.delivered_records.keys().copied().choose(rng);
    match (rng.random_range(0..100), view, input) {
        (0..12, ..) if fixture.application.reads_clock() => {
            let changes = if rng.random_bool(0.4) { generate_record(3, rng) } else { String::new() };
            fixture.database.commit(&(changes + &generate_tick(rng)));
        }
        (0..18, ..) => fixture.database.commit(&generate_record(*[1, 3, 12].choose(rng).unwrap(), rng)),
        (18..22, ..) if fixture.database.schema.tables.iter().any(|table| table.has_unreadable_values) => {
            fixture.database.commit(&generate_unreadable_issue(rng));
        }
        (18..40, _, Some(input)) => _ = fixture.deliver_record(input),
        (40..52, _, Some(input)) => fixture.deliver_except(&[input]),
        (52..66, ..) => _ = fixture.step(rng.random_range(1..60)),
        (66..72, ..) => {
            set_hydration_states(fixture, HydrationState::Paused);
            fixture.step(rng.random_range(1..60));
            set_hydration_states(fixture, HydrationState::Started);
            split_hydrations(fixture);
            fixture.dataflow.request_rebuilds(0, usize::MAX);
        }
        (72..78, ..) => fixture.run_until_idle(),
        (78..82, Some(view), _) => fixture.drop_view(view),
        (82..88, Some(view), _) => {
            if let Some(record) = fixture.subscriptions[&view].results.keys().copied().choose(rng) {
                fixture.check_resume(view, record);
            }
        }
        (88, ..) => {
            let record = fixture.database.get_newest_record().saturating_sub(rng.random_range(0..20));
            fixture.dataflow.compact(get_record_version(record), usize::MAX);
        }
        (89, _, Some(input)) if rng.random_bool(0.3) => _ = fixture.drop_input(input),
        _ => _ = fixture.create_view(queries.choose(rng).unwrap(), |name| generate_argument(name, rng)),
    }
}

fn has_page_target(application: &Application, query: &Query) -> bool {
    let program = compile_program(
        query,
        application.get_schema(),
        &SharedOrders::default(),
        Limits::default(),
        KeyedHasher::new([7; 16]),
    );
    program.scans.iter().any(|scan| scan.page.as_ref().is_some_and(|page| page.target.is_some()))
}

/// Lets the store and the eviction take a step.
pub(super) fn perform_storage_action(fixture: &mut Fixture, rng: &mut StdRng) {
    let Some(input) = fixture.delivered_records.keys().copied().choose(rng) else { return };
    let Fixture { store, dataflow, .. } = fixture;
    match rng.random_range(0..20) {
        0..3 => store.accept_requests(dataflow),
        3..9 if !store.responses.is_empty() => {
            let (request, response) = store.responses.swap_remove(rng.random_range(0..store.responses.len()));
            dataflow.complete_read(&request, &response);
        }
        9 => dataflow.compact(get_record_version(fixture.database.get_newest_record().saturating_sub(6)), usize::MAX),
        10..12 => store.start_merge(input, dataflow),
        12..14 => store.finish_merge(input, dataflow),
        14..18 => _ = dataflow.evict_rows(*[3, 30, 300].choose(rng).unwrap()),
        18 => store.immediate_answer_count = *[1, 3, 10].choose(rng).unwrap(),
        _ => {}
    }
}

/// Checks that the dataflow holds no more state than a new one with the same views.
fn check_no_leaks(mut fixture: Fixture) {
    fixture.dataflow.compact(get_record_version(0), 0);
    assert_eq!(fixture.dataflow.get_history_bytes(), 0);

    let mut replica = Dataflow::new(fixture.application.clone(), [7; 16], Limits::default());
    let newest_record = fixture.database.get_newest_record();
    for &input in fixture.delivered_records.keys() {
        replica.load_rows(input, (0..=newest_record).flat_map(|record| fixture.database.list_changes(record, input)));
        replica.finish_load(input, get_record_version(newest_record), 0);
    }
    for (&view, subscription) in &fixture.subscriptions {
        let replica_view = replica.create_view(subscription.get_plan(), &subscription.parameters, &"".into()).unwrap();
        replica.step(&fixture.get_frontiers(), usize::MAX, &mut |_, _| {});
        assert_eq!(replica.get_result(replica_view), fixture.dataflow.get_result(view));
        // The rows that such a page or a time window admits beyond those of the result depend on its past.
        if has_page_target(&fixture.application, &subscription.query) || subscription.query.plan.reads_clock() {
            replica.drop_view(replica_view);
            fixture.dataflow.drop_view(view);
        }
    }
    let (statistics, expected) = (fixture.dataflow.get_statistics(), replica.get_statistics());
    assert!(statistics.row_count <= expected.row_count);
    assert!(statistics.row_count == expected.row_count || fixture.residence != Residence::Memory);
    assert_eq!(
        (statistics.instance_count, statistics.view_count, statistics.intermediate_row_count),
        (expected.instance_count, expected.view_count, expected.intermediate_row_count),
    );
}

/// Returns the number of deltas of the views that are open at the end.
fn run_schedule(application: &Arc<Application>, queries: &[&str], seed: u64) -> usize {
    let fixture = run_schedule_with_limits(application, queries, seed, Limits::default());
    let delta_count = fixture.subscriptions.values().map(|subscription| subscription.deltas.len()).sum();
    check_no_leaks(fixture);
    delta_count
}

fn run_schedule_with_limits(application: &Arc<Application>, queries: &[&str], seed: u64, limits: Limits) -> Fixture {
    println!("seed {seed}, queries {queries:?}");
    let rng = &mut StdRng::seed_from_u64(seed);
    let mut fixture = Fixture::new(application.clone(), limits);
    fixture.has_tenants = limits != Limits::default();
    fixture.database.commit(&generate_record(80, rng));
    let is_stored = rng.random_bool(0.7);
    continue_schedule(&mut fixture, queries, is_stored, rng);
    fixture
}

pub(super) fn continue_schedule(fixture: &mut Fixture, queries: &[&str], is_stored: bool, rng: &mut StdRng) {
    for _ in 0..300 {
        if is_stored {
            fixture.residence = *[Residence::Stored, Residence::Stored, Residence::Both].choose(rng).unwrap();
            perform_storage_action(fixture, rng);
        }
        perform_action(fixture, queries, rng);
    }
    fixture.commit("");
    assert_eq!(fixture.dataflow.list_pending_plans(&fixture.get_frontiers()).count(), 0);
}

#[test]
fn match_the_reference_for_each_query_at_every_version() {
    let application = compile_application(include_str!("queries.sql"));
    for (query, query_number) in application.list_queries().iter().zip(0..) {
        let seeds = (0..get_seed_count()).map(|seed| seed * 1000 + query_number);
        let delta_count: usize = seeds.map(|seed| run_schedule(&application, &[&query.name], seed)).sum();
        assert!(delta_count > 0 || query.name == "constant", "query {} never changed", query.name);
    }
}

#[test]
fn match_the_reference_with_unreadable_values() {
    let application = permit_unreadable_values(&compile_application(include_str!("queries.sql")));
    for (query, query_number) in application.list_queries().iter().zip(0..) {
        for seed in 0..get_seed_count().div_ceil(4) {
            run_schedule(&application, &[&query.name], seed * 1000 + query_number);
        }
    }
}

#[test]
fn match_the_reference_while_the_time_moves() {
    let application = compile_application(&get_time_queries());
    let queries: Vec<_> = application.list_queries().iter().map(|query| query.name.as_str()).collect();
    for (query, query_number) in queries.iter().zip(0..) {
        let seeds = (0..get_seed_count()).map(|seed| seed * 1000 + query_number);
        let delta_count: usize = seeds.map(|seed| run_schedule(&application, &[query], seed)).sum();
        assert!(delta_count > 0, "query {query} never changed");
    }
    (0..get_seed_count()).for_each(|seed| _ = run_schedule(&application, &queries, seed));
}

#[test]
fn match_the_reference_while_queries_share_arrangements() {
    let application = compile_application(include_str!("queries.sql"));
    let queries: Vec<_> = application.list_queries().iter().map(|query| query.name.as_str()).collect();
    let delta_count: usize = (0..8 * get_seed_count()).map(|seed| run_schedule(&application, &queries, seed)).sum();
    assert!(delta_count > 0);
}

/// The deployed queries index, filter and count by columns that the existing narrow rows lack.
#[test]
fn match_the_reference_with_narrow_rows_before_and_after_a_deploy() {
    let queries_sql = include_str!("counted_queries.sql");
    let deployed_sql = queries_sql.to_owned()
        + "-- name: by_title\nSELECT id FROM issues WHERE assignee_id = :user ORDER BY title DESC, id LIMIT 1;\n"
        + "-- name: by_author\nSELECT u.id, (SELECT COUNT(*) FROM comments c WHERE c.author_id = u.id) FROM users u;\n"
        + "-- name: by_body\nSELECT i.id, (SELECT COUNT(*) FROM comments c WHERE c.issue_id = i.id AND c.body = 'a') FROM issues i;";
    let applications = [queries_sql, &deployed_sql].map(compile_application);
    for seed in 0..16 * get_seed_count() {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut fixture = Fixture::new(applications[0].clone(), Limits::default());
        fixture.database.commit(&generate_record(80, rng));
        for application in &applications {
            assert_eq!(fixture.deploy_application(application.clone()), 0);
            let names = application.list_queries().iter().map(|query| query.name.as_str());
            let queries: Vec<_> = names.filter(|name| name.ends_with("counts") || rng.random_bool(0.3)).collect();
            println!("seed {seed}, queries {queries:?}");
            continue_schedule(&mut fixture, &queries, true, rng);
        }
    }
}

#[test]
fn match_the_reference_while_overdue_records_are_combined() {
    let application = compile_application(include_str!("queries.sql"));
    let mut skip_count = 0;
    for (query, query_number) in application.list_queries().iter().zip(0..) {
        for seed in (0..get_seed_count().div_ceil(2)).map(|seed| seed * 1000 + query_number) {
            println!("seed {seed}, query {}", query.name);
            let rng = &mut StdRng::seed_from_u64(seed);
            let mut fixture = Fixture::new(application.clone(), Limits::default());
            fixture.dataflow.set_overdue_version(livejoin_progress::Version::new(u32::MAX, u64::MAX));
            fixture.database.commit(&generate_record(80, rng));
            let is_stored = rng.random_bool(0.7);
            continue_schedule(&mut fixture, &[&query.name], is_stored, rng);
            skip_count += fixture.skip_count;
        }
    }
    assert!(skip_count > 100, "{skip_count} skips");
}

#[test]
fn match_the_reference_while_views_change_lanes_skip_records_and_suspend_reads() {
    let application = compile_application(include_str!("queries.sql"));
    let (mut move_count, mut skip_count) = (0, 0);
    for (query, query_number) in application.list_queries().iter().zip(0..) {
        for seed in (0..get_seed_count().div_ceil(2)).map(|seed| seed * 1000 + query_number) {
            let limits = Limits {
                shared_work_max: 4 << (seed / 1000 % 4),
                skip_gain_min: (seed / 4000 % 2) as usize,
                ..Limits::default()
            };
            let mut fixture = run_schedule_with_limits(&application, &[&query.name], seed, limits);
            skip_count += fixture.skip_count;
            move_count += fixture.dataflow.get_tenant_move_count();
            Vec::from_iter(fixture.subscriptions.keys().copied()).into_iter().for_each(|view| fixture.drop_view(view));
            assert_eq!(fixture.dataflow.get_statistics().instance_count, 0);
        }
    }
    assert!(move_count > 100 && skip_count > 100, "{move_count} moves, {skip_count} skips");
}
