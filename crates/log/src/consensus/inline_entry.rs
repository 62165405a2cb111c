//! Raft entries that carry their record's parts, so that a commit takes one round and one fsync per server.
//!
//! They exist only where every server votes and stores every shard. A record is then safe without a quorum of
//! acknowledged parts before it, by this argument:
//!
//! 1. A server journals an entry and its parts in one event, so its acknowledgement of the entry covers the parts.
//! 2. A server removes the parts from an entry only when it applies it, which follows the commit. Before the first
//!    commit, every copy of the entry therefore has its parts, whether it came from a leader or from recovery.
//! 3. So the quorum that first commits the entry is a write quorum of each of its shards. That is what an ordinary
//!    record requires before it is proposed.
//!
//! A server that receives the entry later may get it without its parts. It lists them as missing and repairs them,
//! like those that a writer has skipped. An uncommitted entry needs no decision: a new leader that has it has its parts.
//!
//! The encoding is `TAG`, the encoded command as a byte string, and a `PartBatch`.

use bytes::Bytes;
use livejoin_protocol::part_batch::PartBatch;

use crate::storage::encode_value;

/// No `Command` starts with this byte.
const TAG: u8 = 0x7f;

pub fn encode_inline_entry(command: Bytes, parts: &PartBatch) -> Vec<u8> {
    encode_value(&(TAG, command, parts))
}

/// Returns the encoded command and the encoded parts, if `entry` has parts.
fn split_entry(entry: &[u8]) -> Option<(&[u8], &[u8])> {
    postcard::take_from_bytes(entry.strip_prefix(&[TAG])?).ok()
}

pub fn has_inline_parts(entry: &[u8]) -> bool {
    entry.first() == Some(&TAG)
}

/// Returns the encoded command of any entry.
pub fn get_command_bytes(entry: &[u8]) -> &[u8] {
    split_entry(entry).map_or(entry, |(command, _)| command)
}

/// Returns `None` also for malformed parts, which are then missing once the record is applied.
pub fn decode_inline_parts(entry: &[u8]) -> Option<PartBatch> {
    postcard::from_bytes(split_entry(entry)?.1).ok()
}
