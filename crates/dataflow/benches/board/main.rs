//! Commits per CPU second on the board query, with one view per project.
//!
//! Usage: `cargo bench -p livejoin-dataflow --bench board [--features differential] [-- PROJECTS COMMITS_PER_RECORD]`.
//! With the feature, differential-dataflow alternates with livejoin on the same commits, and their results must agree.

#[cfg(feature = "differential")]
mod differential;
#[path = "../support/mod.rs"]
mod support;
mod workload;

use std::hash::BuildHasher;
use std::time::Duration;

use rustc_hash::FxBuildHasher;
use support::{Driver, Record, measure_cpu_time};
use workload::{PROJECTS_PER_TEAM, TableRow, Workload, Write};

const COMMIT_COUNT: usize = 500_000;
const REPETITION_COUNT: u64 = 3;

const SCHEMA: &str = "
    CREATE TABLE users (id bigint PRIMARY KEY, team_id bigint NOT NULL, name bigint NOT NULL);
    CREATE TABLE issues (id bigint PRIMARY KEY, team_id bigint NOT NULL, project_id bigint NOT NULL, assignee_id bigint,
                         title bigint NOT NULL, status bigint NOT NULL, priority bigint NOT NULL);
    CREATE TABLE comments (id bigint PRIMARY KEY, team_id bigint NOT NULL, issue_id bigint NOT NULL);";

const QUERY: &str = "
    SELECT i.id, i.title, i.status, i.priority, u.name, COUNT(c.id) AS comment_count
    FROM issues i
    LEFT JOIN users u ON u.team_id = i.team_id AND u.id = i.assignee_id
    LEFT JOIN comments c ON c.team_id = i.team_id AND c.issue_id = i.id
    WHERE i.team_id = :a_team AND i.project_id = :b_project AND i.status <> 0
    GROUP BY i.id, u.id ORDER BY i.priority, i.id LIMIT 500";

struct Measurement {
    cpu_time: Duration,
    /// The sum of the hashes of all result rows after the last commit.
    checksum: u64,
}

fn hash_result_row(values: [Option<i64>; 6]) -> u64 {
    FxBuildHasher.hash_one(values)
}

fn encode_record(driver: &Driver, writes: &[Write]) -> Record {
    let mut record = Record::new();
    for (old, new) in writes {
        let mut append =
            |table, values: &[Option<i64>]| driver.append_change(&mut record, table, values, new.is_some());
        match new.or(*old).unwrap() {
            TableRow::User { id, team, name } => append("users", &[id, team, name].map(Some)),
            TableRow::Issue { id, team, project, assignee, title, status, priority } => {
                append(
                    "issues",
                    &[Some(id), Some(team), Some(project), assignee, Some(title), Some(status), Some(priority)],
                );
            }
            TableRow::Comment { id, team, issue } => append("comments", &[id, team, issue].map(Some)),
        }
    }
    record
}

fn run_livejoin(project_count: i64, rows: &[Write], records: &[Vec<Write>]) -> Measurement {
    let mut driver = Driver::new(SCHEMA, QUERY, Some("[partitioning]\ncolumn = \"team_id\"\ncount = 10000".into()));
    driver.load_rows(&encode_record(&driver, rows));
    let records: Vec<_> = records.iter().map(|writes| encode_record(&driver, writes)).collect();
    let mut views = Vec::new();
    let hydration_time = measure_cpu_time(|| {
        views.extend((0..project_count).map(|project| driver.create_view(&[project / PROJECTS_PER_TEAM, project])));
    });
    let cpu_time = measure_cpu_time(|| records.iter().for_each(|record| driver.apply_record(record)));
    let statistics = driver.dataflow.get_statistics();
    println!(
        "  hydration {:.1?} per view, {} deltas, {} bytes per stored row",
        hydration_time / project_count as u32,
        driver.delta_count,
        statistics.arrangement_bytes / statistics.row_count,
    );
    let mut checksum = 0u64;
    for result in views.into_iter().map(|view| driver.dataflow.get_result(view)) {
        for (_, row) in result.iter_inserted() {
            checksum = checksum.wrapping_add(hash_result_row(std::array::from_fn(|index| row.get(index).as_integer())));
        }
    }
    Measurement { cpu_time, checksum }
}

fn print_measurement(name: &str, measurement: &Measurement) {
    let rate = COMMIT_COUNT as f64 / measurement.cpu_time.as_secs_f64();
    println!("  {name:12} {rate:9.0} commits/s, checksum {:016x}", measurement.checksum);
}

fn run_configuration(project_count: i64, commits_per_record: usize) {
    println!("{project_count} projects, {commits_per_record} commits per record");
    for seed in 0..REPETITION_COUNT {
        let mut workload = Workload::new(project_count, seed);
        let rows = workload.list_rows();
        let generate_record = |_| (0..commits_per_record).flat_map(|_| workload.generate_commit()).collect();
        let records: Vec<_> = (0..COMMIT_COUNT / commits_per_record).map(generate_record).collect();
        let measurement = run_livejoin(project_count, &rows, &records);
        print_measurement("livejoin", &measurement);
        #[cfg(feature = "differential")]
        {
            let peer = differential::run_differential(project_count, &rows, &records);
            print_measurement("differential", &peer);
            assert_eq!(measurement.checksum, peer.checksum, "the results differ");
            println!("  ratio {:.2}", peer.cpu_time.div_duration_f64(measurement.cpu_time));
        }
    }
}

fn main() {
    let arguments: Vec<usize> = std::env::args().filter_map(|argument| argument.parse().ok()).collect();
    if let [project_count, commits_per_record] = arguments[..] {
        return run_configuration(project_count as i64, commits_per_record);
    }
    for project_count in [100, 3000] {
        [10, 100, 1000].into_iter().for_each(|commits_per_record| run_configuration(project_count, commits_per_record));
    }
}
