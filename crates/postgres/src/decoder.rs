//! Turns the messages of one replication session into commits and progress, once continuity is proven.
//!
//! The system id and the timeline do not reveal a restored disk copy, and PostgreSQL silently skips ahead when asked for
//! an LSN that the slot has passed. So the slot is kept just before the newest commit in the log, the *anchor*, and a
//! session starts there. It yields nothing until that commit has been replayed with the same LSNs, transaction id and
//! commit time, which proves both that the history is the same and that no commit was skipped.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use livejoin_data::{Bump, Row};
use livejoin_writer::RowStore;
use pg_walstream::{
    ColumnInfo, LogicalReplicationMessage as Message, LogicalReplicationParser, TupleData, format_lsn,
    parse_keepalive_message,
};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::error::{Reload, Result, SourceError};
use crate::event_trigger;
use crate::mapping::{Mapping, TableMapping};
use crate::rows::Cell;
use crate::transaction::Transaction;

pub(crate) const PROTOCOL_VERSION: u32 = 1;
pub(crate) const KEEPALIVE_TAG: u8 = b'k';
/// A tag, two LSNs and a time precede each `pgoutput` message.
const DATA_HEADER_BYTES: usize = 25;

/// Identifies one commit record in one history of a database.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Commit {
    pub start_lsn: u64,
    pub end_lsn: u64,
    /// Only compared for equality, so its wraparound is harmless.
    pub transaction_id: u32,
    pub time_us: i64,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Event {
    /// `Decoder::transaction` holds its changes.
    Commit(Commit),
    /// Every commit that ends at or below this LSN has been reported. It may be lower than an earlier one.
    Progress(u64),
}

/// The anchor that the session has to replay first.
pub(crate) struct Proof {
    pub anchor: Commit,
    /// The slot's position at the start. A restored slot has not passed the end of the common history.
    pub slot_lsn: u64,
}

struct RelationMapping {
    table_index: usize,
    /// The index in this relation's tuples of each of `TableMapping::copied_columns`.
    tuple_indexes: Vec<usize>,
}

pub(crate) struct Decoder {
    pub mapping: Arc<Mapping>,
    pub transaction: Transaction,
    parser: LogicalReplicationParser,
    /// The replicated relations that the stream has described.
    relations: FxHashMap<u32, RelationMapping>,
    proof: Option<Proof>,
    open_transaction_id: Option<u32>,
    arena: Bump,
}

impl Decoder {
    /// `proof` is `None` for the session that created the slot.
    pub fn new(mapping: Arc<Mapping>, proof: Option<Proof>, transaction_bytes_max: usize) -> Self {
        Self {
            mapping,
            transaction: Transaction::new(transaction_bytes_max),
            parser: LogicalReplicationParser::with_protocol_version(PROTOCOL_VERSION),
            relations: FxHashMap::default(),
            proof,
            open_transaction_id: None,
            arena: Bump::new(),
        }
    }

    pub fn decode_message(&mut self, bytes: Bytes, store: &RowStore) -> Result<Option<Event>> {
        if bytes.first() == Some(&KEEPALIVE_TAG) {
            return self.handle_keepalive(parse_keepalive_message(&bytes)?.wal_end);
        }
        let payload = bytes.slice(DATA_HEADER_BYTES.min(bytes.len())..);
        match &self.parser.parse_wal_message_bytes(payload)?.message {
            &Message::Begin { xid, .. } => self.open_transaction_id = Some(xid),
            &Message::Commit { commit_lsn: start_lsn, end_lsn, timestamp: time_us, .. } => {
                let transaction_id = self.open_transaction_id.take();
                let transaction_id =
                    transaction_id.ok_or_else(|| SourceError::Response("a commit without a begin".to_owned()))?;
                return self.handle_commit(Commit { start_lsn, end_lsn, transaction_id, time_us });
            }
            Message::Relation { relation_id, columns, .. } => self.describe_relation(*relation_id, columns)?,
            // The log already has the changes of the anchor.
            _ if self.proof.is_some() => {}
            Message::Insert { relation_id, tuple } => self.write_row(store, *relation_id, None, Some(tuple))?,
            Message::Update { relation_id, old_tuple, new_tuple, .. } => {
                self.write_row(store, *relation_id, old_tuple.as_ref(), Some(new_tuple))?;
            }
            Message::Delete { relation_id, old_tuple, .. } => {
                self.write_row(store, *relation_id, Some(old_tuple), None)?
            }
            Message::Truncate { relation_ids, .. } => self.truncate_relations(store, relation_ids)?,
            Message::Message { prefix, content, .. } if prefix == event_trigger::MESSAGE_PREFIX => {
                event_trigger::check_message(&self.mapping, content)?;
            }
            _ => {}
        }
        Ok(None)
    }

