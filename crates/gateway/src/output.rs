//! Encoding of messages to clients. A compact result is pasted from the engine's bytes, and JSON is derived from them.
//! Large results are only referenced, so that all subscriptions to a view write them from one buffer.

use std::sync::Arc;

use bytes::Bytes;
use livejoin_progress::Version;
use livejoin_protocol::change::{ChangeBody, DecodeError, JsonWriter};
use livejoin_protocol::client::ServerMessage;
use livejoin_protocol::compact::{self, MessageHeader, ResultHeader, SentDescriptions};
use livejoin_protocol::view::{FetchKind, Handle, ResetReason};
use serde::Serialize;

use crate::ClientError;
use crate::account::Account;
use crate::catalog::PreparedQuery;

/// The capacity that a reused buffer keeps after an unusually large message.
pub(crate) const RETAINED_BUFFER_BYTES: usize = 1 << 20;

/// Below this size, a copy is cheaper than a write of its own.
pub(crate) const SHARED_BYTES_MIN: usize = 64 << 10;

/// The JSON of large changes that is kept from one connection's write to the next.
const JSON_CACHE_BYTES_MAX: usize = 64 << 20;

/// How a connection receives results and heartbeats. All other messages are JSON.
#[derive(Debug)]
pub(crate) enum MessageFormat {
    Json,
    Compact(SentDescriptions),
}

impl MessageFormat {
    pub fn new(is_compact: bool) -> Self {
        if is_compact { Self::Compact(SentDescriptions::default()) } else { Self::Json }
    }
}

/// The messages of one write to one connection.
#[derive(Debug, Default)]
pub struct MessageBuffer {
    bytes: Vec<u8>,
    end_offsets: Vec<usize>,
    /// Each with the offset in `bytes` at which it belongs, which is above the start of its message.
    shared_parts: Vec<(usize, Bytes)>,
    /// Pays for the copies that the transport keeps.
    account: Option<Arc<Account>>,
    json_writer: JsonWriter,
    /// The buffer of each recent large change, and its JSON.
    json_cache: Vec<(Bytes, Bytes)>,
    /// The JSON that this write has added to `json_cache`.
    added_json_bytes: usize,
}

/// One JSON object in UTF-8, or one binary message.
#[derive(Clone, Copy)]
pub struct EncodedMessage<'a> {
    /// The offset of `bytes` in the buffer.
    start: usize,
    bytes: &'a [u8],
    shared_parts: &'a [(usize, Bytes)],
}

