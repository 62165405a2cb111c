//! Measures the runtime on loopback: one thread keeps messages in flight on its links, and another echoes them.
//!
//! `cargo run --release -p livejoin-runtime --example link_benchmark`

use std::time::{Duration, Instant};

use clap::Parser;
use livejoin_cluster::{Environment, LinkId, Node, Role};
use livejoin_data::{PartitionId, StreamId, TableId};
use livejoin_protocol::Message;
use livejoin_protocol::reader::{ReaderResponse, SnapshotChunk};
use livejoin_runtime::{NodeOptions, NodeRuntime, ReservedPort, block_on_local};
use rustix::time::{ClockId, clock_gettime};

const WARMUP_DURATION: Duration = Duration::from_millis(300);
const RUN_DURATION: Duration = Duration::from_secs(2);

#[derive(Default)]
struct EchoNode {
    message_count: u64,
}

impl Node for EchoNode {
    fn handle_message(&mut self, environment: &mut dyn Environment, link: LinkId, message: Message) {
        self.message_count += 1;
        environment.send_message(link, message);
    }

    fn handle_link_closed(&mut self, _: &mut dyn Environment, _: LinkId) {}

    fn poll(&mut self, environment: &mut dyn Environment) -> Instant {
        environment.get_time() + Duration::from_millis(200)
    }

    fn is_ready(&self) -> bool {
        true
    }

    fn get_status(&self, _: &dyn Environment) -> serde_json::Value {
        self.message_count.into()
    }
}

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    node: NodeOptions,
}

fn build_runtime(name: &str, listen: &str, server: &str, encryption: &str) -> anyhow::Result<NodeRuntime<EchoNode>> {
    let secret_file = tempfile::NamedTempFile::new()?;
    std::fs::write(&secret_file, "link-benchmark-secret")?;
    let arguments = format!(
        "benchmark --name={name} --listen={listen} --log-servers={server} --link-encryption={encryption} --cluster-secret-file={}",
        secret_file.path().display()
    );
    NodeRuntime::new(
        &Arguments::parse_from(arguments.split(' ')).node,
        Role::Log,
        EchoNode::default(),
        Default::default(),
    )
}

fn get_thread_cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

async fn measure_case(
    server: &str,
    encryption: &str,
    (link_count, window, payload_bytes): (usize, usize, usize),
) -> anyhow::Result<()> {
    let runtime = build_runtime("client", "127.0.0.1:0", server, encryption)?;
    let handle = runtime.get_local_handle();
    let stream = StreamId { table: TableId(1), partition: PartitionId(0) };
    let chunk = SnapshotChunk { stream, last_change_position: 0, rows: vec![7; payload_bytes].into() };
    let message = Message::from(ReaderResponse::Snapshots { request_id: 0, chunks: vec![chunk] });
    handle.call(|_, environment| {
        for _ in 0..link_count {
            let link = environment.open_link(&server.to_owned());
            (0..window).for_each(|_| environment.send_message(link, message.clone()));
        }
    });
    let take_sample = || (handle.inspect_node(|node| node.message_count), get_thread_cpu_seconds());
    runtime
        .run_until(async {
            tokio::time::sleep(WARMUP_DURATION).await;
            let start = take_sample();
            tokio::time::sleep(RUN_DURATION).await;
            let end = take_sample();
            let round_trip_count = (end.0 - start.0) as f64;
            let (rate, cpu_us) =
                (round_trip_count / RUN_DURATION.as_secs_f64(), (end.1 - start.1) * 1e6 / round_trip_count);
            println!("{encryption:>10} {link_count:>6} {window:>7} {payload_bytes:>9} {rate:>14.0} {cpu_us:>22.2}");
        })
        .await
}

fn main() -> anyhow::Result<()> {
    let port = ReservedPort::reserve(0)?;
    let server = port.get_address().to_string();
    let address = server.clone();
    std::thread::spawn(move || {
        block_on_local(async {
            build_runtime("server", &address, &address, "never")?.run_until(std::future::pending()).await
        })
    });
    std::thread::sleep(WARMUP_DURATION);
    println!("encryption  links  window   payload  round trips/s  CPU us per round trip");
    for encryption in ["never", "always"] {
        for case in [(1, 1, 200), (256, 1, 200), (16, 64, 200), (1, 4, 1 << 20)] {
            block_on_local(measure_case(&server, encryption, case))?;
        }
    }
    Ok(())
}
