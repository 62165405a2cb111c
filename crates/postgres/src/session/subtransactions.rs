//! Finds the rolled-back subtransactions for which PostgreSQL has sent changes, but no Stream Abort.
//!
//! It omits that message for some subtransactions that it had spilled to disk before it streamed them. So at each Stream
//! Commit, the status of every subtransaction whose changes are still in effect is read from the server.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

use crate::connection::{Connection, format_id_array};
use crate::decoder::{get_message_tag, read_message_xid};
use crate::error::Result;
use crate::visibility::is_xid_before;

#[derive(Default)]
pub(super) struct SubtransactionTracker {
    /// The transaction whose segment is arriving.
    segment_xid: Option<u32>,
    /// The subtransactions of each open transaction, in the order of their changes.
    writer_xids: BTreeMap<u32, Vec<u32>>,
}

impl SubtransactionTracker {
    /// Returns the transactions that commit among `messages` with an unreported rollback. Must be called with every batch
    /// of the session, once its commits are visible.
    pub async fn find_unreported_rollbacks(
        &mut self,
        connection: &mut Connection,
        messages: &[Bytes],
    ) -> Result<BTreeSet<u32>> {
        let mut affected_xids = BTreeSet::new();
        for message in messages {
            if let Some(xid) = self.track_message(message)
                && let Some(writer_xids) = self.writer_xids.remove(&xid)
                && !are_all_committed(connection, writer_xids).await?
            {
                affected_xids.insert(xid);
            }
        }
        Ok(affected_xids)
    }

    /// Returns the id of the transaction if `message` is a Stream Commit.
    fn track_message(&mut self, message: &[u8]) -> Option<u32> {
        match (get_message_tag(message)?, read_message_xid(message, 1)) {
            (b'S', xid) => self.segment_xid = xid,
            (b'E', _) => self.segment_xid = None,
            (b'I' | b'U' | b'D' | b'T', Some(writer_xid)) => {
                let xids = self.writer_xids.entry(self.segment_xid.filter(|xid| *xid != writer_xid)?).or_default();
                if xids.last() != Some(&writer_xid) {
                    xids.push(writer_xid);
                }
            }
            (b'A', Some(xid)) => {
                let (xids, aborted_xid) = (self.writer_xids.get_mut(&xid)?, read_message_xid(message, 5)?);
                while xids.pop_if(|writer_xid| !is_xid_before(*writer_xid, aborted_xid)).is_some() {}
                if xids.is_empty() {
                    self.writer_xids.remove(&xid);
                }
            }
            (b'c', xid) => return xid,
            _ => {}
        }
        None
    }
}

async fn are_all_committed(connection: &mut Connection, xids: Vec<u32>) -> Result<bool> {
    let sql = format!(
        "SELECT to_json(NOT EXISTS (SELECT FROM unnest({}) writer_xid,\n{}
            WHERE pg_xact_status(full_xid) IS DISTINCT FROM 'committed'))",
        format_id_array(xids.into_iter()),
        include_str!("full_xid.sql")
    );
    connection.query_json(&sql).await
}
