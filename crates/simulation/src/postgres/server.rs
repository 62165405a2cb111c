//! A model of one PostgreSQL server: transactions, DDL, one replication slot, and what a failure does to them.

use std::collections::BTreeMap;
use std::rc::Rc;

use rand::Rng;

use super::wal::{COMMIT_INTERVAL_US, UpstreamCommit, Wal, WalChange, WalContent};
use crate::config::choose_value;
use crate::model::{Column, Deployment, Operation, Table};

const INITIAL_LSN: u64 = 16 << 20;

/// Close to the wraparound.
const INITIAL_XID: u32 = u32::MAX - 100;

/// Equal sizes make the commits of two histories end at the same LSNs.
const RECORD_BYTES: u64 = 64;

pub struct Slot {
    pub confirmed_lsn: u64,
    /// The connection that streams from it.
    pub holder_id: Option<u64>,
}

/// A transaction that stays open while others commit. It only inserts comments, so it blocks none of them.
struct LongTransaction {
    xid: u32,
    operations: Vec<Operation>,
}

pub struct Server {
    /// Every history that the server has had. The last one is current.
    pub histories: Vec<Wal>,
    /// For each of `histories` but the last, the end of the WAL that the next one shares.
    pub divergence_lsns: Vec<u64>,
    /// Where each earlier timeline of the current history ends. The current timeline follows them.
    pub switch_lsns: BTreeMap<u32, u64>,
    pub slot: Option<Slot>,
    pub is_down: bool,
    /// The connections with lower ids are closed.
    pub first_open_connection_id: u64,
    pub next_connection_id: u64,
    /// The newest commit that a snapshot sees. Later ones are in the WAL, and can be decoded.
    pub visible_commit: Rc<UpstreamCommit>,
    long_transaction: Option<LongTransaction>,
    next_xid: u32,
    /// Counts the commits of all histories, and serves as their time.
    pub commit_count: u64,
}

impl Default for Server {
    fn default() -> Self {
        let wal = Wal::new(INITIAL_LSN);
        Self {
            visible_commit: wal.get_last_commit().clone(),
            histories: vec![wal],
            divergence_lsns: Vec::new(),
            switch_lsns: BTreeMap::new(),
            slot: None,
            is_down: false,
            first_open_connection_id: 0,
            next_connection_id: 0,
            long_transaction: None,
            next_xid: INITIAL_XID,
            commit_count: 0,
        }
    }
}

impl Server {
    pub fn get_wal(&self) -> &Wal {
        self.histories.last().expect("the server has a history")
    }

    fn get_wal_mut(&mut self) -> &mut Wal {
        self.histories.last_mut().expect("the server has a history")
    }

    pub fn get_timeline(&self) -> u32 {
        self.switch_lsns.len() as u32 + 1
    }

    pub fn has_long_transaction(&self) -> bool {
        self.long_transaction.is_some()
    }

    /// Returns the text form of `pg_current_snapshot()`.
    pub fn format_snapshot(&self) -> String {
        let commits = self.get_wal().get_last_commit().list_ancestors();
        let invisible_xids = commits.take_while(|it| !Rc::ptr_eq(it, &self.visible_commit)).map(|commit| commit.xid);
        let running_xids = invisible_xids.chain(self.long_transaction.as_ref().map(|transaction| transaction.xid));
        format!("0:{}:{}", self.next_xid, running_xids.map(|xid| xid.to_string()).collect::<Vec<_>>().join(","))
    }

    pub fn make_commits_visible(&mut self) {
        self.visible_commit = self.get_wal().get_last_commit().clone();
    }

    /// Skips the three ids that PostgreSQL reserves.
    fn allocate_xid(&mut self) -> u32 {
        let xid = self.next_xid;
        self.next_xid = xid.checked_add(1).unwrap_or(3);
        xid
    }

    pub fn append_other_record(&mut self, byte_count: u64) {
        self.get_wal_mut().append_record(byte_count, WalContent::Other);
    }

    /// Returns the microseconds since PostgreSQL's epoch.
    pub fn get_time_us(&self) -> i64 {
        self.commit_count as i64 * COMMIT_INTERVAL_US
    }

    /// Returns a commit of `xid` that changes nothing, to follow the newest one.
    fn create_commit(&self, xid: u32) -> UpstreamCommit {
        let (previous, start_lsn) = (self.get_wal().get_last_commit(), self.get_wal().get_end_lsn());
        UpstreamCommit {
            start_lsn,
            end_lsn: start_lsn + RECORD_BYTES,
            xid,
            time_us: self.get_time_us(),
            changes: Vec::new(),
            database: previous.database.clone(),
            revisions: previous.revisions,
            previous: Some(previous.clone()),
        }
    }

    fn append_commit(&mut self, commit: UpstreamCommit) {
        self.commit_count += 1;
        self.get_wal_mut().append_record(RECORD_BYTES, WalContent::Commit(commit.into()));
    }

    /// Skips the operations that are invalid.
    fn execute_operations(&self, xid: u32, operations: &[Operation]) -> UpstreamCommit {
        let mut commit = self.create_commit(xid);
        for operation in operations {
            let change = commit.database.apply_operation(operation, Deployment::UPSTREAM);
            commit.changes.extend(change.map(|change| WalChange::Row(change.into())));
        }
        commit
    }

    /// The commit is not yet visible.
    pub fn commit_operations(&mut self, operations: &[Operation]) {
        let xid = self.allocate_xid();
        self.append_commit(self.execute_operations(xid, operations));
    }

    pub fn commit_marker(&mut self) {
        let xid = self.allocate_xid();
        self.append_commit(UpstreamCommit { changes: vec![WalChange::Marker], ..self.create_commit(xid) });
        self.make_commits_visible();
    }

