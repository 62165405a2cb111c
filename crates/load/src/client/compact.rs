//! Decodes binary messages into the form of JSON messages. Operations stay encoded until they are applied.

use std::sync::Arc;

use livejoin_protocol::compact::{CompactResult, Description, MessageReader, ResultHeader};
use livejoin_protocol::view;
use serde::Deserialize;
use serde_json::value::RawValue;

use super::error::ProtocolError;
use super::message::{ResetReason, ResultChange, ServerMessage, Text};
use super::result::{Column, intern_columns};

#[derive(Clone)]
pub struct ResultDescription {
    pub columns: Arc<[Column]>,
    pub is_ordered: bool,
}

/// What a binary result has instead of JSON members.
#[derive(Default)]
pub struct CompactChange<'a> {
    /// Replaces the checksum in the previous handle.
    pub checksum: Option<u64>,
    pub description: Option<ResultDescription>,
    pub operations: &'a [u8],
}

/// Holds the descriptions of one connection.
#[derive(Default)]
pub(super) struct CompactDecoder(Vec<ResultDescription>);

impl CompactDecoder {
    pub fn decode_message<'a>(&mut self, payload: &'a [u8]) -> Result<ServerMessage<'a>, ProtocolError> {
        let Some(mut reader) = MessageReader::new(payload)? else {
            return Ok(ServerMessage { kind: Text("heartbeat".into()), ..ServerMessage::default() });
        };
        let mut results = Vec::new();
        while let Some(result) = reader.read_result()? {
            results.push(self.decode_result(result)?);
        }
        let kind = Text(if reader.header.is_update { "update" } else { "subscribed" }.into());
        Ok(ServerMessage { kind, version: Some(reader.header.version), results, ..ServerMessage::default() })
    }

    fn decode_result<'a>(&mut self, result: CompactResult<'a>) -> Result<ResultChange<'a>, ProtocolError> {
        let mut change = ResultChange { id: result.id.try_into().unwrap_or(u32::MAX), ..ResultChange::default() };
        let mut compact = CompactChange { operations: result.operations, ..CompactChange::default() };
        match result.header {
            ResultHeader::Short { checksum } => compact.checksum = Some(checksum),
            ResultHeader::Long { handle, is_resumed, reset, is_difference, description } => {
                change.handle = Some(Text(str::from_utf8(&handle.encode_text())?.to_owned().into()));
                change.resumed = is_resumed;
                change.reset = reset.map(convert_reset_reason);
                change.difference = is_difference;
                compact.description = description.map(|it| self.resolve_description(it)).transpose()?;
            }
        }
        Ok(ResultChange { compact: Some(compact), ..change })
    }

    fn resolve_description(&mut self, description: Description<'_>) -> Result<ResultDescription, ProtocolError> {
        #[derive(Deserialize)]
        struct Members<'a> {
            #[serde(borrow)]
            columns: &'a RawValue,
            ordered: bool,
        }
        if !description.json.is_empty() {
            let Members { columns, ordered } = serde_json::from_slice(description.json)?;
            self.0.push(ResultDescription { columns: intern_columns(columns)?, is_ordered: ordered });
        }
        self.0.get(description.index).cloned().ok_or(ProtocolError::MissingMember("columns"))
    }
}

fn convert_reset_reason(reason: view::ResetReason) -> ResetReason {
    match reason {
        view::ResetReason::Rewind => ResetReason::Rewind,
        view::ResetReason::FrontierViolation => ResetReason::FrontierViolation,
        view::ResetReason::Expired => ResetReason::Expired,
        view::ResetReason::QueryChanged => ResetReason::QueryChanged,
        view::ResetReason::UnknownHistory => ResetReason::UnknownHistory,
    }
}
