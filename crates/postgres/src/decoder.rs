//! Turns the messages of one replication session into changes, commits and progress, once continuity is proven.
//!
//! The system id and the timeline do not reveal a restored disk copy, and PostgreSQL silently skips ahead when asked for
//! an LSN that the slot has passed. So the slot is kept just before the newest commit in the log, the *anchor*, and a
//! session starts there. It yields no commit until that commit has been replayed with the same LSNs, transaction id and
//! commit time, which proves both that the history is the same and that no commit was skipped.
//!
//! PostgreSQL sends a large transaction in segments while it is still open, so that the commits after it need not wait
//! until all of it is decoded. The changes of several transactions can therefore interleave.

use std::collections::{BTreeMap, BTreeSet};

use bytes::{Buf, Bytes};
use livejoin_writer::MutationId;
use pg_walstream::{
    ColumnInfo, LogicalReplicationMessage as Message, LogicalReplicationParser, format_lsn, parse_keepalive_message,
};
use serde::{Deserialize, Serialize};

use crate::error::{Reload, Result, SourceError};
use crate::event_trigger;
use crate::row_change::RowChange;
use crate::visibility::is_xid_before;

pub(crate) const PROTOCOL_VERSION: u32 = 2;
pub(crate) const KEEPALIVE_TAG: u8 = b'k';
/// A tag, two LSNs and a time precede each `pgoutput` message.
pub(crate) const DATA_HEADER_BYTES: usize = 25;

const MUTATION_PREFIX: &str = "livejoin.mutation";
/// The further ids of a transaction are ignored, so their outcome is unknown.
const TRANSACTION_MUTATION_COUNT_MAX: usize = 1000;

/// Identifies one commit record in one history of a database.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commit {
    pub start_lsn: u64,
    pub end_lsn: u64,
    /// Only compared for equality, so its wraparound is harmless.
    pub transaction_id: u32,
    pub time_us: i64,
}

/// A transaction, or one of its subtransactions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct TransactionId {
    pub xid: u32,
    /// Equals `xid` at the top level, and in a transaction that is sent after its commit.
    pub subtransaction_xid: u32,
}

pub(crate) enum Change {
    Row(RowChange),
    Truncate {
        relation_ids: Vec<u32>,
    },
    /// The content of a message of the event trigger.
    Report(Bytes),
}

