//! Measures the write path alone: one primary and three log servers with fsync, without engines or gateways.
//!
//! It loads rows, and then commits at each rate with open-loop arrivals. A transaction has an idempotency key, and
//! inserts, updates and deletes one row each. CPU times come from `/proc`; that of the HTTP threads is too low
//! for a run during which an idle blocking thread exits.

#[expect(dead_code, reason = "only the tests start a gateway")]
#[path = "../tests/support/mod.rs"]
mod support;

use std::fmt::Write;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use clap::Parser;
use futures_util::{SinkExt, StreamExt, stream};
use rand::prelude::*;
use support::{SECRET, Socket, TestPrimary};
use tokio_tungstenite::tungstenite::Message;

#[global_allocator]
static ALLOCATOR: livejoin_allocator::Allocator = livejoin_allocator::Allocator;

const CONNECTION_COUNT: u64 = 4;
const ROWS_PER_TEAM: u64 = 1000;
const ROWS_PER_BATCH: u64 = 10_000;
const LARGE_TRANSACTION_ROW_COUNT: u64 = 100_000;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 2_000_000)]
    rows: u64,
    /// Commits per second
    #[arg(long, value_delimiter = ',', default_value = "60000,180000")]
    rates: Vec<u64>,
    #[arg(long, default_value_t = 4)]
    seconds: u64,
    #[arg(long, default_value = "3ms")]
    commit_interval: String,
    /// Passed by `cargo bench`
    #[arg(long, hide = true)]
    bench: bool,
}

/// About 180 bytes of words with the frequencies of English prose.
static BODIES: LazyLock<Vec<String>> = LazyLock::new(|| {
    let words = include_str!("../../../LICENSE").split(|character: char| !character.is_ascii_alphabetic());
    let (words, mut random) = (words.filter(|word| !word.is_empty()).collect::<Vec<_>>(), StdRng::seed_from_u64(1));
    (0..100_003).map(|_| words.choose_multiple(&mut random, 30).copied().collect::<Vec<_>>().join(" ")).collect()
});

fn get_body(id: u64) -> &'static str {
    &BODIES[id as usize % BODIES.len()]
}

/// Returns the CPU time of the state machine's thread and of the HTTP threads.
fn read_cpu_times() -> [Duration; 2] {
    ["primary\n", "primary-http\n"].map(|name| {
        let threads = std::fs::read_dir("/proc/self/task").unwrap().flatten().map(|entry| entry.path());
        let threads = threads.filter(|path| std::fs::read_to_string(path.join("comm")).is_ok_and(|it| it == name));
        let statistics = threads.flat_map(|path| std::fs::read_to_string(path.join("schedstat")));
        Duration::from_nanos(statistics.map(|line| line.split(' ').next().unwrap().parse::<u64>().unwrap()).sum())
    })
}

/// Runs `work`, and prints its rate and its CPU time per `unit`.
async fn measure_work<T>(count: u64, unit: &str, work: impl Future<Output = T>) -> T {
    let (start, start_times) = (Instant::now(), read_cpu_times());
    let result = work.await;
    let (rate, end_times) = (count as f64 / start.elapsed().as_secs_f64(), read_cpu_times());
    let [serial, http] = [0, 1].map(|index| end_times[index].saturating_sub(start_times[index]) / count as u32);
    println!("{rate:.0} {unit}s/s; CPU per {unit}: state machine {serial:?}, HTTP threads {http:?}");
    result
}

