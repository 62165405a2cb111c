use livejoin_cluster::Node;
use livejoin_log::{LogConfig, LogMetrics, LogServer, MemoryDisk};
use livejoin_protocol::reader::RETENTION_HOLD_DURATION;
use livejoin_protocol::record::LogTopology;
use livejoin_reader::ReaderConfig;
use livejoin_sql::ApplicationSource;
use livejoin_test_network::{Conditions, Network, get_address};
use livejoin_writer::{LogWriter, WriterConfig};
use prometheus_client::registry::Registry;

use super::*;

const SERVER_NODE: usize = 0;
const WRITER_NODE: usize = 1;
const BACKUP_NODE: usize = 2;
const RETENTION: Duration = Duration::from_secs(1);

/// A log server, and a writer that commits in every step.
struct Log {
    network: Network,
    disk: MemoryDisk,
    server: LogServer,
    writer: LogWriter,
}

impl Log {
    fn start() -> Self {
        let mut network = Network::new(0, 3, Conditions::default());
        let log_servers = vec![get_address(SERVER_NODE)];
        let mut config = LogConfig::new(LogTopology { servers: log_servers.clone(), shard_count: 1 }, 0);
        config.retention = RETENTION;
        let (disk, metrics) = (MemoryDisk::default(), LogMetrics::register(&mut Registry::default()));
        let server = LogServer::open(config, disk.clone(), metrics, &mut network.random).unwrap();
        let config =
            WriterConfig { name: "writer".into(), log_servers, commit_interval: Duration::ZERO, buffer_bytes_max: 1 };
        let mut log = Self { network, disk, server, writer: LogWriter::new(config) };
        log.writer.set_candidate(true);
        log.run_for(Duration::from_secs(5));
        log
    }

    fn run_step(&mut self) {
        self.network.now += Duration::from_millis(20);
        while self.disk.get_queued_job_count() > 0 {
            self.disk.run_job(0);
        }
        self.network.deliver_messages(SERVER_NODE, &mut self.server);
        self.server.poll(&mut self.network.get_endpoint(SERVER_NODE));
        while let Some((link, Some(Message::WriterResponse(response)))) = self.network.receive_message(WRITER_NODE) {
            self.writer.handle_response(&mut self.network.get_endpoint(WRITER_NODE), link, response);
        }
        let mut environment = self.network.get_endpoint(WRITER_NODE);
        if self.writer.poll_event().is_some() {
            let source = ApplicationSource {
                schema_sql: "CREATE TABLE notes (id int PRIMARY KEY)".into(),
                queries_sql: String::new(),
                config_toml: Some("[partitioning]\ncolumn = \"id\"\ncount = 10000".into()),
            };
            self.writer.add_deploy(&environment, 0, Application::compile(&source, None).unwrap().encode().into());
        } else if self.writer.get_epoch().is_some() {
            self.writer.add_commit(self.writer.get_version().position + 1);
        }
        self.writer.poll(&mut environment);
    }

    fn run_for(&mut self, duration: Duration) {
        let deadline = self.network.now + duration;
        while self.network.now < deadline {
            self.run_step();
        }
    }
}

#[test]
fn hold_the_retention_for_as_long_as_a_backup_runs() {
    let (mut log, directory) = (Log::start(), tempfile::tempdir().unwrap());
    let config = ReaderConfig { log_servers: vec![get_address(SERVER_NODE)], seed: 0, pending_bytes_max: 0 };
    let file = BackupWriter::create_file(&directory.path().join("backup")).unwrap();
    let mut job = BackupJob::new(LogReader::new(config, Default::default()), file);
    let started_at = log.network.now;
    let version = loop {
        assert!(log.network.now < started_at + 100 * RETENTION, "the backup does not end");
        log.run_step();
        while let Some((link, Some(message))) = log.network.receive_message(BACKUP_NODE) {
            job.handle_message(&mut log.network.get_endpoint(BACKUP_NODE), link, message);
        }
        if let Step::Finished((version, _)) = job.poll(&mut log.network.get_endpoint(BACKUP_NODE)).unwrap() {
            break version;
        }
    };
    assert!(log.network.now > started_at + 2 * RETENTION);

    log.run_for(RETENTION_HOLD_DURATION + RETENTION);
    let status = log.server.get_status(&log.network.get_endpoint(SERVER_NODE));
    assert!(status["oldest_retained_version"][1].as_u64() > Some(version.position), "{status}");
}
