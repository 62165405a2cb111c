//! The CPU time and memory of a page of 50 rows in an engine process, against a PostgreSQL backend. Linux only.
//!
//! Usage: `cargo bench -p livejoin --bench pages [-- ROW_COUNT]`. Prints a Markdown table with the median and the worst of
//! the repetitions. Project 0 has 1,000 issues and project 1 has `ROW_COUNT`. Every page has another cursor.

#[path = "../tests/support/mod.rs"]
mod support;

use std::ops::Range;
use std::time::Duration;

use livejoin_progress::Version;
use livejoin_sql::ApplicationSource;
use livejoin_test_postgres::TestPostgres;
use livejoin_test_postgres::postgres::{self, Statement};
use serde_json::json;
use support::{Client, Cluster};

const SMALL_ROW_COUNT: i64 = 1000;
const LOAD_ROW_COUNT: usize = 200_000;
const REPETITION_COUNT: i64 = 5;
const CONNECTION_COUNT: i64 = 10;
const VIEWS_PER_CONNECTION: i64 = 200;
const VIEW_COUNT: i64 = CONNECTION_COUNT * VIEWS_PER_CONNECTION;
/// The time of issue `n` is `n` times this, so that many cursors lie between two issues.
const TIME_STEP: i64 = 1 << 20;

const SCHEMA: &str = "
    CREATE TABLE issues (id bigint PRIMARY KEY, project_id bigint NOT NULL, updated_at bigint NOT NULL, title text NOT NULL)";
const QUERY: &str = "
    SELECT id, title FROM issues WHERE project_id = :project AND updated_at < :cursor
    ORDER BY updated_at DESC, id DESC LIMIT 50";

struct Case {
    name: &'static str,
    project: i64,
    /// The issues at which a page can start.
    ids: Range<i64>,
}

impl Case {
    fn get_cursor(&self, repetition: i64, view: i64) -> i64 {
        let number = repetition * VIEW_COUNT + view;
        (self.ids.start + number * 1_000_003 % (self.ids.end - self.ids.start)) * TIME_STEP + number
    }
}

fn read_cpu_time(process_id: u64) -> Duration {
    let read_thread = |entry: std::io::Result<std::fs::DirEntry>| {
        let statistics = std::fs::read_to_string(entry.unwrap().path().join("schedstat")).unwrap();
        Duration::from_nanos(statistics.split(' ').next().unwrap().parse().unwrap())
    };
    std::fs::read_dir(format!("/proc/{process_id}/task")).unwrap().map(read_thread).sum()
}

fn read_resident_kibibytes(process_id: u64) -> f64 {
    let status = std::fs::read_to_string(format!("/proc/{process_id}/status")).unwrap();
    let line = status.lines().find(|line| line.starts_with("RssAnon:")).unwrap();
    line.split_whitespace().nth(1).unwrap().parse().unwrap()
}

fn get_microseconds_per_view(time: Duration) -> f64 {
    time.as_secs_f64() * 1e6 / VIEW_COUNT as f64
}