pub enum MessagePart<'a> {
    Inline(&'a [u8]),
    /// The transport should keep a clone instead of a copy.
    Shared(&'a Bytes),
}

impl<'a> EncodedMessage<'a> {
    pub fn is_binary(self) -> bool {
        compact::is_binary_message(self.bytes)
    }

    pub fn get_length(self) -> usize {
        self.bytes.len() + self.shared_parts.iter().map(|(_, part)| part.len()).sum::<usize>()
    }

    pub fn visit_parts(self, mut visit: impl FnMut(MessagePart<'a>)) {
        let mut start = 0;
        for (offset, part) in self.shared_parts {
            visit(MessagePart::Inline(&self.bytes[start..offset - self.start]));
            visit(MessagePart::Shared(part));
            start = offset - self.start;
        }
        visit(MessagePart::Inline(&self.bytes[start..]));
    }

    pub fn to_vec(self) -> Vec<u8> {
        let mut text = Vec::with_capacity(self.get_length());
        self.visit_parts(|part| match part {
            MessagePart::Inline(bytes) => text.extend_from_slice(bytes),
            MessagePart::Shared(bytes) => text.extend_from_slice(bytes),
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

impl ResultEntry<'_> {
    fn has_description(&self) -> bool {
        self.is_first || matches!(self.kind, Some(FetchKind::Reset(_)))
    }

    fn is_resumed(&self) -> bool {
        self.is_first && !self.is_rewound && matches!(self.kind, Some(FetchKind::Resumed) | None)
    }

    fn get_reset(&self) -> Option<ResetReason> {
        match self.kind {
            _ if self.is_rewound => Some(ResetReason::Rewind),
            Some(FetchKind::Reset(reason)) => Some(reason),
            _ => None,
        }
    }
}

impl MessageBuffer {
    pub fn iter(&self) -> impl Iterator<Item = EncodedMessage<'_>> {
        let (mut next_start, mut later_parts) = (0, self.shared_parts.as_slice());
        self.end_offsets.iter().map(move |&end| {
            let start = std::mem::replace(&mut next_start, end);
            let part_count = later_parts.partition_point(|(offset, _)| *offset <= end);
            let shared_parts = later_parts.split_off(..part_count).expect("the count is within the slice");
            EncodedMessage { start, bytes: &self.bytes[start..end], shared_parts }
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

    /// Returns the bytes that this write has allocated.
    pub(crate) fn get_encoded_bytes(&self) -> usize {
        self.bytes.len() + self.added_json_bytes
    }

    pub(crate) fn clear(&mut self) {
        self.bytes.clear();
        self.bytes.shrink_to(RETAINED_BUFFER_BYTES);
        self.end_offsets.clear();
        self.shared_parts.clear();
        self.account = None;
        self.added_json_bytes = 0;
        if self.json_cache.iter().map(|(_, json)| json.len()).sum::<usize>() > JSON_CACHE_BYTES_MAX {
            self.clear_json_cache();
        }
    }

    pub(crate) fn clear_json_cache(&mut self) {
        self.json_cache.clear();
    }

    pub(crate) fn append_heartbeat(&mut self, format: &MessageFormat) {
        match format {
            MessageFormat::Json => self.append_message(&ServerMessage::Heartbeat { next_bytes: None }),
            MessageFormat::Compact(_) => self.end_offsets.push(self.bytes.len()),
        }
    }

    /// Appends `message`, and discards any results message that was started and not finished.
    pub(crate) fn append_message(&mut self, message: &ServerMessage) {
        self.bytes.truncate(self.end_offsets.last().copied().unwrap_or(0));
        self.shared_parts.retain(|(offset, _)| *offset <= self.bytes.len());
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

    pub(crate) fn start_results(&mut self, format: &MessageFormat, message: ResultsMessage, version: Version) {
        if let MessageFormat::Compact(_) = format {
            let is_update = message == ResultsMessage::Update;
            return MessageHeader { is_update, version, members: None }.append_to(&mut self.bytes);
        }
        self.append_text(match message {
            ResultsMessage::Subscribed => r#"{"type":"subscribed","version":"#,
            ResultsMessage::Update => r#"{"type":"update","version":"#,
        });
        append_json(&mut self.bytes, &version);
        self.append_text(r#","results":["#);
    }

    pub(crate) fn append_result(
        &mut self,
        format: &mut MessageFormat,
        entry: ResultEntry<'_>,
    ) -> Result<(), DecodeError> {
        match format {
            MessageFormat::Json => self.append_json_result(entry)?,
            MessageFormat::Compact(descriptions) => self.append_compact_result(descriptions, entry),
        }
        Ok(())
    }

    fn append_compact_result(&mut self, descriptions: &mut SentDescriptions, entry: ResultEntry<'_>) {
        let ResultEntry { id, query, handle, body, .. } = entry;
        // Only a fetch answer changes the tags of a handle.
        let header = if entry.is_first || entry.is_rewound || entry.kind.is_some() {
            let register = || descriptions.register_description(&query.description_json, query.description_hash);
            let description = entry.has_description().then(register);
            let (is_resumed, reset, is_difference) = (entry.is_resumed(), entry.get_reset(), entry.is_rewound);
            ResultHeader::Long { handle, is_resumed, reset, is_difference, description }
        } else {
            ResultHeader::Short { checksum: handle.checksum }
        };
        let operations = body.get_operations();
        header.append_to(&mut self.bytes, id, operations.len());
        if operations.len() >= SHARED_BYTES_MIN {
            self.shared_parts.push((self.bytes.len(), body.share_operations()));
        } else {
            self.bytes.extend_from_slice(operations);
        }
    }

    fn append_json_result(&mut self, entry: ResultEntry<'_>) -> Result<(), DecodeError> {
        let ResultEntry { query, body, .. } = entry;
        self.append_text(if self.bytes.ends_with(b"[") { r#"{"id":"# } else { r#",{"id":"# });
        append_json(&mut self.bytes, &entry.id);
        self.append_text(r#","handle":""#);
        self.bytes.extend_from_slice(&entry.handle.encode_text());
        self.append_text("\"");
        if entry.has_description() {
            self.append_text(r#","columns":"#);
            self.bytes.extend_from_slice(&entry.query.columns_json);
            self.append_text(if entry.query.is_ordered { r#","ordered":true"# } else { r#","ordered":false"# });
        }
        if let Some(reason) = entry.get_reset() {
            self.append_text(r#","reset":"#);
            append_json(&mut self.bytes, &reason);
        }
        self.append_text(if entry.is_rewound { r#","difference":true"# } else { "" });
        self.append_text(if entry.is_resumed() { r#","resumed":true"# } else { "" });
        if body.get_expanded_bytes() >= SHARED_BYTES_MIN {
            let members = self.share_json_members(query, body)?;
            self.shared_parts.push((self.bytes.len(), members));
        } else {
            self.json_writer.append_members(&mut self.bytes, body, &query.column_names, query.is_ordered)?;
        }
        self.append_text("}");
        Ok(())
    }

    fn share_json_members(&mut self, query: &PreparedQuery, body: &ChangeBody) -> Result<Bytes, DecodeError> {
        // An entry keeps its buffer allocated, so an equal address is an equal change.
        let buffer = body.share_buffer();
        if let Some((_, json)) = self.json_cache.iter().find(|(cached, _)| cached.as_ptr() == buffer.as_ptr()) {
            return Ok(json.clone());
        }
        let mut json = Vec::new();
        JsonWriter::default().append_members(&mut json, body, &query.column_names, query.is_ordered)?;
        let json = Bytes::from(json.into_boxed_slice());
        self.added_json_bytes += json.len();
        self.json_cache.push((buffer, json.clone()));
        Ok(json)
    }

    pub(crate) fn finish_results(&mut self, format: &MessageFormat) {
        if let MessageFormat::Json = format {
            self.append_text("]}");
        }
        self.end_offsets.push(self.bytes.len());
    }

    fn append_text(&mut self, text: &str) {
        self.bytes.extend_from_slice(text.as_bytes());
    }
}

pub(crate) fn append_json(output: &mut Vec<u8>, value: &impl Serialize) {
    serde_json::to_writer(output, value).expect("the value has only string keys, and a vector accepts every write");
}
