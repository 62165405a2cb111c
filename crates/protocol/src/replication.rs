//! Messages between log servers.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ReplicationMessage {
    /// An encoded message of the Raft library.
    Raft(Bytes),
}
