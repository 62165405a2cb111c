//! The snapshot that a server sends to a peer whose next entry it has trimmed.
//!
//! The state is followed by the entries that some shard still needs. Without them, a recipient that became the leader
//! would make the lagging replicas of its own shards skip the same records, and nobody could repair those shards.

use livejoin_protocol::replication::EntryId;

use super::{RecordLog, StateSnapshot};
use crate::storage::{Event, encode_value};

pub fn encode_snapshot(log: &RecordLog) -> Vec<u8> {
    encode_value(&(log.build_snapshot(), log.copy_needed_entries()))
}

/// Returns the snapshot's last entry and the events that install it, or `None` if `bytes` are malformed.
pub fn decode_snapshot(bytes: &[u8]) -> Option<(EntryId, Vec<Event>)> {
    let (snapshot, remainder) = postcard::take_from_bytes::<Box<StateSnapshot>>(bytes).ok()?;
    let (applied_id, mut events) = (snapshot.applied_id, vec![Event::Snapshot(snapshot)]);
    // An older release sends only the state, and ignores what follows it.
    if !remainder.is_empty() {
        events.push(Event::SkippedEntries(postcard::from_bytes(remainder).ok()?));
    }
    Some((applied_id, events))
}
