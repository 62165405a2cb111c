//! Mutates the messages that the nodes of a simulated cluster exchange. Every kind of message gets an equal share.

use std::collections::BTreeMap;
use std::time::Duration;

use livejoin_protocol::Message;
use livejoin_protocol::frame::{DecodedFrame, FRAME_HEADER_BYTES, FrameDecoder, FrameEncoder};
use livejoin_protocol::part_batch::PartBatch;
use livejoin_protocol::record::Part;
use livejoin_protocol::writer::WriterRequest;
use livejoin_simulation::{Fault, Injector, heal_faults};
use rand::prelude::*;

use crate::mutation::{BINARY_TOKENS, choose_item, mutate_bytes};

const INPUT_COUNT: usize = 500_000;
const COMPRESSED_PART_COUNT: usize = 400;
const FAULT_COUNT: usize = 8;

const FAULTS: &[Fault] = &[
    Fault::Restart,
    Fault::Pause,
    Fault::Partition,
    Fault::PartitionWriter,
    Fault::LoseDisk,
    Fault::RestoreBackup,
    Fault::WithholdStreams,
    Fault::DisconnectTab,
    Fault::Rewind,
    Fault::Failover,
    Fault::Deploy,
];

/// The first two bytes of a payload: the variant index of `Message`, and that of the enum inside it.
type MessageKind = [u8; 2];

pub fn fuzz_frames(random: &mut StdRng) -> usize {
    let messages = record_messages(random);
    let compressed_frame = encode_compressed_frame(&messages);
    let mut frames_by_kind: BTreeMap<MessageKind, Vec<Vec<u8>>> = BTreeMap::new();
    for message in messages.into_iter().chain(list_minimal_messages()) {
        let frame = encode_frame(&message);
        frames_by_kind.entry([frame[FRAME_HEADER_BYTES], frame[FRAME_HEADER_BYTES + 1]]).or_default().push(frame);
    }
    let corpora: Vec<_> = frames_by_kind.into_values().chain([vec![compressed_frame]]).collect();
    for _ in 0..INPUT_COUNT {
        let (corpus, other_corpus) = (choose_item(random, &corpora), choose_item(random, &corpora));
        let original = choose_item(random, corpus);
        let mut frame = mutate_bytes(random, original, other_corpus, BINARY_TOKENS);
        if random.random_bool(0.9) {
            repair_header(&mut frame);
        }
        if let Some(message) = decode_frame(&frame) {
            assert_eq!(decode_frame(&encode_frame(&message)), Some(message));
        }
    }
    INPUT_COUNT
}

fn encode_frame(message: &Message) -> Vec<u8> {
    let mut frame = Vec::new();
    FrameEncoder::default().append_frame(message, &mut frame).expect("the message is below the size limit");
    frame
}

/// Returns a frame with a compressed batch of many of the parts in `messages`, since no simulated batch is large enough.
fn encode_compressed_frame(messages: &[Message]) -> Vec<u8> {
    let batches = messages.iter().flat_map(|message| match message {
        Message::WriterRequest(WriterRequest::StoreParts { batches, .. }) => batches.as_slice(),
        Message::WriterRequest(WriterRequest::AppendWithParts { parts, .. }) => std::slice::from_ref(parts),
        _ => &[],
    });
    let parts = batches.cycle().flat_map(PartBatch::iterate_parts).take(COMPRESSED_PART_COUNT);
    let parts: Vec<Part> = parts.map(|part| Part { record_index: 1, ..part }).collect();
    let mut batch = PartBatch::from_parts(1, &parts);
    let byte_count = batch.get_byte_count();
    batch.enable_compression();
    let frame = encode_frame(&WriterRequest::StoreParts { epoch: 1, batch_id: 1, batches: vec![batch] }.into());
    assert!(frame.len() < byte_count, "the frame is not compressed");
    frame
}

fn decode_frame(mut frame: &[u8]) -> Option<Message> {
    match FrameDecoder::default().decode_frame(&mut frame) {
        Ok(Some(DecodedFrame::Message(message))) => Some(message),
        _ => None,
    }
}

/// Writes the payload's length and the sequence number 0.
fn repair_header(frame: &mut [u8]) {
    if let Some((header, payload)) = frame.split_first_chunk_mut::<FRAME_HEADER_BYTES>() {
        *header = (payload.len() as u64).to_le_bytes();
    }
}

/// Returns a message of every kind, with all fields zero. It covers the kinds that a seed's faults do not cause.
fn list_minimal_messages() -> impl Iterator<Item = Message> {
    let kinds = (0..16).flat_map(|outer_index| (0..32).map(move |inner_index| [outer_index, inner_index]));
    kinds.filter_map(|kind: MessageKind| {
        (0..64).find_map(|zero_count| {
            let mut frame = [&[0; FRAME_HEADER_BYTES][..], &kind, &vec![0; zero_count]].concat();
            repair_header(&mut frame);
            decode_frame(&frame)
        })
    })
}

/// Returns the messages that a loaded cluster sends during and after some faults.
pub fn record_messages(random: &mut StdRng) -> Vec<Message> {
    let (mut simulation, mut injector) = (crate::start_simulation(random), Injector::default());
    simulation.recorded_messages = Some(Vec::new());
    simulation.run_for(Duration::from_secs(1));
    injector.take_backup(&mut simulation);
    for _ in 0..FAULT_COUNT {
        injector.inject_fault(&mut simulation, *choose_item(random, FAULTS));
        simulation.run_for(Duration::from_millis(random.random_range(0..2000)));
        heal_faults(&mut simulation);
        simulation.run_for(Duration::from_millis(random.random_range(0..1000)));
    }
    simulation.recorded_messages.unwrap_or_default()
}
