//! Measures what routings add to the writer's serial thread, to its memory and to the log.
//!
//! Each commit has one change of a random row, and goes through the row store, the undo log and the router as in the
//! primary, without sockets. Times are the CPU time of the thread.

use std::time::Duration;

use livejoin_data::{Change, Datum, Row, Schema, StreamId, append_change, encode_row};
use livejoin_sql::{Application, ApplicationSource};
use livejoin_writer::{Router, RoutingDeploy, RowStore, UndoLog};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

const SCHEMA_SQL: &str = "
    CREATE TABLE projects (id bigint PRIMARY KEY, team_id bigint);
    CREATE TABLE issues (id bigint PRIMARY KEY, project_id bigint, assignee_id bigint, status int, title text);
    CREATE TABLE comments (id bigint PRIMARY KEY, issue_id bigint, author_id bigint, body text);";

/// Each configuration has the queries up to one of these.
const QUERIES: [(&str, &str); 5] = [
    ("none", "SELECT 1 AS one"),
    (
        "project",
        "SELECT i.title, i.status, count(c.id) FROM issues i LEFT JOIN comments c ON c.issue_id = i.id
         WHERE i.project_id = :project_id GROUP BY i.id",
    ),
    (
        "assignee",
        "SELECT i.title, c.body FROM issues i JOIN comments c ON c.issue_id = i.id WHERE i.assignee_id = :user_id",
    ),
    ("issue", "SELECT i.title, c.body FROM issues i JOIN comments c ON c.issue_id = i.id WHERE i.id = :issue_id"),
    (
        "team",
        "SELECT i.status, count(*) FROM projects p JOIN issues i ON i.project_id = p.id
         JOIN comments c ON c.issue_id = i.id WHERE p.team_id = :team_id GROUP BY i.status",
    ),
];

const PROJECT_COUNT: i64 = 10_000;
const ISSUE_COUNT: i64 = 1_000_000;
/// Project 0 has this many issues.
const LARGE_PROJECT_ISSUE_COUNT: i64 = 100_000;
const COMMENT_COUNT: i64 = 4_000_000;
const MEASURED_COMMIT_COUNT: i64 = 400_000;
const UNDO_BYTES_MAX: usize = 128 << 20;
const TEXT: &str = include_str!("../../../LICENSE");

struct Writer {
    schema: std::sync::Arc<Schema>,
    store: RowStore,
    undo_log: UndoLog,
    router: Router,
    position: u64,
    log: Vec<u8>,
    random: StdRng,
}

fn read_cpu_time() -> Duration {
    let text = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap();
    Duration::from_nanos(text.split(' ').next().unwrap().parse().unwrap())
}

impl Writer {
    fn new(queries: &[(&str, &str)]) -> Self {
        let queries_sql = queries.iter().map(|(name, sql)| format!("-- name: {name}\n{sql};\n")).collect();
        let source = ApplicationSource { schema_sql: SCHEMA_SQL.to_owned(), queries_sql, config_toml: None };
        let application = Application::compile(&source, None).unwrap();
        let (mut store, mut router) = (RowStore::new(1), Router::new(1));
        let mut schema = Schema::clone(application.get_schema());
        RoutingDeploy { previous: &Schema::default(), router: &router, store: &store, position: 0 }
            .plan_routings(&mut schema, &application.list_required_routings());
        let schema = std::sync::Arc::new(schema);
        store.set_tables(&schema.tables.iter().map(|table| table.id).collect::<Vec<_>>());
        store.set_child_indexes(&schema);
        router.set_schema(&schema, &store);
        let (undo_log, random) = (UndoLog::new(0), StdRng::seed_from_u64(1));
        Self { schema, store, undo_log, router, position: 0, log: Vec::new(), random }
    }

