//! Reads from the log servers which tables have rows, whether or not an application names them.

use std::collections::BTreeSet;
use std::time::Instant;

use livejoin_cluster::{Environment, LinkId, Node};
use livejoin_data::{InputId, TableId};
use livejoin_protocol::Message;
use livejoin_reader::{InputSource, LogReader, ReaderConfig, ReaderEvent, SnapshotOutcome};
use livejoin_runtime::{ClientOptions, block_on_local, run_client};
use livejoin_sql::Application;

use crate::cluster::PARTITION_COUNT;

/// Above every table id that a test uses.
const TABLE_ID_MAX: u32 = 200;

struct TableScan {
    reader: LogReader,
    unfinished_count: u32,
    table_ids: BTreeSet<TableId>,
}

impl Node for TableScan {
    fn handle_message(&mut self, environment: &mut dyn Environment, link: LinkId, message: Message) {
        let Message::ReaderResponse(response) = message else { panic!("unexpected message {message:?}") };
        self.reader.handle_response(environment, link, response);
    }

    fn handle_link_closed(&mut self, environment: &mut dyn Environment, link: LinkId) {
        self.reader.handle_link_closed(environment, link);
    }

    fn poll(&mut self, environment: &mut dyn Environment) -> Instant {
        while let Some(event) = self.reader.poll_event() {
            match event {
                ReaderEvent::Restarted(_) => {
                    let inputs = (1..=TABLE_ID_MAX).map(|id| InputId::Table(TableId(id)));
                    let sources =
                        inputs.map(|input| InputSource { input, partition_count: PARTITION_COUNT, copy: None });
                    self.reader.read_snapshot(sources, self.reader.get_log_state().unwrap().head.version, None);
                }
                ReaderEvent::SnapshotRows { input, rows, .. } if !rows.is_empty() => {
                    self.table_ids.insert(input.get_table());
                }
                ReaderEvent::SnapshotEnded { input, outcome, .. } => {
                    self.table_ids.extend((outcome == SnapshotOutcome::Expired).then_some(input.get_table()));
                    self.unfinished_count -= 1;
                }
                _ => {}
            }
        }
        self.reader.poll(environment)
    }

    fn is_ready(&self) -> bool {
        true
    }

    fn get_status(&self, _environment: &dyn Environment) -> serde_json::Value {
        serde_json::Value::Null
    }
}

fn create_scan(options: &ClientOptions) -> TableScan {
    let config = ReaderConfig { log_servers: options.log_servers.clone(), seed: 0, pending_bytes_max: 0 };
    let reader = LogReader::new(config, Default::default());
    TableScan { reader, unfinished_count: TABLE_ID_MAX, table_ids: BTreeSet::new() }
}

pub fn read_application(options: &ClientOptions) -> Option<Application> {
    let read_bytes = async {
        let handle = run_client(options, create_scan(options), |scan| scan.reader.get_log_state().is_some()).await;
        Ok(handle.call(|scan, _| scan.reader.get_log_state()?.application.clone()))
    };
    block_on_local(read_bytes).unwrap().map(|bytes| Application::decode(&bytes).unwrap())
}

/// A table whose read has expired counts as having rows.
pub fn count_tables_with_rows(options: &ClientOptions) -> usize {
    let scan = create_scan(options);
    let count_tables = async {
        let handle = run_client(options, scan, |scan| scan.unfinished_count == 0).await;
        Ok(handle.call(|scan, _| scan.table_ids.len()))
    };
    block_on_local(count_tables).unwrap()
}
