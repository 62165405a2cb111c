//! The cost of comparisons with `now()`, against the rows of a key and against the number of views.
//!
//! Usage: `cargo bench -p livejoin-dataflow --bench time [-- ROW_COUNT VIEW_COUNT]`.
//!
//! Each query also runs with the time as a row of an ordinary table, which a scalar subquery reads (see `journal/now.md`).

#[allow(dead_code)]
mod support;

use std::time::Duration;

use livejoin_data::{
    CLOCK_INPUT, CLOCK_KEY, Change, Datum, InputId, Row, append_change, encode_clock_row, encode_key, encode_row,
};
use support::{Driver, Record, measure_cpu_time};

const SECOND_US: i64 = 1_000_000;
const DAY_US: i64 = 86_400 * SECOND_US;
const START_US: i64 = 20_000 * DAY_US;
const PARTITION_COUNT: i64 = 10_000;

const SCHEMA: &str = "
    CREATE TABLE clock (id bigint PRIMARY KEY, time timestamptz NOT NULL);
    CREATE TABLE issues (id bigint PRIMARY KEY, team_id bigint NOT NULL, project_id bigint NOT NULL, due_at timestamptz);";

const QUERIES: [(&str, &str); 4] = [
    ("page, upcoming", "SELECT id FROM issues WHERE KEY AND due_at > now() ORDER BY due_at LIMIT 50"),
    ("page, overdue", "SELECT id FROM issues WHERE KEY AND due_at < now() ORDER BY due_at DESC LIMIT 50"),
    (
        "count, next 7 days",
        "SELECT count(*) FROM issues WHERE KEY AND due_at BETWEEN now() AND now() + interval '7 days'",
    ),
    ("count with FILTER", "SELECT count(*) FILTER (WHERE due_at < now()) FROM issues WHERE KEY"),
];

#[derive(Clone, Copy, Debug, PartialEq)]
enum TimeSource {
    Now,
    Subquery,
}

struct Fixture {
    driver: Driver,
    source: TimeSource,
}

impl Fixture {
    /// `issues` are pairs of project and due time. Project `n` belongs to team `n % PARTITION_COUNT`.
    fn load(sql: &str, source: TimeSource, issues: impl Iterator<Item = (i64, i64)>) -> Self {
        let mut sql = sql.replace("KEY", "team_id = :team AND project_id = :project");
        if source == TimeSource::Subquery {
            sql = sql.replace("now()", "(SELECT time FROM clock WHERE id = 0)");
        }
        let config_toml = format!("[partitioning]\ncolumn = \"team_id\"\ncount = {PARTITION_COUNT}");
        let mut fixture = Self { driver: Driver::new(SCHEMA, &sql, Some(config_toml)), source };
        let mut rows = fixture.create_tick(START_US);
        let schema = fixture.driver.application.get_schema();
        let table = schema.find_table("issues").unwrap();
        for ((project, due_at), id) in issues.zip(0..) {
            let keys = [id, project % PARTITION_COUNT, project].map(Datum::Integer);
            let row = encode_row(keys.into_iter().chain([Datum::TimestampTz(due_at)]));
            let changes = rows.entry(InputId::Stream(schema.get_stream(table, Row::new(&row)))).or_default();
            append_change(changes, Change { position: 0, key: &encode_key([keys[0]]), row: Some(&row) });
        }
        fixture.driver.load_rows(&rows);
        fixture
    }

    fn create_tick(&self, time_us: i64) -> Record {
        let table = self.driver.application.get_schema().find_table("clock").unwrap().id;
        let (input, key, row) = match self.source {
            TimeSource::Now => (CLOCK_INPUT, CLOCK_KEY.to_vec(), encode_clock_row(time_us)),
            TimeSource::Subquery => {
                (InputId::Table(table), encode_key([0.into()]), encode_row([0.into(), Datum::TimestampTz(time_us)]))
            }
        };
        let mut changes = Vec::new();
        append_change(&mut changes, Change { position: 0, key: &key, row: Some(&row) });
        Record::from([(input, changes)])
    }

