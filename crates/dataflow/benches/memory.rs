//! The resident memory of the boards example at 5% of the peak workload's rows, partitions and views. Linux only.
//!
//! Usage: `cargo bench -p livejoin-dataflow --bench memory`.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use livejoin_data::{Change, Datum, InputId, Row, encode_key, encode_row, get_partition};
use livejoin_dataflow::{Dataflow, Limits, PlanId};
use livejoin_progress::{Frontier, Version};
use livejoin_sql::{Application, ApplicationSource};
use rand::prelude::*;

#[global_allocator]
static ALLOCATOR: livejoin_allocator::Allocator = livejoin_allocator::Allocator;

const TEAM_COUNT: i64 = 2000;
const PARTITION_COUNT: u32 = 500;
const USER_COUNT: i64 = 50_000;
const PROJECT_COUNT: i64 = 10_000;
const ISSUE_COUNT: i64 = 2_000_000;
const COMMENT_COUNT: i64 = 6_000_000;

/// Each query with its view count. View `n` reads user, project or issue `n`.
const VIEW_COUNTS: [(&str, i64); 5] =
    [("board", 5500), ("status_counts", 5500), ("issue_detail", 14_000), ("my_issues", 12_500), ("inbox", 12_500)];

fn read_resident_bytes() -> i64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find(|line| line.starts_with("RssAnon:")).unwrap();
    1024 * line.split_whitespace().nth(1).unwrap().parse::<i64>().unwrap()
}

/// The team of a row is its id modulo the team count. Text lengths vary as in the peak workload, since the allocator
/// rounds each row up to a size class.
fn generate_row(table: &str, id: i64, rng: &mut StdRng) -> Vec<u8> {
    let mut text_rng = StdRng::seed_from_u64(id as u64);
    let mut generate_text = |lengths: Range<usize>| Datum::Text(&[b'x'; 320][..text_rng.random_range(lengths)]);
    let team = id % TEAM_COUNT;
    let mut choose_id = |count: i64| Datum::from(team + TEAM_COUNT * rng.random_range(0..count / TEAM_COUNT));
    let user = choose_id(USER_COUNT);
    let values = match table {
        "users" => vec![generate_text(10..20), generate_text(130..140)],
        "issues" => {
            let (project, status) = (choose_id(PROJECT_COUNT), if rng.random_bool(0.4) { "open" } else { "done" });
            let (title, description) = (generate_text(40..160), generate_text(20..300));
            vec![project, user, title, description, status.into(), rng.random_range(0..5i64).into()]
        }
        _ => vec![choose_id(ISSUE_COUNT), user, generate_text(10..320)],
    };
    encode_row([id.into(), team.into()].into_iter().chain(values))
}

fn load_table(dataflow: &mut Dataflow, application: &Application, name: &str, row_count: i64) {
    let (schema, rng) = (application.get_schema(), &mut StdRng::seed_from_u64(1));
    let (table, mut inputs) = (schema.find_table(name).unwrap(), BTreeSet::new());
    // An engine loads one stream after another.
    let mut teams: Vec<_> = (0..TEAM_COUNT).collect();
    teams.sort_by_key(|&team| get_partition(team.into(), PARTITION_COUNT));
    for id in teams.into_iter().flat_map(|team| (team..row_count).step_by(TEAM_COUNT as usize)) {
        let row = generate_row(name, id, rng);
        let input = InputId::Stream(schema.get_stream(table, Row::new(&row)));
        dataflow.load_rows(input, [Change { position: 0, key: &encode_key([id.into()]), row: Some(&row) }]);
        inputs.insert(input);
    }
    inputs.into_iter().for_each(|input| dataflow.finish_load(input, Version::INITIAL, 0));
}

fn create_views(dataflow: &mut Dataflow, application: &Application, name: &str, view_count: i64) {
    let query = application.get_query(name).unwrap();
    for id in 0..view_count {
        let values = query.parameters.iter().map(|it| if it.name == "jwt_team_id" { id % TEAM_COUNT } else { id });
        let parameters = encode_row(values.map(Datum::from));
        let plan = PlanId { fingerprint: query.fingerprint, partition: query.get_partition(&parameters) };
        dataflow.create_view(plan, &parameters, &"".into()).unwrap();
        while dataflow.step(&|_| Frontier::after(Version::INITIAL), usize::MAX, &mut |_, _| {}) {}
    }
}

fn print_measurement(name: &str, count: i64, run: impl FnOnce()) {
    let (start, start_bytes) = (Instant::now(), read_resident_bytes());
    run();
    let (time, bytes) = (start.elapsed() / count as u32, read_resident_bytes() - start_bytes);
    println!("| {name} | {count} | {} | {} | {time:.1?} |", bytes >> 20, bytes / count);
}

fn main() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples/boards");
    let mut source = ApplicationSource::read_directory(&directory).unwrap();
    source.config_toml = Some(format!("[partitioning]\ncolumn = \"team_id\"\ncount = {PARTITION_COUNT}"));
    let application = Arc::new(Application::compile(&source, None).unwrap());
    let mut dataflow = Dataflow::new(application.clone(), [1; 16], Limits::default());
    let start_bytes = read_resident_bytes();
    println!("| Rows or views | Count | MiB | Bytes each | Time each |\n| --- | ---: | ---: | ---: | ---: |");
    for (table, row_count) in [("users", USER_COUNT), ("issues", ISSUE_COUNT), ("comments", COMMENT_COUNT)] {
        print_measurement(table, row_count, || load_table(&mut dataflow, &application, table, row_count));
    }
    for (query, view_count) in VIEW_COUNTS {
        print_measurement(query, view_count, || create_views(&mut dataflow, &application, query, view_count));
    }
    println!("{} MiB in all, {:?}", (read_resident_bytes() - start_bytes) >> 20, dataflow.get_statistics());
}
