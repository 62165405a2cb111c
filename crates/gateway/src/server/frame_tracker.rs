//! Follows the frame headers of a WebSocket's input, to estimate the buffers of the WebSocket library.
//!
//! The library allocates a frame's announced length when it reads the header, never shrinks that buffer, and reports neither.

use std::io::Cursor;

use smallvec::SmallVec;
use tungstenite::protocol::frame::FrameHeader;
use tungstenite::protocol::frame::coding::OpCode;

/// RFC 6455, section 5.2.
const HEADER_BYTES_MAX: usize = 14;

#[derive(Default)]
pub(super) struct FrameTracker {
    incomplete_header: SmallVec<[u8; HEADER_BYTES_MAX]>,
    remaining_payload_bytes: usize,
    /// The announced size of the fragments of a message, until the header of its last one.
    fragment_bytes: Option<usize>,
    /// The announced size of the largest message.
    pub peak_message_bytes: usize,
}

impl FrameTracker {
    pub fn record_input(&mut self, mut input: &[u8]) {
        loop {
            let skipped_bytes = self.remaining_payload_bytes.min(input.len());
            self.remaining_payload_bytes -= skipped_bytes;
            let Some((&byte, remainder)) = input[skipped_bytes..].split_first() else { return };
            input = remainder;
            self.incomplete_header.push(byte);
            match FrameHeader::parse(&mut Cursor::new(&self.incomplete_header)) {
                Ok(None) => continue,
                Ok(Some((header, length))) => self.start_frame(&header, length.try_into().unwrap_or(usize::MAX)),
                // The library ends the connection at this header.
                Err(_) => self.remaining_payload_bytes = usize::MAX,
            }
            self.incomplete_header.clear();
        }
    }

    fn start_frame(&mut self, header: &FrameHeader, payload_bytes: usize) {
        self.remaining_payload_bytes = payload_bytes;
        let message_bytes = self.fragment_bytes.unwrap_or(0).saturating_add(payload_bytes);
        self.peak_message_bytes = self.peak_message_bytes.max(message_bytes);
        if let OpCode::Data(_) = header.opcode {
            self.fragment_bytes = (!header.is_final).then_some(message_bytes);
        }
    }

    pub fn is_between_messages(&self) -> bool {
        self.incomplete_header.is_empty() && self.remaining_payload_bytes == 0 && self.fragment_bytes.is_none()
    }
}

#[cfg(test)]
mod tests {
    use tungstenite::protocol::frame::coding::{Control, Data};

    use super::*;

    #[test]
    fn find_the_end_and_the_size_of_a_fragmented_message_in_reads_of_any_size() {
        let mut input = Vec::new();
        for (opcode, is_final, length) in [
            (OpCode::Data(Data::Text), false, 70_000),
            (OpCode::Control(Control::Ping), true, 0),
            (OpCode::Data(Data::Continue), true, 300),
        ] {
            let header = FrameHeader { opcode, is_final, mask: Some([1; 4]), ..FrameHeader::default() };
            header.format(length as u64, &mut input).unwrap();
            input.resize(input.len() + length, 0xff);
        }
        for read_bytes in [1, 5, 512, input.len()] {
            let mut tracker = FrameTracker::default();
            let boundary_count = input.chunks(read_bytes).filter(|chunk| {
                tracker.record_input(chunk);
                tracker.is_between_messages()
            });
            assert_eq!(boundary_count.count(), 1);
            assert!(tracker.is_between_messages());
            assert_eq!(tracker.peak_message_bytes, 70_300);
        }
    }
}