    /// Returns the bytes of the commit's changes.
    fn commit_row(&mut self, table_name: &str, row: &[u8]) -> usize {
        let (table, mut key) = (self.schema.find_table(table_name).unwrap(), Vec::new());
        table.append_primary_key(&mut key, Row::new(row));
        self.position += 1;
        let change = Change { position: self.position, key: &key, row: Some(row) };
        self.router.observe_change(&self.store, table.id, &key, change.row);
        self.undo_log.apply_change(&mut self.store, self.schema.get_stream(table, Row::new(row)), change, None);
        self.undo_log.trim_history(self.position, UNDO_BYTES_MAX);
        self.log.clear();
        append_change(&mut self.log, change);
        let add_change = |_: StreamId, change: Change<'_>| append_change(&mut self.log, change);
        self.router.resolve_commit(&self.store, self.position, usize::MAX, add_change);
        self.log.len()
    }

    fn generate_text(&mut self, length: usize) -> Datum<'static> {
        Datum::Text(&TEXT.as_bytes()[self.random.random_range(0..TEXT.len() - length)..][..length])
    }

    fn insert_comment(&mut self, id: i64) -> usize {
        let integers = [id, self.random.random_range(0..ISSUE_COUNT), id % 1000].map(Datum::Integer);
        let row = encode_row(integers.into_iter().chain([self.generate_text(150)]));
        self.commit_row("comments", &row)
    }

    /// Sets the column `index` of a random issue outside the large project.
    fn update_issue(&mut self, index: usize) -> usize {
        let key = encode_row([Datum::Integer(self.random.random_range(LARGE_PROJECT_ISSUE_COUNT..ISSUE_COUNT))]);
        let old_row = self.store.get_row(self.schema.find_table("issues").unwrap().id, &key).unwrap().row;
        let mut values: Vec<_> = Row::new(&old_row).iter().collect();
        values[index] = Datum::Integer(self.random.random_range(1..PROJECT_COUNT));
        let row = encode_row(values);
        self.commit_row("issues", &row)
    }

    fn load_rows(&mut self) {
        for id in 0..PROJECT_COUNT {
            self.commit_row("projects", &encode_row([id, id / 10].map(Datum::Integer)));
        }
        for id in 0..ISSUE_COUNT {
            let project_id =
                if id < LARGE_PROJECT_ISSUE_COUNT { 0 } else { self.random.random_range(1..PROJECT_COUNT) };
            let integers = [id, project_id, self.random.random_range(0..50_000), 0].map(Datum::Integer);
            let row = encode_row(integers.into_iter().chain([self.generate_text(40)]));
            self.commit_row("issues", &row);
        }
        (0..COMMENT_COUNT).for_each(|id| _ = self.insert_comment(id));
    }

    fn measure_commits(&mut self, label: &str, count: i64, mut commit: impl FnMut(&mut Self, i64) -> usize) {
        let started_at = read_cpu_time();
        let byte_count: usize = (0..count).map(|index| commit(self, index)).sum();
        let time_us = (read_cpu_time() - started_at).as_secs_f64() * 1e6 / count as f64;
        println!("  {label:<26}{time_us:>12.2} us{:>12} bytes", byte_count / count as usize);
    }
}

fn main() {
    for (index, (name, _)) in QUERIES.iter().enumerate() {
        let mut writer = Writer::new(&QUERIES[..=index]);
        writer.load_rows();
        let (routing_count, store_mib) = (writer.schema.routings.len(), writer.store.count_allocated_bytes() >> 20);
        println!("up to {name}: {routing_count} routings, {store_mib} MiB of rows and indexes");
        let count = MEASURED_COMMIT_COUNT;
        writer.measure_commits("insert a comment", count, |writer, index| writer.insert_comment(COMMENT_COUNT + index));
        writer.measure_commits("change an issue's status", count, |writer, _| writer.update_issue(3));
        writer.measure_commits("move an issue", count, |writer, _| writer.update_issue(1));
        writer.measure_commits("move the large project", 5, |writer, index| {
            writer.commit_row("projects", &encode_row([0, index + 1].map(Datum::Integer)))
        });
    }
}
