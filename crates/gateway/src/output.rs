//! Encoding of messages to clients. Results are pasted from the engine's bytes, without parsing or allocation.

use livejoin_progress::Version;
use livejoin_protocol::client::ServerMessage;
use livejoin_protocol::view::{FetchKind, Handle};
use serde::Serialize;

use crate::ClientError;
use crate::catalog::PreparedQuery;

/// The capacity that a reused buffer keeps after an unusually large message.
pub(crate) const RETAINED_BUFFER_BYTES: usize = 1 << 20;

/// The text messages of one write to one connection.
#[derive(Debug, Default)]
pub struct MessageBuffer {
    bytes: Vec<u8>,
    end_offsets: Vec<usize>,
}

/// One entry of `results`.
pub(crate) struct ResultEntry<'a> {
    pub id: u64,
    pub query: &'a PreparedQuery,
    pub handle: Handle,
    /// Present if the entry starts with a fetch answer.
    pub kind: Option<FetchKind>,
    /// Whether the entry is part of `subscribed`.
    pub is_first: bool,
    /// Whether `members` start from rows that a rewind discarded, which makes the entry a reset.
    pub is_rewound: bool,
    pub members: &'a [u8],
}

impl MessageBuffer {
    /// Iterates over the messages, each a JSON object in UTF-8.
    pub fn iter(&self) -> impl Iterator<Item = &[u8]> {
        self.end_offsets.iter().scan(0, |start, &end| Some(&self.bytes[std::mem::replace(start, end)..end]))
    }

    pub(crate) fn get_message_count(&self) -> usize {
        self.end_offsets.len()
    }

    pub(crate) fn get_byte_count(&self) -> usize {
        self.bytes.len()
    }

    pub(crate) fn clear(&mut self) {
        self.bytes.clear();
        self.bytes.shrink_to(RETAINED_BUFFER_BYTES);
        self.end_offsets.clear();
    }

    /// Appends `message`, and discards any results message that was started and not finished.
    pub(crate) fn append_message(&mut self, message: &ServerMessage) {
        self.bytes.truncate(self.end_offsets.last().copied().unwrap_or(0));
        append_json(&mut self.bytes, message);
        self.end_offsets.push(self.bytes.len());
    }

    pub(crate) fn append_error(&mut self, id: Option<u64>, ClientError { code, message }: ClientError) {
        self.append_message(&ServerMessage::Error { id, code, message });
    }

    pub(crate) fn start_results(&mut self, message_type: &str, version: Version) {
        self.append_text(r#"{"type":""#);
        self.append_text(message_type);
        self.append_text(r#"","version":"#);
        append_json(&mut self.bytes, &version);
        self.append_text(r#","results":["#);
    }

    pub(crate) fn append_result(&mut self, entry: ResultEntry<'_>) {
        self.append_text(if self.bytes.ends_with(b"[") { r#"{"id":"# } else { r#",{"id":"# });
        append_json(&mut self.bytes, &entry.id);
        self.append_text(r#","handle":""#);
        self.bytes.extend_from_slice(&entry.handle.encode_text());
        self.append_text("\"");
        if entry.is_first || matches!(entry.kind, Some(FetchKind::Reset(_))) {
            self.append_text(r#","columns":"#);
            self.bytes.extend_from_slice(&entry.query.columns_json);
            self.append_text(if entry.query.is_ordered { r#","ordered":true"# } else { r#","ordered":false"# });
        }
        match entry.kind {
            _ if entry.is_rewound => self.append_text(r#","reset":"rewind","difference":true"#),
            Some(FetchKind::Resumed) if entry.is_first => self.append_text(r#","resumed":true"#),
            Some(FetchKind::Reset(reason)) => {
                self.append_text(r#","reset":"#);
                append_json(&mut self.bytes, &reason);
            }
            _ => {}
        }
        self.bytes.extend_from_slice(entry.members);
        self.append_text("}");
    }

    pub(crate) fn finish_results(&mut self) {
        self.append_text("]}");
        self.end_offsets.push(self.bytes.len());
    }

    fn append_text(&mut self, text: &str) {
        self.bytes.extend_from_slice(text.as_bytes());
    }
}

pub(crate) fn append_json(output: &mut Vec<u8>, value: &impl Serialize) {
    serde_json::to_writer(output, value).expect("the value has only string keys, and a vector accepts every write");
}
