//! Window functions, `DISTINCT ON` and recursive queries, against the issues in a project.
//!
//! Usage: `cargo bench -p livejoin-dataflow --bench screens [-- ROW_COUNT...]`. Prints a Markdown table.

mod support;

use std::time::Duration;

use rand::prelude::*;
use support::{Driver, Record, measure_cpu_time};

const SCHEMA: &str = "CREATE TABLE issues (id bigint PRIMARY KEY, project_id bigint NOT NULL, column_id bigint NOT NULL,
    parent_id bigint, position bigint NOT NULL, points bigint NOT NULL); CREATE TABLE columns (id bigint PRIMARY KEY, project_id bigint NOT NULL);";

const COLUMN_COUNT: i64 = 5;
/// The issues form one tree, in which each has this many children.
const CHILD_COUNT: i64 = 4;
const CHANGE_COUNT: u32 = 2000;
const RUN_COUNT: usize = 3;

/// What each timed record does to one issue.
#[derive(Clone, Copy)]
enum Update {
    /// Gives a random issue a position among the first rows, and the next record restores it.
    MoveToFront,
    /// Inserts an issue as a leaf and after all others, and the next record deletes it.
    Append,
}

/// Every parameter is 1, which is the project and the root of the tree.
const QUERIES: [(&str, Update, &str); 12] = [
    (
        "First 10 of each of 5 groups by `row_number`",
        Update::MoveToFront,
        "SELECT * FROM (SELECT id, row_number() OVER (PARTITION BY column_id ORDER BY position, id) AS number
         FROM issues WHERE project_id = :project) ranked WHERE number <= 10",
    ),
    (
        "The same, with the groups from a joined table",
        Update::MoveToFront,
        "SELECT * FROM (SELECT i.id, row_number() OVER (PARTITION BY c.id ORDER BY i.position, i.id) AS number
         FROM columns c JOIN issues i ON i.column_id = c.id WHERE c.project_id = :project) ranked WHERE number <= 10",
    ),
    (
        "The same, with computed groups",
        Update::MoveToFront,
        "SELECT * FROM (SELECT id, row_number() OVER (PARTITION BY id % 5 ORDER BY position, id) AS number
         FROM issues WHERE project_id = :project) ranked WHERE number <= 10",
    ),
    (
        "First 50 by `rank`",
        Update::MoveToFront,
        "SELECT * FROM (SELECT id, rank() OVER (ORDER BY position) FROM issues WHERE project_id = :project) ranked WHERE rank <= 50",
    ),
    (
        "`DISTINCT ON`, 5 groups",
        Update::MoveToFront,
        "SELECT DISTINCT ON (column_id) id FROM issues WHERE project_id = :project ORDER BY column_id, position, id",
    ),
    (
        "A page of 50 with `count(*) OVER ()`",
        Update::Append,
        "SELECT id, count(*) OVER () FROM issues WHERE project_id = :project ORDER BY position, id LIMIT 50",
    ),
    (
        "A page of 50 with a sum per group",
        Update::Append,
        "SELECT id, sum(points) OVER (PARTITION BY column_id) FROM issues WHERE project_id = :project ORDER BY position, id LIMIT 50",
    ),
    (
        "All rows with a running sum",
        Update::Append,
        "SELECT id, sum(points) OVER (ORDER BY position, id) FROM issues WHERE project_id = :project",
    ),
    (
        "All rows with `lag`",
        Update::MoveToFront,
        "SELECT id, lag(id) OVER (ORDER BY position, id) FROM issues WHERE project_id = :project",
    ),
    (
        "All descendants with their depth, `UNION ALL`",
        Update::Append,
        "WITH RECURSIVE tree AS (SELECT id, 0 AS depth FROM issues WHERE id = :id
         UNION ALL SELECT i.id, depth + 1 FROM tree JOIN issues i ON i.parent_id = tree.id) SELECT * FROM tree",
    ),
    (
        "All descendants, `UNION`",
        Update::Append,
        "WITH RECURSIVE tree AS (SELECT id FROM issues WHERE id = :id
         UNION SELECT i.id FROM tree JOIN issues i ON i.parent_id = tree.id) SELECT * FROM tree",
    ),
    (
        "The 6 ancestors of one issue",
        Update::MoveToFront,
        "WITH RECURSIVE chain AS (SELECT id, parent_id, position FROM issues WHERE id = :id + 900
         UNION ALL SELECT i.id, i.parent_id, i.position FROM chain JOIN issues i ON i.id = chain.parent_id) SELECT * FROM chain",
    ),
];