pub(crate) enum Event {
    /// The columns of the relation's tuples from now on.
    Relation {
        relation_id: u32,
        columns: Vec<ColumnInfo>,
    },
    Change(TransactionId, Change),
    /// Discards the changes from the start of the subtransaction on.
    Abort(TransactionId),
    Commit {
        commit: Commit,
        kind: CommitKind,
        mutation_ids: Vec<MutationId>,
    },
    /// Every commit that ends at or below this LSN has been reported. It may be lower than an earlier one.
    Progress(u64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct CommitKind {
    /// Whether it was sent in segments.
    pub is_streamed: bool,
    /// Whether it changes a published table. PostgreSQL may omit a streamed commit from a replay if it does not.
    pub has_rows: bool,
    /// Whether `Commit::time_us` may be from the clock of a replication origin. A streamed transaction has an `Origin`
    /// message only if its first change names the origin, which a logical message does not. No transaction has one if it
    /// precedes the origin's name in the catalog, so a time after `send_time_us` counts too.
    pub may_have_origin: bool,
    /// When the server sent the commit, by its own clock.
    pub send_time_us: i64,
}

/// The anchor that the session has to replay first.
pub(crate) struct Proof {
    pub anchor: Commit,
    /// The slot's position at the start. A restored slot has not passed the end of the common history.
    pub slot_lsn: u64,
}

pub(crate) struct Decoder {
    parser: LogicalReplicationParser,
    proof: Option<Proof>,
    /// The transaction whose messages are arriving.
    current_xid: Option<u32>,
    is_in_segment: bool,
    /// For each open transaction with row changes, the oldest subtransaction that has any.
    oldest_writer_xids: BTreeMap<u32, u32>,
    /// The open transactions that have a replication origin.
    replicated_xids: BTreeSet<u32>,
    /// By open transaction.
    mutation_ids: BTreeMap<u32, Vec<MutationId>>,
    /// From the header of the newest message.
    send_time_us: i64,
}

impl Decoder {
    /// `proof` is `None` for the session that created the slot.
    pub fn new(proof: Option<Proof>) -> Self {
        Self {
            parser: LogicalReplicationParser::with_protocol_version(PROTOCOL_VERSION),
            proof,
            current_xid: None,
            is_in_segment: false,
            oldest_writer_xids: BTreeMap::new(),
            replicated_xids: BTreeSet::new(),
            mutation_ids: BTreeMap::new(),
            send_time_us: 0,
        }
    }

    pub fn decode_message(&mut self, mut bytes: Bytes) -> Result<Option<Event>> {
        if bytes.first() == Some(&KEEPALIVE_TAG) {
            return self.handle_keepalive(parse_keepalive_message(&bytes)?.wal_end);
        }
        self.send_time_us = read_send_time_us(&bytes);
        bytes.advance(DATA_HEADER_BYTES.min(bytes.len()));
        if let Some(&tag @ (b'I' | b'U' | b'D')) = bytes.first() {
            bytes.advance(1);
            let subtransaction_xid = self.is_in_segment.then(|| bytes.try_get_u32().ok()).flatten();
            let change = RowChange::parse(tag, bytes)
                .ok_or_else(|| SourceError::Response(format!("a message with tag {} is malformed", char::from(tag))))?;
            return self.handle_change(Change::Row(change), subtransaction_xid);
        }
        let parsed = self.parser.parse_wal_message_bytes(bytes)?;
        let change = match parsed.message {
            Message::Truncate { relation_ids, .. } => Change::Truncate { relation_ids },
            Message::Message { prefix, content, .. }
                if prefix == event_trigger::MESSAGE_PREFIX && self.current_xid.is_some() =>
            {
                Change::Report(content)
            }
            message => return self.handle_control_message(message),
        };
        self.handle_change(change, parsed.xid)
    }

    /// `subtransaction_xid` is present within a segment.
    fn handle_change(&mut self, change: Change, subtransaction_xid: Option<u32>) -> Result<Option<Event>> {
        let xid = self.get_current_xid()?;
        // The log already has the changes of the anchor. Segments of transactions that are still open can precede it.
        if self.proof.as_ref().is_some_and(|proof| proof.anchor.transaction_id == xid) {
            return Ok(None);
        }
        let subtransaction_xid = subtransaction_xid.unwrap_or(xid);
        if !matches!(change, Change::Report(_)) {
            let oldest_xid = self.oldest_writer_xids.entry(xid).or_insert(subtransaction_xid);
            if is_xid_before(subtransaction_xid, *oldest_xid) {
                *oldest_xid = subtransaction_xid;
            }
        }
        Ok(Some(Event::Change(TransactionId { xid, subtransaction_xid }, change)))
    }

    fn get_current_xid(&self) -> Result<u32> {
        self.current_xid.ok_or_else(|| SourceError::Response("a change or commit without a begin".to_owned()))
    }

    fn handle_control_message(&mut self, message: Message) -> Result<Option<Event>> {
        match message {
            Message::Begin { xid, .. } => self.current_xid = Some(xid),
            Message::StreamStart { xid, .. } => {
                self.current_xid = Some(xid);
                self.is_in_segment = true;
            }
            Message::Origin { .. } => self.replicated_xids.extend(self.current_xid),
            Message::Message { flags, prefix, content, .. } if prefix == MUTATION_PREFIX => {
                self.add_mutation_id(flags != 0, &content);
            }
            Message::StreamStop => {
                self.current_xid = None;
                self.is_in_segment = false;
            }
            Message::Commit { commit_lsn: start_lsn, end_lsn, timestamp: time_us, .. } => {
                let transaction_id = self.get_current_xid()?;
                self.current_xid = None;
                return self.handle_commit(Commit { start_lsn, end_lsn, transaction_id, time_us }, false);
            }
            Message::StreamCommit {
                xid: transaction_id, commit_lsn: start_lsn, end_lsn, timestamp: time_us, ..
            } => {
                return self.handle_commit(Commit { start_lsn, end_lsn, transaction_id, time_us }, true);
            }
            Message::StreamAbort { xid, subtransaction_xid, .. } => {
                if self.oldest_writer_xids.get(&xid).is_some_and(|oldest| !is_xid_before(*oldest, subtransaction_xid)) {
                    self.oldest_writer_xids.remove(&xid);
                }
                if xid == subtransaction_xid {
                    self.replicated_xids.remove(&xid);
                }
                // A message names only the top-level transaction, so any earlier id may be of `subtransaction_xid`.
                self.mutation_ids.remove(&xid);
                return Ok(Some(Event::Abort(TransactionId { xid, subtransaction_xid })));
            }
            Message::Relation { relation_id, columns, .. } => {
                return Ok(Some(Event::Relation { relation_id, columns }));
            }
            _ => {}
        }
        Ok(None)
    }

    fn add_mutation_id(&mut self, is_transactional: bool, content: &[u8]) {
        let (Some(xid), Some(id), true) = (self.current_xid, MutationId::new(content), is_transactional) else {
            let bytes_max = MutationId::BYTES_MAX;
            return tracing::warn!(
                "ignoring a mutation id that is not transactional or does not have 1 to {bytes_max} bytes"
            );
        };
        let ids = self.mutation_ids.entry(xid).or_default();
        if ids.len() < TRANSACTION_MUTATION_COUNT_MAX {
            ids.push(id);
        }
    }

    fn handle_keepalive(&self, lsn: u64) -> Result<Option<Event>> {
        match &self.proof {
            _ if self.current_xid.is_some() => Ok(None),
            Some(proof) if lsn >= proof.anchor.end_lsn => Err(proof.create_failure()),
            Some(_) => Ok(None),
            None => Ok(Some(Event::Progress(lsn))),
        }
    }

    fn handle_commit(&mut self, commit: Commit, is_streamed: bool) -> Result<Option<Event>> {
        let mutation_ids = self.mutation_ids.remove(&commit.transaction_id).unwrap_or_default();
        let has_rows = self.oldest_writer_xids.remove(&commit.transaction_id).is_some();
        let may_have_origin =
            self.replicated_xids.remove(&commit.transaction_id) || is_streamed || commit.time_us > self.send_time_us;
        let kind = CommitKind { is_streamed, has_rows, may_have_origin, send_time_us: self.send_time_us };
        match self.proof.take() {
            Some(proof) if proof.anchor != commit => Err(proof.create_failure()),
            Some(_) => Ok(None),
            None => Ok(Some(Event::Commit { commit, kind, mutation_ids })),
        }
    }
}

/// Returns the id of the transaction that `message` shows to have committed: that of a Begin or a Stream Commit.
pub(crate) fn find_committed_xid(message: &[u8]) -> Option<u32> {
    match get_message_tag(message)? {
        // The tag, the commit's LSN and its time precede the id.
        b'B' => read_message_xid(message, 17),
        b'c' => read_message_xid(message, 1),
        _ => None,
    }
}

/// Returns whether `message`, a logical message within a segment, has the prefix of mutation ids.
pub(crate) fn is_streamed_mutation_id(message: &[u8]) -> bool {
    // The tag, the transaction id, the flags and an LSN precede the prefix.
    let prefix = message.get(DATA_HEADER_BYTES + 14..).and_then(|rest| rest.split(|&byte| byte == 0).next());
    prefix == Some(MUTATION_PREFIX.as_bytes())
}

/// Returns when the server sent `message`, by its own clock, or 0 if it is malformed.
pub(crate) fn read_send_time_us(message: &[u8]) -> i64 {
    // A keepalive has one LSN before the time.
    let offset = if message.first() == Some(&KEEPALIVE_TAG) { 9 } else { DATA_HEADER_BYTES - 8 };
    message.get(offset..).and_then(<[u8]>::first_chunk).copied().map_or(0, i64::from_be_bytes)
}

/// Returns the tag of the `pgoutput` message in `message`, or `None` for a keepalive.
pub(crate) fn get_message_tag(message: &[u8]) -> Option<u8> {
    message.get(DATA_HEADER_BYTES).copied().filter(|_| message[0] == b'w')
}

/// Returns the transaction id that starts `offset` bytes after the tag of `message`.
pub(crate) fn read_message_xid(message: &[u8], offset: usize) -> Option<u32> {
    message.get(DATA_HEADER_BYTES + offset..)?.first_chunk().copied().map(u32::from_be_bytes)
}

impl Proof {
    fn create_failure(&self) -> SourceError {
        let message = format!("the slot did not replay the commit that ended at {}", format_lsn(self.anchor.end_lsn));
        let has_slot_passed = self.slot_lsn > self.anchor.start_lsn;
        Reload { message, suggests_loss: !has_slot_passed }.into()
    }
}
