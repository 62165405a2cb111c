//! The CPU time of a record with one change, against the rows in an operator and against the unchanged views.
//!
//! Usage: `cargo bench -p livejoin-dataflow --bench operators`. Prints Markdown tables.

mod support;

use rand::prelude::*;
use support::{Driver, Record, measure_cpu_time};

const SCHEMA: &str = "
    CREATE TABLE items (id bigint PRIMARY KEY, parent_id bigint NOT NULL, value bigint NOT NULL);
    CREATE TABLE parents (id bigint PRIMARY KEY, value bigint NOT NULL);";
const RECORD_COUNT: i64 = 100_000;
const REPETITION_COUNT: usize = 3;

#[derive(Clone, Copy)]
enum Pattern {
    /// Gives a random item a random value.
    UpdateRandom,
    /// Alternately deletes the item with the lowest value, and inserts one with the highest.
    DeleteMinimum,
}

const OPERATOR_CASES: [(&str, Pattern, &str); 13] = [
    ("Filter, project", Pattern::UpdateRandom, "SELECT value + 1 AS next FROM items WHERE value % 2 = 0"),
    ("Ordered result, moved row", Pattern::UpdateRandom, "SELECT id FROM items ORDER BY value"),
    (
        "Join, one of many left rows",
        Pattern::UpdateRandom,
        "SELECT SUM(i.value + p.value) FROM items i LEFT JOIN parents p ON p.id = i.parent_id",
    ),
    (
        "Join, one of many right rows",
        Pattern::DeleteMinimum,
        "SELECT SUM(i.value + p.value) FROM parents p LEFT JOIN items i ON i.parent_id = p.id",
    ),
    (
        "EXISTS",
        Pattern::DeleteMinimum,
        "SELECT id FROM parents p WHERE EXISTS (SELECT 1 FROM items i WHERE i.parent_id = p.id)",
    ),
    ("COUNT, SUM, AVG", Pattern::UpdateRandom, "SELECT COUNT(*), SUM(value), AVG(value) FROM items"),
    ("MIN, deleted minimum", Pattern::DeleteMinimum, "SELECT MIN(value) FROM items"),
    ("COUNT(DISTINCT)", Pattern::UpdateRandom, "SELECT COUNT(DISTINCT value) FROM items"),
    ("GROUP BY, many groups", Pattern::UpdateRandom, "SELECT value, COUNT(*) FROM items GROUP BY value"),
    ("LIMIT, refill", Pattern::DeleteMinimum, "SELECT id FROM items ORDER BY value LIMIT 50"),
    ("OFFSET, shifted window", Pattern::DeleteMinimum, "SELECT id FROM items ORDER BY value LIMIT 50 OFFSET 500"),
    (
        "LATERAL, refill",
        Pattern::DeleteMinimum,
        "SELECT i.id FROM parents p, LATERAL (SELECT id FROM items WHERE parent_id = p.id ORDER BY value LIMIT 5) i",
    ),
    ("UNION ALL", Pattern::UpdateRandom, "SELECT value FROM items UNION ALL SELECT value FROM parents"),
];

/// View `n` has the parameter `n`. Only view 0 contains the changing item.
const VIEW_CASES: [(&str, &str); 6] = [
    ("Equality", "SELECT value FROM items WHERE parent_id = :n"),
    ("Open range", "SELECT value FROM items WHERE parent_id >= :n"),
    ("Closed range", "SELECT value FROM items WHERE parent_id BETWEEN :n AND :n + 100"),
    ("Cursor", "SELECT value FROM items WHERE (parent_id, id) >= (:n, 0) ORDER BY parent_id, id LIMIT 50"),
    ("Optional filter", "SELECT value FROM items WHERE :n IS NULL OR parent_id = :n"),
    ("Shared join", "SELECT i.value, p.id FROM items i JOIN parents p ON p.value = i.id WHERE i.parent_id = :n"),
];

fn create_driver(sql: &str, item_count: i64) -> Driver {
    let (mut driver, mut rows) = (Driver::new(SCHEMA, sql, None), Record::new());
    driver.append_change(&mut rows, "parents", &[Some(0), Some(0)], true);
    (0..item_count).for_each(|id| driver.append_change(&mut rows, "items", &[id, 0, id].map(Some), true));
    driver.load_rows(&rows);
    driver
}

/// Formats the median and the worst time per record, in microseconds.
fn measure_records(driver: &mut Driver, pattern: Pattern, item_count: i64) -> String {
    let rng = &mut StdRng::seed_from_u64(1);
    let records = (0..REPETITION_COUNT as i64 * RECORD_COUNT).map(|index| {
        let (id, value, is_put) = match pattern {
            Pattern::UpdateRandom => (rng.random_range(0..item_count), rng.random_range(0..1 << 30), true),
            Pattern::DeleteMinimum if index % 2 == 0 => (index / 2, 0, false),
            Pattern::DeleteMinimum => (item_count + index / 2, item_count + index / 2, true),
        };
        let mut record = Record::new();
        driver.append_change(&mut record, "items", &[id, 0, value].map(Some), is_put);
        record
    });
    let records: Vec<_> = records.collect();
    let times = records.chunks(RECORD_COUNT as usize).map(|records| {
        let cpu_time = measure_cpu_time(|| records.iter().for_each(|record| driver.apply_record(record)));
        cpu_time.as_secs_f64() * 1e6 / RECORD_COUNT as f64
    });
    let mut times: Vec<_> = times.collect();
    times.sort_by(f64::total_cmp);
    format!("{:.2} ({:.2})", times[REPETITION_COUNT / 2], times[REPETITION_COUNT - 1])
}

fn main() {
    println!("| Operator | 1,000 rows | 1,000,000 rows |\n| --- | ---: | ---: |");
    for (name, pattern, sql) in OPERATOR_CASES {
        let cells = [1000, 1_000_000].map(|item_count| {
            let mut driver = create_driver(sql, item_count);
            driver.create_view(&[]);
            measure_records(&mut driver, pattern, item_count)
        });
        println!("| {name} | {} |", cells.join(" | "));
    }
    println!("\n| Views differ in | 1 view | 1,000 views | 1,000,000 views |\n| --- | ---: | ---: | ---: |");
    for (name, sql) in VIEW_CASES {
        let cells = [1, 1000, 1_000_000].map(|view_count| {
            let mut driver = create_driver(sql, 1);
            (0..view_count).for_each(|parameter| _ = driver.create_view(&[parameter]));
            let cell = measure_records(&mut driver, Pattern::UpdateRandom, 1);
            assert_eq!(driver.delta_count, REPETITION_COUNT * RECORD_COUNT as usize);
            cell
        });
        println!("| {name} | {} |", cells.join(" | "));
    }
}
