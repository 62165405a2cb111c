//! Mutates the changes that the engines of a simulated cluster send, and the compact messages that hold them.

use bumpalo::Bump;
use livejoin_progress::Version;
use livejoin_protocol::Message;
use livejoin_protocol::change::{
    ChangeWriter, ColumnNames, DecodeError, JsonWriter, OperationReader, ResultChange, Value, append_json_rows,
    merge_changes,
};
use livejoin_protocol::compact::{Description, MessageHeader, MessageReader, ResultHeader};
use livejoin_protocol::view::{ViewEvent, ViewResponse};
use rand::prelude::*;

use crate::mutation::{BINARY_TOKENS, choose_item, mutate_bytes};

const INPUT_COUNT: usize = 200_000;

pub fn fuzz_results(random: &mut StdRng) -> usize {
    let changes = record_changes(random);
    let bodies: Vec<_> = changes.iter().map(|change| change.body.share_buffer().to_vec()).collect();
    let messages: Vec<_> = changes.iter().map(|change| encode_message(random, change)).collect();
    let column_names = ColumnNames::new(["a", "b", "c", "d"].into_iter());
    for _ in 0..INPUT_COUNT {
        let [other, mut change] = [(); 2].map(|()| choose_item(random, &changes).clone());
        change.body.wrap_buffer(|bytes| mutate_bytes(random, &bytes, &bodies, BINARY_TOKENS).into());
        _ = JsonWriter::default().append_members(&mut Vec::new(), &change.body, &column_names, true);
        _ = append_json_rows(&mut Vec::new(), [&other, &change].into_iter());
        if let Ok(merged) = merge_changes([&other, &change, &other].into_iter()) {
            merged.visit_operations(&Bump::new(), |_, _| Ok(())).expect("a merged change is well-formed");
        }
        let message = choose_item(random, &messages);
        _ = decode_message(&mutate_bytes(random, message, &messages, BINARY_TOKENS));
    }
    INPUT_COUNT
}

/// The simulated tables have only integers, so every fourth change is replaced by one with compressed text.
fn record_changes(random: &mut StdRng) -> Vec<ResultChange> {
    let events = crate::frames::record_messages(random).into_iter().flat_map(|message| match message {
        Message::ViewResponse(ViewResponse::Batch(batch)) => batch.events,
        _ => Vec::new(),
    });
    let mut changes = Vec::from_iter(events.filter_map(|event| match event {
        ViewEvent::Delta { change, .. } | ViewEvent::Fetched { change, .. } => Some(change),
        _ => None,
    }));
    for change in changes.iter_mut().step_by(4) {
        let mut writer = ChangeWriter::default();
        for index in 0..random.random_range(1..20) {
            let title = format!("The title of issue {}", random.random_range(0..30));
            let values = [Value::String(title.as_bytes()), Value::Null, Value::Json(b"[1.5]")];
            writer.append_insert(&random.random(), index, values.len(), values.into_iter());
        }
        change.body = writer.finish_body();
    }
    changes
}

fn encode_message(random: &mut StdRng, ResultChange { handle, body, .. }: &ResultChange) -> Vec<u8> {
    let mut message = Vec::new();
    let members = random.random_bool(0.1).then_some(&b"{}"[..]);
    MessageHeader { is_update: random.random(), version: Version::new(1, 850), members }.append_to(&mut message);
    let description = Some(Description { index: 0, json: b"{}" });
    let headers = [
        ResultHeader::Short { checksum: handle.checksum },
        ResultHeader::Long { handle: *handle, is_resumed: true, reset: None, is_difference: false, description },
    ];
    choose_item(random, &headers).append_to(&mut message, 1, body.get_operations().len());
    message.extend_from_slice(body.get_operations());
    message
}

fn decode_message(message: &[u8]) -> Result<(), DecodeError> {
    let (arena, Some(mut reader)) = (Bump::new(), MessageReader::new(message)?) else { return Ok(()) };
    while let Some(result) = reader.read_result()? {
        let mut operations = OperationReader::new(result.operations, &arena);
        while operations.read_operation()?.is_some() {}
    }
    Ok(())
}