    /// Returns the mean time of the ticks, and the number of their deltas.
    fn measure_ticks(&mut self, times_us: impl Iterator<Item = i64>) -> (Duration, usize) {
        let ticks: Vec<_> = times_us.map(|time_us| self.create_tick(START_US + time_us)).collect();
        let previous_count = self.driver.delta_count;
        let time = measure_cpu_time(|| ticks.iter().for_each(|tick| self.driver.apply_record(tick)));
        (time / ticks.len() as u32, self.driver.delta_count - previous_count)
    }
}

/// One view of a key whose rows are due evenly over two years. Each measured tick passes one row, and renewals are included.
fn measure_key(name: &str, sql: &str, source: TimeSource, row_count: i64) {
    let step_us = 730 * DAY_US / row_count;
    let issues = (0..row_count).map(|index| (0, START_US + (index - row_count / 2) * step_us + step_us / 2));
    let mut fixture = Fixture::load(sql, source, issues);
    let first_result_time = measure_cpu_time(|| {
        for _ in 0..5 {
            let view = fixture.driver.create_view(&[0, 0]);
            fixture.driver.dataflow.drop_view(view);
        }
    });
    fixture.driver.create_view(&[0, 0]);
    let held_row_count = fixture.driver.dataflow.get_statistics().intermediate_row_count;
    let tick_count = if source == TimeSource::Now { (row_count / 4).min(20_000) } else { 5 };
    let (tick_time, _) = fixture.measure_ticks((1..=tick_count).map(|index| index * step_us));
    println!(
        "{name:18} {source:8?} {row_count:>8} rows: first result {:>9.1?}, {held_row_count:>7} rows held, tick {tick_time:>9.1?}",
        first_result_time / 5,
    );
}

/// Each view has three rows. One of them, in every 1,000th view, becomes due in the second minute.
fn measure_views(source: TimeSource, view_count: i64) {
    let list_issues = |project: i64| {
        let due_in_us = if project % 1000 == 0 { 60 * SECOND_US + project / 1000 } else { 30 * DAY_US };
        [-DAY_US, due_in_us, 60 * DAY_US].map(|offset_us| (project, START_US + offset_us))
    };
    let mut fixture = Fixture::load(QUERIES[1].1, source, (0..view_count).flat_map(list_issues));
    let first_result_time = measure_cpu_time(|| {
        (0..view_count).for_each(|project| _ = fixture.driver.create_view(&[project % PARTITION_COUNT, project]));
    });
    let [idle_count, due_count] = if source == TimeSource::Now { [100_000, view_count / 1000] } else { [2, 1] };
    let (idle_time, idle_delta_count) = fixture.measure_ticks(1..=idle_count);
    let (due_time, due_delta_count) = fixture.measure_ticks((1..=due_count).map(|index| 60 * SECOND_US + index));
    assert_eq!((idle_delta_count, due_delta_count), (0, due_count as usize));
    let (renewal_time, _) = fixture.measure_ticks([DAY_US].into_iter());
    println!(
        "{source:8?} {view_count:>8} views: first result {:.1?}, idle tick {idle_time:.1?}, tick that changes one view \
         {due_time:.1?}, renewal {:.1?} per view",
        first_result_time / view_count as u32,
        renewal_time / view_count as u32,
    );
}

fn main() {
    let mut arguments = std::env::args().filter_map(|argument| argument.parse::<i64>().ok());
    let [row_count, view_count] = [(); 2].map(|()| arguments.next().unwrap_or(1_000_000));
    for source in [TimeSource::Now, TimeSource::Subquery] {
        for (name, sql) in QUERIES {
            [1000, row_count].into_iter().for_each(|row_count| measure_key(name, sql, source, row_count));
        }
        [1000, view_count].into_iter().for_each(|view_count| measure_views(source, view_count));
    }
}