    /// Starts, continues, commits or aborts the long transaction.
    pub fn advance_long_transaction(&mut self, team_count: i64, random: &mut impl Rng) {
        let mut transaction = match self.long_transaction.take() {
            Some(transaction) => transaction,
            None => LongTransaction { xid: self.allocate_xid(), operations: Vec::new() },
        };
        let xid = transaction.xid;
        for _ in 0..random.random_range(1..=3) {
            // No other transaction has an id in this range.
            let id = (1 << 30) + 1000 * i64::from(xid) + transaction.operations.len() as i64;
            let (team_id, score) = (random.random_range(0..team_count), random.random_range(1..40));
            let values = [(Column::TeamId, team_id), (Column::IssueId, 0), (Column::Score, score)];
            transaction.operations.push(Operation::create_insert(Table::Comments, id, &values));
        }
        let commit = self.execute_operations(xid, &transaction.operations);
        match choose_value(random, &[None, None, None, Some(true), Some(true), Some(false)]) {
            Some(true) => self.append_commit(commit),
            Some(false) => self.get_wal_mut().append_record(RECORD_BYTES, WalContent::Abort { xid }),
            None => {
                self.get_wal_mut().append_record(RECORD_BYTES, WalContent::Segment { xid, changes: commit.changes });
                self.long_transaction = Some(transaction);
            }
        }
    }

    /// Also what DDL does that has to wait for the transaction's locks.
    fn abort_long_transaction(&mut self) {
        if let Some(LongTransaction { xid, .. }) = self.long_transaction.take() {
            self.get_wal_mut().append_record(RECORD_BYTES, WalContent::Abort { xid });
        }
    }

    fn commit_ddl(&mut self, apply_ddl: impl FnOnce(&mut UpstreamCommit)) {
        self.abort_long_transaction();
        let xid = self.allocate_xid();
        let mut commit = self.create_commit(xid);
        apply_ddl(&mut commit);
        self.append_commit(commit);
        self.make_commits_visible();
    }

    /// `ALTER COLUMN ... TYPE ... USING`, which changes every value of `column` and sends no message.
    pub fn rewrite_column(&mut self, table: Table, column: Column) {
        self.commit_ddl(|commit| {
            commit.database.increment_column(table, column);
            commit.revisions[table as usize].file_id = commit.xid;
            commit.revisions[table as usize].column_xid = commit.xid;
        });
    }

    /// `ALTER COLUMN ... SET DEFAULT`, which changes no value.
    pub fn alter_column(&mut self, table: Table) {
        self.commit_ddl(|commit| commit.revisions[table as usize].column_xid = commit.xid);
    }

    pub fn truncate_table(&mut self, table: Table) {
        self.commit_ddl(|commit| {
            commit.database.clear_table(table);
            commit.revisions[table as usize].file_id = commit.xid;
            commit.changes.push(WalChange::Truncate(table));
        });
    }

    pub fn close_connections(&mut self) {
        self.first_open_connection_id = self.next_connection_id;
        if let Some(slot) = &mut self.slot {
            slot.holder_id = None;
        }
    }

    /// `pg_replication_slot_advance`, to the end of the WAL.
    pub fn advance_slot(&mut self) {
        self.close_connections();
        let end_lsn = self.get_wal().get_end_lsn();
        if let Some(slot) = &mut self.slot {
            slot.confirmed_lsn = end_lsn;
        }
    }

    /// The server stays down until `is_down` is cleared.
    pub fn crash_server(&mut self) {
        self.close_connections();
        self.abort_long_transaction();
        self.make_commits_visible();
        self.is_down = true;
    }

    /// Continues on a copy of the server that lacks the newest `record_count` records: a promoted standby, or a
    /// restored disk, which keeps the timeline.
    pub fn lose_records(&mut self, record_count: usize, is_promotion: bool) {
        self.close_connections();
        self.long_transaction = None;
        let mut wal = self.get_wal().clone();
        // A copy from before the last promotion would have an older timeline.
        let promotion_lsn = self.switch_lsns.values().copied().max().unwrap_or(INITIAL_LSN);
        for _ in 0..record_count {
            wal.records.pop_if(|record| record.start_lsn >= promotion_lsn);
        }
        let end_lsn = wal.get_end_lsn();
        // Unique, and between the last commit and the next.
        wal.server_start_us = self.get_time_us() - COMMIT_INTERVAL_US + self.histories.len() as i64;
        let records = wal.records.iter().zip(&self.get_wal().records);
        let shared_records = records.take_while(|(new, old)| new.server_start_us == old.server_start_us);
        self.divergence_lsns.push(shared_records.last().map_or(0, |(record, _)| record.end_lsn));
        self.histories.push(wal);
        if is_promotion {
            self.switch_lsns.insert(self.get_timeline(), end_lsn);
        }
        if let Some(slot) = &mut self.slot {
            slot.confirmed_lsn = slot.confirmed_lsn.min(end_lsn);
        }
        self.abort_interrupted_transaction();
        self.make_commits_visible();
    }

    /// Logical decoding aborts a transaction whose end was lost once it reads the list of running transactions.
    fn abort_interrupted_transaction(&mut self) {
        let mut open_xid = None;
        for record in &self.get_wal().records {
            match &record.content {
                WalContent::Segment { xid, .. } => open_xid = Some(*xid),
                WalContent::Abort { .. } => open_xid = None,
                WalContent::Commit(commit) if open_xid == Some(commit.xid) => open_xid = None,
                WalContent::Commit(_) | WalContent::Other => {}
            }
        }
        if let Some(xid) = open_xid {
            self.get_wal_mut().append_record(RECORD_BYTES, WalContent::Abort { xid });
        }
    }
}
