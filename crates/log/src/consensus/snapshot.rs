//! The snapshot that a server sends to a peer whose next entry it has trimmed.
//!
//! The state is followed by the entries that some shard still needs. Without them, a recipient that became the leader
//! would make the lagging replicas of its own shards skip the same records, and nobody could repair those shards.

use livejoin_protocol::replication::EntryId;

use super::{RecordLog, ReplicatedState, StateSnapshot};
use crate::storage::{Event, encode_value};

pub fn encode_snapshot(log: &RecordLog) -> Vec<u8> {
    encode_value(&(log.build_snapshot(), &log.get_state().epochs, log.copy_needed_entries()))
}

/// Returns the snapshot's last entry and the events that install it, or `None` if `bytes` are malformed.
pub fn decode_snapshot(bytes: &[u8]) -> Option<(EntryId, Vec<Event>)> {
    let (snapshot, epochs, needed_entries): (Box<StateSnapshot>, _, _) = postcard::from_bytes(bytes).ok()?;
    let applied_id = snapshot.applied_id;
    Some((applied_id, vec![Event::Snapshot(snapshot), Event::Epochs(epochs), Event::SkippedEntries(needed_entries)]))
}

/// Returns whether the history of the snapshot in `bytes` is known to lack the newest record of `state`.
pub fn is_head_lost(state: &ReplicatedState, bytes: &[u8]) -> bool {
    let mut events = decode_snapshot(bytes).into_iter().flat_map(|(_, events)| events);
    let version = state.head.version;
    events.any(|event| {
        matches!(event, Event::Epochs(epochs)
            if epochs.is_head_lost(state.writer_epoch, version) || epochs.has_diverged_from(&state.epochs, version))
    })
}