fn encode_batch(first_id: u64, row_count: u64) -> String {
    let mut json = r#"{"table":"notes","columns":["id","team_id","body"],"rows":["#.to_owned();
    for id in first_id..first_id + row_count {
        write!(json, r#"[{id},{},"{}"],"#, id / ROWS_PER_TEAM, get_body(id)).unwrap();
    }
    json.pop();
    json + "]}"
}

async fn post_batch(primary: &TestPrimary, json: String) {
    let response = primary.create_post("load").bearer_auth(SECRET).body(json).send().await.unwrap();
    assert_eq!(response.status(), 200, "{:?}", response.text().await);
}

/// The transactions of one connection. They update loaded rows, and delete the row inserted `WINDOW` commits earlier.
struct Workload {
    first_id: u64,
    commit_count: u64,
    row_count: u64,
    random: SmallRng,
}

impl Workload {
    const WINDOW: u64 = 1000;

    fn append_transaction(&mut self, json: &mut String) {
        let (id, updated_id) = (self.first_id + self.commit_count, self.random.random_range(0..self.row_count));
        let (team_id, body, priority) = (updated_id / ROWS_PER_TEAM, get_body(id), self.random.random::<u16>());
        _ = write!(json, r#"{{"idempotency_key":"{id}","operations":["#);
        _ = write!(
            json,
            r#"{{"op":"insert","table":"notes","row":{{"id":{id},"team_id":{team_id},"body":"{body}"}}}}"#
        );
        _ = write!(
            json,
            r#",{{"op":"update","table":"notes","key":{{"id":{updated_id}}},"set":{{"priority":{priority}}}}}"#
        );
        if self.commit_count >= Self::WINDOW {
            _ = write!(json, r#",{{"op":"delete","table":"notes","key":{{"id":{}}}}}"#, id - Self::WINDOW);
        }
        *json += "]}\n";
        self.commit_count += 1;
    }
}

/// Sends one message per millisecond, and returns each one's latency from the time at which it was due.
async fn run_connection(socket: Socket, mut workload: Workload, rate: u64, seconds: u64) -> Vec<Duration> {
    let ((mut output, input), start) = (socket.split(), Instant::now());
    let (message_count, get_due_time) = (seconds * 1000, move |index| start + Duration::from_millis(index));
    tokio::spawn(async move {
        for index in 0..message_count {
            let mut json = String::new();
            (index * rate / 1000..(index + 1) * rate / 1000).for_each(|_| workload.append_transaction(&mut json));
            tokio::time::sleep_until(get_due_time(index).into()).await;
            output.send(Message::text(json)).await.unwrap();
        }
    });
    let latencies = input.take(message_count as usize).enumerate().map(|(index, message)| {
        let text = message.unwrap().into_text().unwrap();
        assert!(!text.contains("error"), "{text}");
        get_due_time(index as u64).elapsed()
    });
    latencies.collect().await
}

async fn run_commits(primary: &TestPrimary, arguments: &Arguments, run_index: u64, rate: u64) {
    let mut tasks = tokio::task::JoinSet::new();
    for index in 0..CONNECTION_COUNT {
        let first_id = (run_index * CONNECTION_COUNT + index + 1) << 40;
        let random = SmallRng::seed_from_u64(first_id);
        let workload = Workload { first_id, commit_count: 0, row_count: arguments.rows, random };
        tasks.spawn(run_connection(
            primary.open_stream("").await,
            workload,
            rate / CONNECTION_COUNT,
            arguments.seconds,
        ));
    }
    let mut latencies = measure_work(rate * arguments.seconds, "commit", tasks.join_all()).await.concat();
    latencies.sort();
    let [p50, p99, maximum] = [50, 99, 100].map(|percent| latencies[(latencies.len() - 1) * percent / 100]);
    println!("  acknowledgement latency: p50 {p50:.1?}, p99 {p99:.1?}, maximum {maximum:.1?}");
}

#[tokio::main(worker_threads = 4)]
async fn main() {
    let arguments = Arguments::parse();
    let primary = &TestPrimary::start(3, &format!("--commit-interval {}", arguments.commit_interval)).await;
    let batches: Vec<_> =
        (0..arguments.rows).step_by(ROWS_PER_BATCH as usize).map(|id| encode_batch(id, ROWS_PER_BATCH)).collect();
    let load_rows = stream::iter(batches).for_each_concurrent(16, |json| post_batch(primary, json));
    measure_work(arguments.rows, "loaded row", load_rows).await;
    for (run_index, &rate) in (1..).zip(&arguments.rates) {
        run_commits(primary, &arguments, run_index, rate).await;
    }
    println!("with one transaction of {LARGE_TRANSACTION_ROW_COUNT} rows:");
    let large_batch = encode_batch(arguments.rows + ROWS_PER_BATCH, LARGE_TRANSACTION_ROW_COUNT);
    tokio::join!(run_commits(primary, &arguments, 0, 4000), post_batch(primary, large_batch));
}
