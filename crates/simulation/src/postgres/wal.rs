//! The modeled server's write-ahead log, and the state of its tables after every commit.

use std::rc::Rc;

use crate::model::{Database, RowChange, Table};

/// What the catalog shows of a table's DDL, which alters only its last column. Each field is the id of the transaction
/// that last changed it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TableRevision {
    pub file_id: u32,
    pub column_xid: u32,
}

pub const POSTGRES_EPOCH_UNIX_US: i64 = 946_684_800_000_000;

pub const COMMIT_INTERVAL_US: i64 = 50_000;

#[derive(Clone)]
pub enum WalChange {
    Row(Rc<RowChange>),
    Truncate(Table),
    /// A logical message, which makes a transaction without rows appear in the stream.
    Marker,
}

/// A commit of the server, linked to its predecessor. Histories that diverge at a failover share their older commits.
#[derive(Clone, Default)]
pub struct UpstreamCommit {
    pub start_lsn: u64,
    pub end_lsn: u64,
    pub xid: u32,
    pub time_us: i64,
    pub changes: Vec<WalChange>,
    pub database: Database,
    pub revisions: [TableRevision; Table::COUNT],
    pub previous: Option<Rc<UpstreamCommit>>,
}

impl UpstreamCommit {
    pub fn is_marker(&self) -> bool {
        matches!(self.changes[..], [WalChange::Marker])
    }

    /// Returns this commit and its predecessors, newest first.
    pub fn list_ancestors(self: &Rc<Self>) -> impl Iterator<Item = &Rc<Self>> {
        std::iter::successors(Some(self), |commit| commit.previous.as_ref())
    }
}

#[derive(Clone)]
pub enum WalContent {
    /// All changes so far of a transaction that is still open.
    Segment {
        xid: u32,
        changes: Vec<WalChange>,
    },
    Abort {
        xid: u32,
    },
    Commit(Rc<UpstreamCommit>),
    /// Anything that logical decoding skips.
    Other,
}

#[derive(Clone)]
pub struct WalRecord {
    pub start_lsn: u64,
    pub end_lsn: u64,
    pub content: WalContent,
    /// The `Wal::server_start_us` of the run that wrote it.
    pub server_start_us: i64,
}

/// One history of the server. It starts with the commit that created the empty tables.
#[derive(Clone)]
pub struct Wal {
    pub records: Vec<WalRecord>,
    /// The start of the run that appends to it, in microseconds since PostgreSQL's epoch. A crash keeps the run.
    pub server_start_us: i64,
}

impl Wal {
    pub fn new(end_lsn: u64) -> Self {
        let commit = UpstreamCommit { end_lsn, ..UpstreamCommit::default() };
        let record =
            WalRecord { start_lsn: 0, end_lsn, content: WalContent::Commit(commit.into()), server_start_us: i64::MIN };
        Self { records: vec![record], server_start_us: -COMMIT_INTERVAL_US }
    }

    pub fn get_end_lsn(&self) -> u64 {
        self.records.last().expect("the first record is never removed").end_lsn
    }

    pub fn append_record(&mut self, byte_count: u64, content: WalContent) {
        let start_lsn = self.get_end_lsn();
        self.records.push(WalRecord {
            start_lsn,
            end_lsn: start_lsn + byte_count,
            content,
            server_start_us: self.server_start_us,
        });
    }

    /// Returns the newest commit that ends at or below `lsn`, or the first one.
    pub fn find_commit_at(&self, lsn: u64) -> &Rc<UpstreamCommit> {
        let record_count = self.records.partition_point(|record| record.end_lsn <= lsn).max(1);
        let commit = self.records[..record_count].iter().rev().find_map(|record| match &record.content {
            WalContent::Commit(commit) => Some(commit),
            _ => None,
        });
        commit.expect("the first record is a commit")
    }

    pub fn get_last_commit(&self) -> &Rc<UpstreamCommit> {
        self.find_commit_at(u64::MAX)
    }
}
