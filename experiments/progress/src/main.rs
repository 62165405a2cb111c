//! Compares three ways to advance the frontiers of idle streams, over loopback sockets.
//!
//! Parts carry no rows and engines run no queries, so the figures are the cost of progress alone. A run fails unless
//! every partition's record is released exactly once. The results are in `journal/progress-tracking.md`.

mod engine;
mod protocol;
mod server;
mod workload;

use std::net::{TcpListener, TcpStream};
use std::time::{Duration, Instant};

use clap::Parser;
use engine::Measurements;
use protocol::Protocol;
use rustix::time::{ClockId, clock_gettime};

const RECORD_INTERVAL: Duration = Duration::from_millis(3);

#[derive(Parser)]
struct Options {
    protocol: Protocol,
    #[arg(long, default_value_t = 10_000)]
    partitions: u32,
    #[arg(long, default_value_t = 16)]
    engines: usize,
    #[arg(long, default_value_t = 3)]
    servers: usize,
    #[arg(long, default_value_t = 180)]
    commits_per_record: usize,
    #[arg(long, default_value_t = 1000)]
    records: usize,
    /// Delays everything about one of the 64 shards by this many records of 3 ms
    #[arg(long, default_value_t = 0)]
    slow_shard_delay_records: usize,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

impl Options {
    fn get_record_time(&self, start: Instant, record_index: usize) -> Instant {
        start + RECORD_INTERVAL * record_index as u32
    }
}

/// Returns the sockets by server and engine, and their peers by engine and server.
fn connect_nodes(options: &Options) -> anyhow::Result<[Vec<Vec<TcpStream>>; 2]> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let [mut servers, mut engines] =
        [options.servers, options.engines].map(|count| Vec::from_iter((0..count).map(|_| Vec::new())));
    for server in &mut servers {
        for engine in &mut engines {
            let socket = TcpStream::connect(listener.local_addr()?)?;
            socket.set_nodelay(true)?;
            server.push(socket);
            engine.push(listener.accept()?.0);
        }
    }
    Ok([servers, engines])
}

fn run_nodes(options: &Options, records: &[Vec<workload::Stream>]) -> anyhow::Result<Vec<Measurements>> {
    let [servers, engines] = connect_nodes(options)?;
    let start = Instant::now() + Duration::from_millis(200);
    std::thread::scope(|scope| {
        let spawn_server =
            |(index, sockets)| scope.spawn(move || server::run_server(options, index, records, sockets, start));
        let spawn_engine = |sockets| scope.spawn(move || engine::run_engine(options, sockets, start));
        let servers: Vec<_> = servers.into_iter().enumerate().map(spawn_server).collect();
        let engines: Vec<_> = engines.into_iter().map(spawn_engine).collect();
        servers.into_iter().try_for_each(|server| server.join().expect("a server does not panic"))?;
        engines.into_iter().map(|engine| engine.join().expect("an engine does not panic")).collect()
    })
}

fn main() -> anyhow::Result<()> {
    let options = Options::parse();
    let records = workload::generate_records(&options);
    let read_cpu_time = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime));
    let initial_cpu_time = read_cpu_time()?;
    let measurements = run_nodes(&options, &records)?;
    let cpu_time = read_cpu_time()? - initial_cpu_time;

    let mut latencies: Vec<_> = measurements.iter().flat_map(|engine| &engine.latencies).copied().collect();
    latencies.sort_unstable();
    let is_same_partition = |left: &u32, right: &u32| workload::get_partition(*left) == workload::get_partition(*right);
    let expected_count: usize = records.iter().map(|streams| streams.chunk_by(is_same_partition).count()).sum();
    anyhow::ensure!(latencies.len() == expected_count, "{} releases, expected {expected_count}", latencies.len());

    let seconds = (RECORD_INTERVAL * options.records as u32).as_secs_f64();
    let compute_rate =
        |get_count: fn(&Measurements) -> usize| measurements.iter().map(get_count).sum::<usize>() as f64 / seconds;
    let slow_delay = RECORD_INTERVAL * options.slow_shard_delay_records as u32;
    let delayed_count = latencies.iter().filter(|latency| !slow_delay.is_zero() && **latency >= slow_delay).count();
    println!(
        "{:?}: {:.0} messages/s, {:.2} MB/s, {:.2} cores, p50 {:.2?}, p99 {:.2?}, {:.1}% waited for the slow shard",
        options.protocol,
        compute_rate(|engine| engine.message_count),
        compute_rate(|engine| engine.byte_count) / 1e6,
        cpu_time.as_secs_f64() / seconds,
        latencies[latencies.len() / 2],
        latencies[latencies.len() * 99 / 100],
        100.0 * delayed_count as f64 / latencies.len() as f64,
    );
    Ok(())
}
