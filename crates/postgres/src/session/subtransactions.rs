//! Finds the rolled-back subtransactions for which PostgreSQL has sent changes, but no Stream Abort.
//!
//! It omits that message for some subtransactions that it had spilled to disk before it streamed them. So before each batch,
//! the status of the subtransactions whose changes are still in effect is read from the server. A rollback releases row
//! locks, so it matters to other commits too, while its transaction is open.
//!
//! A rollback includes every change from some point on. So one after the previous check has aborted the last writer of that
//! check, or only later ones.
//!
//! A mutation id names only its top-level transaction. If a row change follows it in its segment, the id is rolled back only
//! if that change is: PostgreSQL would have decoded a rollback between them before it sent the segment. Any other id is
//! proven only if no transaction id that could belong to its subtransaction is aborted.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

use crate::connection::{Connection, format_id_array};
use crate::decoder::{get_message_tag, is_streamed_mutation_id, read_message_xid};
use crate::error::Result;
use crate::tables::CatalogCheck;
use crate::visibility::is_xid_before;

/// The most transaction ids whose status is read to prove the mutation ids of one commit. The stream waits meanwhile.
const SCANNED_XID_COUNT_MAX: u32 = 1 << 20;

#[derive(Default)]
pub(super) struct SubtransactionTracker {
    /// The transaction whose segment is arriving.
    segment_xid: Option<u32>,
    /// Whether that segment has a mutation id after its last row change.
    has_trailing_id: bool,
    /// The open transactions that had such a segment.
    trailing_id_xids: BTreeSet<u32>,
    /// By the id of the open transaction.
    transactions: BTreeMap<u32, Subtransactions>,
}

#[derive(Default)]
struct Subtransactions {
    /// In the order of their changes, and including the top level.
    writer_xids: Vec<u32>,
    /// The length of the prefix of `writer_xids` that was not aborted at the last check.
    verified_count: usize,
    /// Whether the next one after that prefix was.
    has_aborted_writer: bool,
}

impl SubtransactionTracker {
    /// Adds the rollbacks that affect `messages` to `check`. Must be called with every batch of the session, once its commits
    /// are visible.
    pub async fn find_rollbacks(
        &mut self,
        connection: &mut Connection,
        messages: &[Bytes],
        check: &mut CatalogCheck,
    ) -> Result<()> {
        let mut streamed_xids = BTreeSet::from_iter(self.segment_xid);
        for message in messages {
            match (get_message_tag(message), read_message_xid(message, 1)) {
                (Some(b'S'), Some(xid)) => {
                    self.segment_xid = Some(xid);
                    streamed_xids.insert(xid);
                }
                (Some(b'E'), _) => {
                    let has_trailing_id = std::mem::take(&mut self.has_trailing_id);
                    self.trailing_id_xids.extend(self.segment_xid.take().filter(|_| has_trailing_id));
                }
                (Some(b'M'), _) if self.segment_xid.is_some() => {
                    self.has_trailing_id |= is_streamed_mutation_id(message);
                }
                (Some(b'I' | b'U' | b'D' | b'T'), Some(writer_xid)) => {
                    if let Some(xid) = self.segment_xid {
                        self.has_trailing_id = false;
                        self.transactions.entry(xid).or_default().add_writer(writer_xid);
                    }
                }
                (Some(b'A'), Some(xid)) => {
                    // The decoder discards the earlier mutation ids.
                    self.trailing_id_xids.remove(&xid);
                    if let Some((transaction, aborted_xid)) =
                        self.transactions.get_mut(&xid).zip(read_message_xid(message, 5))
                    {
                        // An unreported rollback may precede this one.
                        check.rollback_xids.insert(xid);
                        transaction.remove_writers(aborted_xid);
                    }
                }
                (Some(b'c'), Some(xid)) => {
                    if self.trailing_id_xids.remove(&xid)
                        && may_have_aborted_xid(connection, xid, check.snapshot.end_xid).await?
                    {
                        check.unproven_mutation_xids.insert(xid);
                    }
                    if let Some(mut transaction) = self.transactions.remove(&xid)
                        && transaction.has_rollback(connection).await?
                    {
                        check.rollback_xids.insert(xid);
                        match find_first_xid(connection, &transaction.writer_xids, "committed").await? {
                            Some(_) => check.unreported_rollback_xids.insert(xid),
                            None => check.ineffective_xids.insert(xid),
                        };
                    }
                }
                _ => {}
            }
        }
        // The Stream Abort of a transaction that a crash has ended waits for all older transactions.
        for xid in streamed_xids {
            if check.snapshot.has_ended(xid) && find_first_xid(connection, &[xid], "committed").await?.is_none() {
                check.ineffective_xids.insert(xid);
            }
        }
        self.transactions.retain(|_, transaction| !transaction.writer_xids.is_empty());
        for (&xid, transaction) in &mut self.transactions {
            if transaction.writer_xids != [xid] && transaction.has_rollback(connection).await? {
                check.rollback_xids.insert(xid);
            }
        }
        Ok(())
    }
}

impl Subtransactions {
    fn add_writer(&mut self, xid: u32) {
        if self.writer_xids.last() != Some(&xid) {
            self.writer_xids.push(xid);
        }
    }

    /// Applies a Stream Abort as `TableWrites::abort_subtransaction` does.
    fn remove_writers(&mut self, aborted_xid: u32) {
        while self.writer_xids.pop_if(|xid| !is_xid_before(*xid, aborted_xid)).is_some() {}
        self.has_aborted_writer &= self.verified_count < self.writer_xids.len();
        self.verified_count = self.verified_count.min(self.writer_xids.len());
    }

    async fn has_rollback(&mut self, connection: &mut Connection) -> Result<bool> {
        if !self.has_aborted_writer {
            let start_index = self.verified_count.saturating_sub(1);
            let aborted_offset = find_first_xid(connection, &self.writer_xids[start_index..], "aborted").await?;
            self.has_aborted_writer = aborted_offset.is_some();
            self.verified_count = aborted_offset.map_or(self.writer_xids.len(), |offset| start_index + offset);
        }
        Ok(self.has_aborted_writer)
    }
}

/// Returns `false` only if no transaction id after `xid` and before `end_xid` is aborted.
async fn may_have_aborted_xid(connection: &mut Connection, xid: u32, end_xid: u32) -> Result<bool> {
    let xid_count = end_xid.wrapping_sub(xid).wrapping_sub(1);
    let sql = format!(
        "WITH later AS (
            SELECT generate_series(full_xid::text::bigint + 1, full_xid::text::bigint + {xid_count}) later_xid
            FROM unnest({}) writer_xid, {}
        ) SELECT to_json(EXISTS (SELECT FROM later WHERE (txid_status(later_xid) = 'aborted') IS NOT FALSE))",
        format_id_array([xid].into_iter()),
        include_str!("full_xid.sql")
    );
    Ok(xid_count > SCANNED_XID_COUNT_MAX || connection.query_json(&sql).await?)
}

/// Returns the index of the first of `xids` that has `status`. A status that the server no longer knows matches any.
async fn find_first_xid(connection: &mut Connection, xids: &[u32], status: &str) -> Result<Option<usize>> {
    let sql = format!(
        "SELECT coalesce(to_json(min(number) - 1), 'null') FROM unnest({}) WITH ORDINALITY writers (writer_xid, number),
        {} WHERE (pg_xact_status(full_xid) = '{status}') IS NOT FALSE",
        format_id_array(xids.iter().copied()),
        include_str!("full_xid.sql")
    );
    connection.query_json(&sql).await
}
