//! Messages between nodes, and to clients.
//!
//! Nodes talk over links: ordered connections that either deliver every message once or close. The node that opens a
//! link sends the `*Request` messages, and the node that accepts it sends the `*Response` messages.

pub mod attestation;
pub mod change;
pub mod client;
pub mod compact;
pub mod frame;
mod params;
pub mod part_batch;
pub mod reader;
pub mod record;
pub mod replication;
pub mod timing;
pub mod versioning;
pub mod view;
pub mod writer;

use serde::{Deserialize, Serialize};

/// The `host:port` at which a node accepts links.
pub type Address = String;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Message {
    ReaderRequest(reader::ReaderRequest),
    ReaderResponse(reader::ReaderResponse),
    WriterRequest(writer::WriterRequest),
    WriterResponse(writer::WriterResponse),
    Replication(replication::ReplicationMessage),
    ViewRequest(view::ViewRequest),
    ViewResponse(view::ViewResponse),
}

macro_rules! implement_from {
    ($($variant:ident($payload:ty)),*) => {$(
        impl From<$payload> for Message {
            fn from(payload: $payload) -> Self {
                Self::$variant(payload)
            }
        }
    )*};
}

implement_from!(
    ReaderRequest(reader::ReaderRequest),
    ReaderResponse(reader::ReaderResponse),
    WriterRequest(writer::WriterRequest),
    WriterResponse(writer::WriterResponse),
    Replication(replication::ReplicationMessage),
    ViewRequest(view::ViewRequest),
    ViewResponse(view::ViewResponse)
);
