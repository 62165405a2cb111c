//! The cost of whole rows as JSON, against the number of rows in a result.
//!
//! Usage: `cargo bench -p livejoin-dataflow --bench whole_rows`.

mod support;

use support::{Driver, Record, measure_cpu_time};

const SCHEMA: &str =
    "CREATE TABLE comments (id bigint PRIMARY KEY, issue_id bigint NOT NULL, author_id bigint, score bigint);";

const SELECT_LISTS: [&str; 5] = [
    "c.*",
    "row_to_json(c)",
    "json_build_object('id', id, 'issue_id', issue_id, 'author_id', author_id, 'score', score)",
    "json_agg(c ORDER BY id)",
    "jsonb_agg(c ORDER BY id)",
];

fn measure_query(select_list: &str, row_count: i64) {
    let mut driver =
        Driver::new(SCHEMA, &format!("SELECT {select_list} FROM comments c WHERE issue_id = :issue"), None);
    let create_record = |driver: &Driver, ids: std::ops::Range<i64>, score: i64| {
        let mut record = Record::new();
        ids.for_each(|id| driver.append_change(&mut record, "comments", &[id, 1, id % 7, score].map(Some), true));
        record
    };
    driver.load_rows(&create_record(&driver, 0..row_count, 0));
    let repetition_count = 1_000_000 / row_count;
    let first_result_time = measure_cpu_time(|| {
        for _ in 0..repetition_count {
            let view = driver.create_view(&[1]);
            driver.dataflow.drop_view(view);
        }
    });
    driver.create_view(&[1]);
    let changes =
        (1..=repetition_count).map(|score| create_record(&driver, score % row_count..score % row_count + 1, score));
    let changes: Vec<_> = changes.collect();
    let change_time = measure_cpu_time(|| changes.iter().for_each(|record| driver.apply_record(record)));
    assert_eq!(driver.delta_count, changes.len());
    println!(
        "{select_list:24.24} {row_count:>6} rows: first result {:>9.1?}, change {:>9.1?}",
        first_result_time / repetition_count as u32,
        change_time / repetition_count as u32,
    );
}

fn main() {
    for select_list in SELECT_LISTS {
        [10, 10_000].into_iter().for_each(|row_count| measure_query(select_list, row_count));
    }
}
