//! Adds records to the log that no real writer would.

use std::time::{Duration, Instant};

use livejoin_cluster::{Environment, LinkId, Node};
use livejoin_protocol::Message;
use livejoin_runtime::{ClientOptions, LinkEncryption, run_client};
use livejoin_writer::{LogWriter, WriterConfig};
use serde_json::Value;

use crate::cluster::{Cluster, SECRET};

type AddRecords = fn(&mut LogWriter, &dyn Environment);

struct RawWriter {
    writer: LogWriter,
    add_records: Option<AddRecords>,
}

/// Acquires the epoch, calls `add_records`, and waits until its records are committed.
pub async fn commit_records(cluster: &Cluster, add_records: AddRecords) {
    let (log_servers, cluster_secret) = (cluster.list_log_servers(), SECRET.parse().unwrap());
    let options =
        ClientOptions { log_servers: log_servers.clone(), cluster_secret, link_encryption: LinkEncryption::Always };
    let config = WriterConfig { name: "raw".into(), log_servers, commit_interval: Duration::ZERO, buffer_bytes_max: 1 };
    let mut writer = LogWriter::new(config);
    writer.set_candidate(true);
    run_client(&options, RawWriter { writer, add_records: Some(add_records) }, Node::is_ready).await;
}

impl Node for RawWriter {
    fn handle_message(&mut self, environment: &mut dyn Environment, link: LinkId, message: Message) {
        if let Message::WriterResponse(response) = message {
            self.writer.handle_response(environment, link, response);
        }
    }

    fn handle_link_closed(&mut self, _environment: &mut dyn Environment, link: LinkId) {
        self.writer.handle_link_closed(link);
    }

    fn poll(&mut self, environment: &mut dyn Environment) -> Instant {
        if let Some(add_records) = self.add_records.take_if(|_| self.writer.get_epoch().is_some()) {
            add_records(&mut self.writer, environment);
        }
        self.writer.poll(environment)
    }

    fn is_ready(&self) -> bool {
        self.writer.get_epoch().is_some() && self.writer.is_flushed()
    }

    fn get_status(&self, _environment: &dyn Environment) -> Value {
        Value::Null
    }
}
