//! Translates binary messages into their JSON equivalents, so that one checker serves both formats.

use std::collections::BTreeMap;

use bumpalo::Bump;
use livejoin_protocol::change::{Operation, OperationReader, Value, encode_row_key};
use livejoin_protocol::client::{ServerMessage, SubscriptionResult};
use livejoin_protocol::compact::{CompactResult, Description, MessageReader, ResultHeader};
use livejoin_protocol::view::Handle;

use super::subscription::Subscription;

/// Holds the descriptions of one connection.
#[derive(Default)]
pub(super) struct CompactTranslator(Vec<SubscriptionResult>);

impl CompactTranslator {
    pub fn translate_message(&mut self, payload: &[u8], subscriptions: &BTreeMap<u64, Subscription>) -> ServerMessage {
        let Some(mut reader) = MessageReader::new(payload).expect("a message is valid") else {
            return ServerMessage::Heartbeat { next_bytes: None };
        };
        let mut results = Vec::new();
        while let Some(result) = reader.read_result().expect("a result is valid") {
            results.push(self.translate_result(result, subscriptions.get(&result.id)));
        }
        let version = reader.header.version;
        match reader.header.is_update {
            true => ServerMessage::Update { version, results },
            false => ServerMessage::Subscribed { version, results },
        }
    }

    fn translate_result(
        &mut self,
        compact: CompactResult<'_>,
        subscription: Option<&Subscription>,
    ) -> SubscriptionResult {
        let mut result = SubscriptionResult::default();
        if let ResultHeader::Long { description: Some(Description { index, json }), .. } = compact.header {
            self.0.extend((!json.is_empty()).then(|| serde_json::from_slice(json).expect("a description is JSON")));
            result = self.0[index].clone();
        }
        result.id = compact.id;
        let Some(subscription) = subscription else { return result };
        let handle = match compact.header {
            ResultHeader::Short { checksum } => {
                let previous = subscription.token.as_ref().and_then(|token| Handle::decode_text(&token.handle));
                Handle { checksum, ..previous.expect("a short header follows a long one") }
            }
            ResultHeader::Long { handle, is_resumed, reset, is_difference, .. } => {
                (result.resumed, result.reset, result.difference) = (is_resumed, reset, is_difference);
                handle
            }
        };
        result.handle = Some(String::from_utf8_lossy(&handle.encode_text()).into());
        translate_operations(compact.operations, subscription, &mut result);
        result
    }
}

fn translate_operations(operations: &[u8], subscription: &Subscription, result: &mut SubscriptionResult) {
    let arena = Bump::new();
    let mut reader = OperationReader::new(operations, &arena);
    let get_key = |index: u32| subscription.rows[index as usize].0.clone();
    while let Some(operation) = reader.read_operation().expect("an operation is valid") {
        let is_repeated = match operation {
            Operation::Insert { key, new_index, values } => {
                let key = String::from_utf8_lossy(&encode_row_key(key)).into_owned();
                result.insert.insert(key.clone(), values.iter().map(parse_value).collect());
                result.index.insert(key, new_index).is_some()
            }
            Operation::Update { old_index, column_indexes, values } => {
                let names = column_indexes.iter().map(|&index| subscription.column_names[index].clone());
                result.update.insert(get_key(old_index), names.zip(values.iter().map(parse_value)).collect()).is_some()
            }
            Operation::Delete { old_index } => {
                result.delete.push(get_key(old_index));
                false
            }
            Operation::Move { old_index, new_index } => result.index.insert(get_key(old_index), new_index).is_some(),
        };
        assert!(!is_repeated, "duplicate: {operation:?}");
    }
}

fn parse_value(value: &Value<'_>) -> serde_json::Value {
    let mut json = Vec::new();
    value.append_json(&mut json);
    serde_json::from_slice(&json).expect("a value is JSON")
}
