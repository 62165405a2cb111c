//! Encoding of messages to clients. Results are pasted from the engine's bytes, without parsing or allocation.
//! Large ones are only referenced, so that all subscriptions to a view write them from one buffer.

use std::sync::Arc;

use bytes::Bytes;
use livejoin_progress::Version;
use livejoin_protocol::change::ChangeBody;
use livejoin_protocol::client::ServerMessage;
use livejoin_protocol::view::{FetchKind, Handle};
use serde::Serialize;

use crate::ClientError;
use crate::account::Account;
use crate::catalog::PreparedQuery;

/// The capacity that a reused buffer keeps after an unusually large message.
pub(crate) const RETAINED_BUFFER_BYTES: usize = 1 << 20;

/// Below this size, a copy is cheaper than a write of its own.
pub(crate) const SHARED_BYTES_MIN: usize = 64 << 10;

/// The text messages of one write to one connection.
#[derive(Debug, Default)]
pub struct MessageBuffer {
    bytes: Vec<u8>,
    end_offsets: Vec<usize>,
    /// Each with the offset in `bytes` at which it belongs, which is inside a message.
    shared_parts: Vec<(usize, Bytes)>,
    /// Pays for the copies that the transport keeps.
    account: Option<Arc<Account>>,
}

/// One JSON object in UTF-8.
#[derive(Clone, Copy)]
pub struct TextMessage<'a> {
    /// The offset of `bytes` in the buffer.
    start: usize,
    bytes: &'a [u8],
    shared_parts: &'a [(usize, Bytes)],
}

pub enum TextPart<'a> {
    Inline(&'a [u8]),
    /// The transport should keep a clone instead of a copy.
    Shared(&'a Bytes),
}

impl<'a> TextMessage<'a> {
    pub fn get_length(self) -> usize {
        self.bytes.len() + self.shared_parts.iter().map(|(_, part)| part.len()).sum::<usize>()
    }

    pub fn visit_parts(self, mut visit: impl FnMut(TextPart<'a>)) {
        let mut start = 0;
        for (offset, part) in self.shared_parts {
            visit(TextPart::Inline(&self.bytes[start..offset - self.start]));
            visit(TextPart::Shared(part));
            start = offset - self.start;
        }
        visit(TextPart::Inline(&self.bytes[start..]));
    }

    pub fn to_vec(self) -> Vec<u8> {
        let mut text = Vec::with_capacity(self.get_length());
        self.visit_parts(|part| match part {
            TextPart::Inline(bytes) => text.extend_from_slice(bytes),
            TextPart::Shared(bytes) => text.extend_from_slice(bytes),
        });
        text
    }
}

/// The messages that have `results`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ResultsMessage {
    Subscribed,
    Update,
}

/// One entry of `results`.
pub(crate) struct ResultEntry<'a> {
    pub id: u64,
    pub query: &'a PreparedQuery,
    pub handle: Handle,
    /// Present if the entry starts with a fetch answer. In `subscribed`, only a rejoining subscription can lack one.
    pub kind: Option<FetchKind>,
    /// Whether the entry is part of `subscribed`.
    pub is_first: bool,
    /// Whether `body` starts from rows that a rewind discarded, which makes the entry a reset.
    pub is_rewound: bool,
    pub body: &'a ChangeBody,
}

impl MessageBuffer {
    pub fn iter(&self) -> impl Iterator<Item = TextMessage<'_>> {
        let (mut next_start, mut later_parts) = (0, self.shared_parts.as_slice());
        self.end_offsets.iter().map(move |&end| {
            let start = std::mem::replace(&mut next_start, end);
            let part_count = later_parts.partition_point(|(offset, _)| *offset < end);
            let shared_parts = later_parts.split_off(..part_count).expect("the count is within the slice");
            TextMessage { start, bytes: &self.bytes[start..end], shared_parts }
        })
    }

    /// Copies bytes that a socket has not taken. They count toward the connection's subject until they are dropped.
    pub fn copy_unsent_bytes(&self, bytes: &[u8]) -> Bytes {
        let copy = Bytes::copy_from_slice(bytes);
        match &self.account {
            Some(account) => account.charge_bytes(copy),
            None => copy,
        }
    }

    /// Counts toward `account` the shared parts and the copies that the transport keeps.
    pub(crate) fn set_account(&mut self, account: &Arc<Account>) {
        self.shared_parts.iter_mut().for_each(|(_, part)| *part = account.charge_bytes(std::mem::take(part)));
        self.account = Some(account.clone());
    }

    pub(crate) fn get_message_count(&self) -> usize {
        self.end_offsets.len()
    }

    pub(crate) fn get_byte_count(&self) -> usize {
        self.bytes.len() + self.shared_parts.iter().map(|(_, part)| part.len()).sum::<usize>()
    }

    pub(crate) fn clear(&mut self) {
        self.bytes.clear();
        self.bytes.shrink_to(RETAINED_BUFFER_BYTES);
        self.end_offsets.clear();
        self.shared_parts.clear();
        self.account = None;
    }

    /// Appends `message`, and discards any results message that was started and not finished.
    pub(crate) fn append_message(&mut self, message: &ServerMessage) {
        self.bytes.truncate(self.end_offsets.last().copied().unwrap_or(0));
        self.shared_parts.retain(|(offset, _)| *offset < self.bytes.len());
        append_json(&mut self.bytes, message);
        self.end_offsets.push(self.bytes.len());
    }

    /// Appends an encoded object. The other messages must be finished.
    pub(crate) fn append_json_message(&mut self, json: &[u8]) {
        self.bytes.extend_from_slice(json);
        self.end_offsets.push(self.bytes.len());
    }

    /// Inserts `message` before all others, which must be finished.
    pub(crate) fn prepend_message(&mut self, message: &ServerMessage) {
        let mut bytes = Vec::new();
        append_json(&mut bytes, message);
        self.end_offsets.insert(0, 0);
        self.end_offsets.iter_mut().for_each(|offset| *offset += bytes.len());
        self.shared_parts.iter_mut().for_each(|(offset, _)| *offset += bytes.len());
        self.bytes.splice(..0, bytes);
    }

    pub(crate) fn append_error(&mut self, id: Option<u64>, ClientError { code, message }: ClientError) {
        self.append_message(&ServerMessage::Error { id, code, message });
    }

    pub(crate) fn start_results(&mut self, message: ResultsMessage, version: Version) {
        self.append_text(match message {
            ResultsMessage::Subscribed => r#"{"type":"subscribed","version":"#,
            ResultsMessage::Update => r#"{"type":"update","version":"#,
        });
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
            Some(FetchKind::Resumed) | None if entry.is_first => self.append_text(r#","resumed":true"#),
            Some(FetchKind::Reset(reason)) => {
                self.append_text(r#","reset":"#);
                append_json(&mut self.bytes, &reason);
            }
            _ => {}
        }
        if entry.body.get_size_bytes() >= SHARED_BYTES_MIN {
            self.shared_parts.push((self.bytes.len(), entry.body.share_members()));
        } else {
            self.bytes.extend_from_slice(entry.body.get_members());
        }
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
