//! Mutates the messages that the nodes of a simulated cluster exchange.

use std::time::Duration;

use livejoin_protocol::frame::{DecodedFrame, FRAME_HEADER_BYTES, FrameDecoder, FrameEncoder};
use rand::prelude::*;

use crate::mutation::{BINARY_TOKENS, choose_item, mutate_bytes};

const INPUT_COUNT: usize = 100_000;

pub fn fuzz_frames(random: &mut StdRng) -> usize {
    let corpus = collect_frames(random);
    for _ in 0..INPUT_COUNT {
        let original = choose_item(random, &corpus);
        let mut frame = mutate_bytes(random, original, &corpus, BINARY_TOKENS);
        if let Some(payload_bytes) = frame.len().checked_sub(FRAME_HEADER_BYTES).filter(|_| random.random_bool(0.9)) {
            frame[..FRAME_HEADER_BYTES].copy_from_slice(&(payload_bytes as u64).to_le_bytes());
        }
        if let Ok(Some(DecodedFrame::Message(message))) = FrameDecoder::default().decode_frame(&mut &frame[..]) {
            frame.clear();
            FrameEncoder::default().append_frame(&message, &mut frame).expect("the message is small");
            assert_eq!(FrameDecoder::default().decode_frame(&mut &frame[..]), Ok(Some(DecodedFrame::Message(message))));
        }
    }
    INPUT_COUNT
}

/// Returns the distinct frames that a loaded cluster sends after a restart of some nodes.
fn collect_frames(random: &mut StdRng) -> Vec<Vec<u8>> {
    let mut simulation = crate::start_simulation(random);
    simulation.run_for(Duration::from_millis(random.random_range(500..1000)));
    let cluster = &mut simulation.cluster;
    for node in 0..cluster.hosts.len() {
        if random.random_bool(0.3) {
            cluster.crash_process(node, false);
            cluster.start_process(node).expect("an intact disk opens");
        }
    }
    // Long enough for a heartbeat, so that the corpus is not empty.
    let end = cluster.network.now + Duration::from_millis(random.random_range(500..2000));
    while let Some((time, node)) = cluster.find_next_run().filter(|(time, _)| *time < end) {
        cluster.network.now = time.max(cluster.network.now);
        cluster.run_host(node);
    }
    let mut frames = Vec::new();
    for sent in cluster.network.sent_messages.iter().flatten() {
        let mut frame = Vec::new();
        FrameEncoder::default().append_frame(&sent.message, &mut frame).expect("the message was sent");
        frames.push(frame);
    }
    frames.sort();
    frames.dedup();
    frames
}