async fn load_cluster(cluster: &Cluster, end_id: i64) -> Version {
    let mut version = Version::INITIAL;
    for start in (0..end_id).step_by(LOAD_ROW_COUNT) {
        let encode_row =
            |id: i64| format!(r#"[{id},{},{},"{id:032}"]"#, i64::from(id >= SMALL_ROW_COUNT), id * TIME_STEP);
        let rows = (start..end_id).take(LOAD_ROW_COUNT).map(encode_row).collect::<Vec<_>>().join(",");
        let body = format!(
            r#"{{"table": "issues", "columns": ["id", "project_id", "updated_at", "title"], "rows": [{rows}]}}"#
        );
        version = cluster.post_to_primary("/v1/load", body).await.unwrap();
    }
    version
}

/// Waits until the engine has finished merging its files.
async fn wait_until_idle(process_id: u64) {
    loop {
        let start = read_cpu_time(process_id);
        tokio::time::sleep(Duration::from_secs(5)).await;
        if read_cpu_time(process_id) - start < Duration::from_millis(100) {
            return;
        }
    }
}

async fn open_pages(cluster: &Cluster, case: &Case, repetition: i64) -> Vec<Client> {
    let mut clients = Vec::new();
    for connection in 0..CONNECTION_COUNT {
        let mut client = cluster.connect_client(json!({}));
        for view in (connection * VIEWS_PER_CONNECTION..).take(VIEWS_PER_CONNECTION as usize) {
            client.subscribe("page", json!({"project": case.project, "cursor": case.get_cursor(repetition, view)}));
        }
        client.receive_through(Version::INITIAL).await;
        assert!(client.histories.values().all(|history| history.get_rows().as_array().unwrap().len() == 50));
        client.histories.clear();
        clients.push(client);
    }
    clients
}

fn load_postgres(client: &mut postgres::Client, end_id: i64) -> Statement {
    let statements = [
        SCHEMA.replace("TABLE", "UNLOGGED TABLE"),
        format!(
            "INSERT INTO issues SELECT id, (id >= {SMALL_ROW_COUNT})::int, id * {TIME_STEP}, lpad(id::text, 32, '0')
             FROM generate_series(0::bigint, {end_id} - 1) id"
        ),
        "CREATE INDEX ON issues (project_id, updated_at DESC, id DESC) INCLUDE (title)".to_owned(),
        "VACUUM ANALYZE issues".to_owned(),
        "SET plan_cache_mode = force_generic_plan".to_owned(),
    ];
    statements.iter().for_each(|statement| client.batch_execute(statement).unwrap());
    client.prepare(&QUERY.replace(":project", "$1").replace(":cursor", "$2")).unwrap()
}

fn measure_postgres(client: &mut postgres::Client, statement: &Statement, case: &Case, repetition: i64) -> f64 {
    let process_id = client.query_one("SELECT pg_backend_pid()", &[]).unwrap().get::<_, i32>(0) as u64;
    let start = read_cpu_time(process_id);
    for view in 0..VIEW_COUNT {
        assert_eq!(client.query(statement, &[&case.project, &case.get_cursor(repetition, view)]).unwrap().len(), 50);
    }
    get_microseconds_per_view(read_cpu_time(process_id) - start)
}

#[derive(Clone, Default)]
struct Measurements {
    engine_microseconds: Vec<f64>,
    postgres_microseconds: Vec<f64>,
    engine_kibibytes: Vec<f64>,
}

fn format_values(mut values: Vec<f64>) -> String {
    values.sort_by(f64::total_cmp);
    format!("{:.0} ({:.0})", values[values.len() / 2], values[values.len() - 1])
}

fn main() {
    let end_id = SMALL_ROW_COUNT + std::env::args().find_map(|argument| argument.parse().ok()).unwrap_or(10_000_000);
    let cases = [
        Case { name: "Of 1,000 rows", project: 0, ids: 100..SMALL_ROW_COUNT },
        Case { name: "Among the newest 1,000 of the large key", project: 1, ids: end_id - SMALL_ROW_COUNT..end_id },
        Case { name: "Anywhere in the large key", project: 1, ids: SMALL_ROW_COUNT + 100..end_id },
    ];
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let config_toml = Some("[partitioning]\ncolumn = \"project_id\"\ncount = 64".to_owned());
    let queries_sql = format!("-- name: page\n{QUERY};");
    let source = ApplicationSource { schema_sql: SCHEMA.to_owned(), queries_sql, config_toml };
    let cluster = &runtime.block_on(Cluster::start(tempfile::TempDir::new().unwrap(), &source, &[]));
    let server = TestPostgres::start_with_settings(&[("shared_buffers", "2GB")]);
    let mut postgres_client = server.connect();
    let statement = std::thread::scope(|scope| {
        scope.spawn(|| runtime.block_on(load_cluster(cluster, end_id)));
        load_postgres(&mut postgres_client, end_id)
    });
    let nodes = cluster.manifest["nodes"].as_array().unwrap();
    let engine = nodes.iter().find(|node| node["name"].as_str().unwrap().starts_with("engine"));
    let engine_id = engine.unwrap()["pid"].as_u64().unwrap();
    runtime.block_on(wait_until_idle(engine_id));

    // All views stay open, so that none reuses the memory of another.
    let (mut clients, mut measurements) = (Vec::new(), vec![Measurements::default(); cases.len()]);
    for repetition in 0..REPETITION_COUNT {
        for (case, measurements) in cases.iter().zip(&mut measurements) {
            let (start_time, start_kibibytes) = (read_cpu_time(engine_id), read_resident_kibibytes(engine_id));
            clients.extend(runtime.block_on(open_pages(cluster, case, repetition)));
            measurements.engine_microseconds.push(get_microseconds_per_view(read_cpu_time(engine_id) - start_time));
            measurements
                .engine_kibibytes
                .push((read_resident_kibibytes(engine_id) - start_kibibytes) / VIEW_COUNT as f64);
            measurements.postgres_microseconds.push(measure_postgres(
                &mut postgres_client,
                &statement,
                case,
                repetition,
            ));
        }
    }
    println!("| Page | Engine, µs | PostgreSQL, µs | Engine, KiB per view |\n| --- | ---: | ---: | ---: |");
    for (case, Measurements { engine_microseconds, postgres_microseconds, engine_kibibytes }) in
        cases.iter().zip(measurements)
    {
        let cells = [engine_microseconds, postgres_microseconds, engine_kibibytes].map(format_values);
        println!("| {} | {} |", case.name, cells.join(" | "));
    }
}
