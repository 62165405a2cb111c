//! A source's connection to the modeled server, and what that source's records must therefore show.

use bytes::Bytes;
use livejoin_postgres::simulated::{Commit, ServerConnection, ServerState, SessionEvent};
use livejoin_progress::Version;
use rand::Rng;
use rand::rngs::StdRng;

use super::catalog::encode_catalog;
use super::pgoutput::WalSender;
use super::server::{Server, Slot};
use super::wal::POSTGRES_EPOCH_UNIX_US;
use crate::config::choose_value;
use crate::model::{ExpectedRecord, Table};

/// As much WAL as the source's own session writes before it creates a slot.
const PADDING_BYTES: u64 = 1 << 20;

/// How the positions of a source's records, from `first_version` on, relate to the server.
struct Correspondence {
    first_version: Version,
    /// `None` during a reload, whose records change nothing visible.
    stream: Option<StreamOrigin>,
}

#[derive(Clone, Copy)]
struct StreamOrigin {
    /// An index into `Server::histories`.
    history_index: usize,
    lsn_offset: u64,
    /// Whether `first_version` deploys a snapshot.
    is_snapshot: bool,
}

/// The state of one source process.
#[derive(Default)]
pub struct Client {
    connection_id: Option<u64>,
    sender: Option<WalSender>,
    /// Those of the current activation, in order.
    correspondences: Vec<Correspondence>,
}

impl Client {
    /// Returns what the record of this source that ends at `version` must show, if that may differ from its predecessor.
    pub fn find_expected_state(&self, server: &Server, version: Version) -> Option<ExpectedRecord> {
        let correspondence = self.correspondences.iter().rfind(|it| it.first_version <= version)?;
        let StreamOrigin { history_index, lsn_offset, is_snapshot } = correspondence.stream?;
        let commit = server.histories[history_index].find_commit_at(version.position - lsn_offset).clone();
        Some(ExpectedRecord {
            commit,
            history_index,
            lsn_offset,
            is_snapshot: is_snapshot && version == correspondence.first_version,
        })
    }
}

pub struct Connection<'a> {
    pub server: &'a mut Server,
    pub client: &'a mut Client,
    pub random: &'a mut StdRng,
}

impl Connection<'_> {
    fn holds_slot(&self) -> bool {
        self.server.slot.as_ref().is_some_and(|slot| slot.holder_id == self.client.connection_id)
    }
}

impl ServerConnection for Connection<'_> {
    fn open_connection(&mut self) {
        self.close_connection();
        if !self.server.is_down {
            self.client.connection_id = Some(self.server.next_connection_id);
            self.server.next_connection_id += 1;
        }
    }

    fn close_connection(&mut self) {
        let connection_id = self.client.connection_id.take();
        if let Some(slot) = &mut self.server.slot {
            slot.holder_id.take_if(|id| Some(*id) == connection_id);
        }
        self.client.sender = None;
    }

    fn is_open(&self) -> bool {
        self.client.connection_id.is_some_and(|id| id >= self.server.first_open_connection_id)
            && (self.client.sender.is_none() || self.holds_slot())
    }

    fn get_server_state(&self) -> ServerState {
        ServerState {
            server_start_us: POSTGRES_EPOCH_UNIX_US + self.server.get_wal().server_start_us,
            timeline: self.server.get_timeline(),
            switch_lsns: self.server.switch_lsns.clone(),
            flush_lsn: self.server.get_wal().get_end_lsn(),
            unix_time_us: POSTGRES_EPOCH_UNIX_US + self.server.get_time_us(),
            slot_lsn: self.server.slot.as_ref().map(|slot| slot.confirmed_lsn),
            snapshot_text: self.server.format_snapshot(),
            catalog_revision: format!("{:?}", self.server.visible_commit.revisions),
        }
    }

    fn has_commit(&self, commit: Commit) -> bool {
        let stored = self.server.get_wal().find_commit_at(commit.end_lsn);
        (stored.end_lsn, stored.time_us) == (commit.end_lsn, commit.time_us)
    }

    fn read_catalog(&self) -> serde_json::Value {
        encode_catalog(&self.server.visible_commit.revisions, self.server.get_wal().get_end_lsn())
    }

    fn terminate_slot_holder(&mut self) {
        if let Some(slot) = &mut self.server.slot {
            slot.holder_id = None;
        }
    }

    fn drop_slot(&mut self) -> bool {
        self.server.slot.take_if(|slot| slot.holder_id.is_none()).is_some()
    }

    fn has_open_writers(&self) -> bool {
        self.server.has_long_transaction()
            || self.server.visible_commit.end_lsn < self.server.get_wal().get_last_commit().end_lsn
    }

    fn create_slot(&mut self) -> Option<u64> {
        if self.server.slot.is_some() {
            return None;
        }
        self.server.append_other_record(PADDING_BYTES);
        let confirmed_lsn = self.server.get_wal().get_end_lsn();
        self.server.slot = Some(Slot { confirmed_lsn, holder_id: None });
        Some(confirmed_lsn)
    }

    fn read_rows(&self, table_name: &str) -> Vec<Vec<Option<String>>> {
        let table = Table::ALL.into_iter().find(|table| table.get_name() == table_name).expect("the table exists");
        let (columns, rows) = (table.list_all_columns(), self.server.visible_commit.database.list_rows(table));
        rows.map(|row| columns.iter().map(|&column| row.format_value(column)).collect()).collect()
    }

    fn start_replication(&mut self, start_lsn: u64) -> bool {
        let Some(slot) = self.server.slot.as_mut().filter(|slot| slot.holder_id.is_none()) else { return false };
        slot.holder_id = self.client.connection_id;
        self.client.sender = Some(WalSender::new(start_lsn.max(slot.confirmed_lsn), self.random.random_ratio(3, 4)));
        true
    }

    fn receive_messages(&mut self) -> Vec<Bytes> {
        let sender = self.client.sender.as_mut().expect("the stream has started");
        let records = &self.server.get_wal().records;
        let new_records = &records[records.partition_point(|record| record.end_lsn <= sender.decoded_lsn)..];
        for record in new_records.iter().take(choose_value(self.random, &[1, 3, 20])) {
            sender.decode_record(record);
        }
        if !new_records.is_empty() && (sender.messages.is_empty() || self.random.random()) {
            sender.send_keepalive();
        }
        // A batch may end inside a transaction.
        let message_count = sender.messages.len().min(choose_value(self.random, &[2, 100, 100, 100]));
        sender.messages.drain(..message_count).collect()
    }

    fn confirm_lsn(&mut self, lsn: u64) {
        let slot = self.server.slot.as_mut().expect("this connection holds the slot");
        slot.confirmed_lsn = slot.confirmed_lsn.max(lsn);
    }

    fn commit_marker(&mut self) {
        self.server.commit_marker();
    }

    fn report_event(&mut self, event: SessionEvent) {
        let history_index = self.server.histories.len() - 1;
        let create_origin = |lsn_offset, is_snapshot| Some(StreamOrigin { history_index, lsn_offset, is_snapshot });
        let (first_version, stream) = match event {
            SessionEvent::Activated => return self.client.correspondences.clear(),
            SessionEvent::ReloadStarted { head } => (Version::new(head.timeline, head.position + 1), None),
            SessionEvent::SnapshotDeployed { version, lsn } => (version, create_origin(version.position - lsn, true)),
            SessionEvent::StreamStarted { head, lsn_offset } => {
                (Version::new(head.timeline, head.position + 1), create_origin(lsn_offset, false))
            }
        };
        self.client.correspondences.push(Correspondence { first_version, stream });
    }
}
