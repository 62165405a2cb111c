//! The CPU time of an ordered page under each kind of collation: its index, and a row that moves.
//!
//! Usage: `cargo bench -p livejoin-dataflow --bench collations`. Needs the locale `en_US.UTF-8` and ICU. Prints a
//! Markdown table with the median and the worst of the repetitions.

mod support;

use rand::prelude::*;
use support::{Driver, Record, measure_cpu_time};

const SCHEMA: &str = "CREATE TABLE items (id bigint PRIMARY KEY, value bigint NOT NULL);";
const ITEM_COUNT: i64 = 100_000;
const UPDATE_COUNT: usize = 20_000;
const REPETITION_COUNT: usize = 5;
const COLLATION_NAMES: [&str; 3] = ["C", "en_US", "en-US-x-icu"];
/// Each text has 32 characters.
const TEXT_CASES: [(&str, &str); 2] = [
    ("Distinct prefixes", "md5(value::text)"),
    ("Common prefix of 20 characters", "'Crash when saving a ' || left(md5(value::text), 12)"),
];

/// Returns the microseconds per row to load and index, and per update.
fn measure_page(sql: &str) -> [f64; 2] {
    let rng = &mut StdRng::seed_from_u64(1);
    let mut driver = Driver::new(SCHEMA, sql, None);
    let mut rows = Record::new();
    (0..ITEM_COUNT).for_each(|id| driver.append_change(&mut rows, "items", &[Some(id), Some(id)], true));
    let create_update = |_| {
        let mut record = Record::new();
        let values = [rng.random_range(0..ITEM_COUNT), rng.random_range(0..1 << 40)];
        driver.append_change(&mut record, "items", &values.map(Some), true);
        record
    };
    let updates: Vec<Record> = (0..UPDATE_COUNT).map(create_update).collect();
    let sort_time = measure_cpu_time(|| {
        driver.load_rows(&rows);
        driver.create_view(&[]);
    });
    let update_time = measure_cpu_time(|| updates.iter().for_each(|record| driver.apply_record(record)));
    assert!(driver.delta_count > 0, "no update changed the page");
    [sort_time.as_secs_f64() * 1e6 / ITEM_COUNT as f64, update_time.as_secs_f64() * 1e6 / UPDATE_COUNT as f64]
}

fn format_times(mut times: Vec<f64>) -> String {
    times.sort_by(f64::total_cmp);
    format!("{:.2} ({:.2})", times[REPETITION_COUNT / 2], times[REPETITION_COUNT - 1])
}

fn main() {
    println!("| Text | Collation | Load, µs per row | Moved row, µs |\n| --- | --- | ---: | ---: |");
    for (case_name, text_sql) in TEXT_CASES {
        let statements = COLLATION_NAMES
            .map(|name| format!("SELECT id FROM items ORDER BY ({text_sql}) COLLATE \"{name}\" LIMIT 50"));
        // The collations alternate, so that a change of the machine's load affects all of them.
        let repetitions = [(); REPETITION_COUNT].map(|()| statements.each_ref().map(|sql| measure_page(sql)));
        for (index, name) in COLLATION_NAMES.into_iter().enumerate() {
            let cells = [0, 1].map(|column| format_times(repetitions.iter().map(|it| it[index][column]).collect()));
            println!("| {case_name} | `{name}` | {} |", cells.join(" | "));
        }
    }
}