fn create_issue(id: i64, position: i64) -> [Option<i64>; 6] {
    let parent_id = (id > 1).then_some((id - 2) / CHILD_COUNT + 1);
    [Some(id), Some(1), Some(id % COLUMN_COUNT), parent_id, Some(position), Some(id % 8)]
}

fn create_driver(sql: &str, row_count: i64) -> Driver {
    let (mut driver, mut rows) = (Driver::new(SCHEMA, sql, None), Record::new());
    (1..=row_count).for_each(|id| driver.append_change(&mut rows, "issues", &create_issue(id, id), true));
    (0..COLUMN_COUNT).for_each(|id| driver.append_change(&mut rows, "columns", &[Some(id), Some(1)], true));
    driver.load_rows(&rows);
    driver
}

/// Returns pairs of records, of which the second undoes the first.
fn generate_records(driver: &Driver, update: Update, row_count: i64) -> Vec<Record> {
    let mut random = StdRng::seed_from_u64(1);
    let mut records = Vec::new();
    for _ in 0..CHANGE_COUNT / 2 {
        let id = random.random_range(1..=row_count);
        let changes = match update {
            Update::MoveToFront => [(create_issue(id, random.random_range(0..50)), true), (create_issue(id, id), true)],
            Update::Append => [true, false].map(|is_put| (create_issue(row_count + id, row_count + id), is_put)),
        };
        for (issue, is_put) in changes {
            driver.append_change(records.push_mut(Record::new()), "issues", &issue, is_put);
        }
    }
    records
}

struct Measurement {
    first_result_time: Duration,
    stored_row_count: usize,
    change_time: Duration,
}

fn measure_query(sql: &str, update: Update, row_count: i64) -> Measurement {
    let mut driver = create_driver(sql, row_count);
    let first_result_time = measure_cpu_time(|| _ = driver.create_view(&[1]));
    let stored_row_count = driver.dataflow.get_statistics().intermediate_row_count;
    let records = generate_records(&driver, update, row_count);
    let change_time = measure_cpu_time(|| records.iter().for_each(|record| driver.apply_record(record))) / CHANGE_COUNT;
    assert!(driver.delta_count > 0 || row_count > 1000, "no record changes the result of {sql}");
    Measurement { first_result_time, stored_row_count, change_time }
}

/// Formats the median and the worst run.
fn format_times(mut times: [Duration; RUN_COUNT]) -> String {
    times.sort();
    format!("{:.1?} ({:.1?})", times[RUN_COUNT / 2], times[RUN_COUNT - 1])
}

fn main() {
    let row_counts: Vec<i64> = std::env::args().filter_map(|argument| argument.parse().ok()).collect();
    let row_counts = if row_counts.is_empty() { vec![1000, 1_000_000] } else { row_counts };
    println!("| Query | Issues | First result | Counted rows | One change |\n| --- | ---: | ---: | ---: | ---: |");
    for (name, update, sql) in QUERIES {
        for &row_count in &row_counts {
            let runs = [(); RUN_COUNT].map(|()| measure_query(sql, update, row_count));
            let first_result = format_times(runs.each_ref().map(|run| run.first_result_time));
            let change = format_times(runs.each_ref().map(|run| run.change_time));
            println!("| {name} | {row_count} | {first_result} | {} | {change} |", runs[0].stored_row_count);
        }
    }
}
