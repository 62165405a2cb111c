//! The cost of a page of 50 rows against the number of rows that share its key.
//!
//! Usage: `cargo bench -p livejoin-dataflow --bench pages [-- ROW_COUNT...]`.

mod support;

use rand::prelude::*;
use support::{Driver, Record, measure_cpu_time};

const VIEW_COUNT: usize = 2000;
const CHANGE_COUNT: usize = 50_000;

const SCHEMA: &str = "
    CREATE TABLE users (id bigint PRIMARY KEY, name bigint NOT NULL);
    CREATE TABLE issues (id bigint PRIMARY KEY, project_id bigint NOT NULL, assignee_id bigint, updated_at bigint NOT NULL);";

const QUERIES: [(&str, &str); 2] = [
    ("one table", "SELECT id, assignee_id FROM issues i"),
    ("below a join", "SELECT i.id, u.name FROM issues i JOIN users u ON u.id = i.assignee_id"),
];
const PAGE: &str = "WHERE i.project_id = :project AND i.updated_at < :cursor ORDER BY i.updated_at DESC, i.id LIMIT 50";

/// The times of the issues are spread over this range, so that every view has another cursor.
const TIME_MAX: i64 = 1 << 40;

fn append_issue(driver: &Driver, record: &mut Record, id: i64, rng: &mut StdRng) {
    let values = [id, 1, rng.random_range(0..110), rng.random_range(0..TIME_MAX)];
    driver.append_change(record, "issues", &values.map(Some), true);
}

fn measure_query(name: &str, sql: &str, row_count: i64) {
    let (rng, mut rows) = (&mut StdRng::seed_from_u64(1), Record::new());
    let mut driver = Driver::new(SCHEMA, &format!("{sql} {PAGE}"), None);
    (0..100).for_each(|id| driver.append_change(&mut rows, "users", &[Some(id), Some(id)], true));
    (0..row_count).for_each(|id| append_issue(&driver, &mut rows, id, rng));
    let load_time = measure_cpu_time(|| driver.load_rows(&rows));
    let first_result_time = measure_cpu_time(|| {
        for _ in 0..VIEW_COUNT {
            let view = driver.create_view(&[1, rng.random_range(TIME_MAX / 2..TIME_MAX)]);
            assert_eq!(driver.dataflow.get_result(view).row_count, 50);
            driver.dataflow.drop_view(view);
        }
    });
    (0..10).for_each(|_| _ = driver.create_view(&[1, rng.random_range(TIME_MAX / 2..TIME_MAX)]));
    let change_time = measure_cpu_time(|| {
        for _ in 0..CHANGE_COUNT {
            let mut record = Record::new();
            append_issue(&driver, &mut record, rng.random_range(0..row_count), rng);
            driver.apply_record(&record);
        }
    });
    println!(
        "{name:12} {row_count:>8} rows: load {:>8.2?} per row, first result {:>8.2?}, change {:>8.2?} ({} deltas)",
        load_time / row_count as u32,
        first_result_time / VIEW_COUNT as u32,
        change_time / CHANGE_COUNT as u32,
        driver.delta_count,
    );
}

fn main() {
    let row_counts: Vec<i64> = std::env::args().filter_map(|argument| argument.parse().ok()).collect();
    for row_count in if row_counts.is_empty() { vec![1000, 10_000_000] } else { row_counts } {
        QUERIES.iter().for_each(|(name, sql)| measure_query(name, sql, row_count));
    }
}