    fn handle_keepalive(&self, lsn: u64) -> Result<Option<Event>> {
        match &self.proof {
            _ if self.open_transaction_id.is_some() => Ok(None),
            Some(proof) if lsn >= proof.anchor.end_lsn => Err(proof.create_failure()),
            Some(_) => Ok(None),
            None => Ok(Some(Event::Progress(lsn))),
        }
    }

    fn handle_commit(&mut self, commit: Commit) -> Result<Option<Event>> {
        match self.proof.take() {
            Some(proof) if proof.anchor != commit => Err(proof.create_failure()),
            Some(_) => Ok(None),
            None => Ok(Some(Event::Commit(commit))),
        }
    }

    fn describe_relation(&mut self, relation_id: u32, columns: &[ColumnInfo]) -> Result<(), Reload> {
        let Some(table_index) = self.mapping.find_table_index(relation_id) else { return Ok(()) };
        let TableMapping { table, copied_columns, .. } = &self.mapping.tables[table_index];
        let find_tuple_index = |index: &usize| {
            let name = &table.columns[*index].name;
            let is_key = table.primary_key.contains(index);
            let tuple_index = columns.iter().position(|column| *column.name == **name && (column.is_key() || !is_key));
            tuple_index.ok_or_else(|| Reload::new(format!("changes of \"{}\" lack column \"{name}\"", table.name)))
        };
        let tuple_indexes = copied_columns.iter().map(find_tuple_index).collect::<Result<_, _>>()?;
        self.relations.insert(relation_id, RelationMapping { table_index, tuple_indexes });
        Ok(())
    }

    /// `old_tuple` holds at least the old key. It is absent for an insert, and for an update that keeps the key.
    fn write_row(
        &mut self,
        store: &RowStore,
        relation_id: u32,
        old_tuple: Option<&TupleData>,
        new_tuple: Option<&TupleData>,
    ) -> Result<(), Reload> {
        let Some(relation) = self.relations.get(&relation_id) else { return Ok(()) };
        self.arena.reset();
        let (mapping, arena) = (&self.mapping.tables[relation.table_index], &self.arena);
        let table = mapping.table.id;
        let encode_key = |tuple| mapping.encode_key(|index| relation.get_cell(tuple, index), arena);
        let encode_row = |tuple: &TupleData| {
            let old_row = if relation.has_unchanged_value(tuple) {
                let old_key =
                    mapping.encode_key(|index| relation.get_cell(old_tuple.unwrap_or(tuple), index), arena)?;
                self.transaction.get_row(store, table, &old_key)
            } else {
                None
            };
            mapping.encode_row(|index| relation.get_cell(tuple, index), old_row.as_deref().map(Row::new), arena)
        };
        let new_row = new_tuple.map(encode_row).transpose()?;
        if let Some(tuple) = old_tuple {
            self.transaction.write_row(table, encode_key(tuple)?, None)?;
        }
        new_row.map_or(Ok(()), |row| self.transaction.write_row(table, mapping.extract_key(&row), Some(row)))
    }

    fn truncate_relations(&mut self, store: &RowStore, relation_ids: &[u32]) -> Result<(), Reload> {
        let relation_ids = BTreeSet::from_iter(relation_ids);
        for TableMapping { table, upstream, .. } in &self.mapping.tables {
            let list_flags = || upstream.list_storage_relations().map(|relation| relation_ids.contains(&relation.id));
            if !list_flags().any(|is_truncated| is_truncated) {
                continue;
            }
            // Stored rows do not record which of PostgreSQL's partitions holds them.
            if !list_flags().all(|is_truncated| is_truncated) {
                return Err(Reload::new(format!("some partitions of \"{}\" were truncated", table.name)));
            }
            self.transaction.truncate_table(store, self.mapping.application.get_schema(), table.id)?;
        }
        Ok(())
    }
}

impl Proof {
    fn create_failure(&self) -> SourceError {
        let message = format!("the slot did not replay the commit that ended at {}", format_lsn(self.anchor.end_lsn));
        let has_slot_passed = self.slot_lsn > self.anchor.start_lsn;
        Reload { message, surviving_lsn: if has_slot_passed { u64::MAX } else { self.slot_lsn } }.into()
    }
}

impl RelationMapping {
    fn get_cell<'a>(&self, tuple: &'a TupleData, cell_index: usize) -> Cell<'a> {
        match tuple.get_column(self.tuple_indexes[cell_index]) {
            Some(column) if column.is_text() => Cell::Text(column.as_bytes()),
            Some(column) if column.is_unchanged() => Cell::Unchanged,
            _ => Cell::Null,
        }
    }

    fn has_unchanged_value(&self, tuple: &TupleData) -> bool {
        (0..self.tuple_indexes.len()).any(|index| matches!(self.get_cell(tuple, index), Cell::Unchanged))
    }
}
