//! The encoding of messages on a link, and the check that a link delivers each of them once and in order.
//!
//! A frame is the payload length (`u32`), the sequence number (`u32`), both little-endian, and a postcard payload.
//! Encoding and decoding each copy a `Bytes` field once, so a decoded message never keeps a receive buffer alive.

use std::convert::Infallible;

use crate::Message;
use crate::versioning::{ProtocolRange, ProtocolVersion, run_with_version};

pub const FRAME_HEADER_BYTES: usize = 8;

/// The largest payload of a frame.
pub const PAYLOAD_BYTES_MAX: usize = 128 << 20;

/// After any of these errors the link must be closed.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum FrameError {
    #[error("frame payload of {payload_bytes} bytes exceeds the limit of {PAYLOAD_BYTES_MAX} bytes")]
    PayloadTooLarge { payload_bytes: usize },
    #[error("frame payload is malformed: {reason}")]
    MalformedPayload { reason: String },
    #[error("frame sequence gap: expected number {expected}, received {received}")]
    SequenceGap { expected: u32, received: u32 },
}

/// Numbers and encodes the messages of one direction of a link.
#[derive(Clone, Debug)]
pub struct FrameEncoder {
    version: ProtocolVersion,
    next_sequence_number: u32,
}

impl Default for FrameEncoder {
    fn default() -> Self {
        Self { version: ProtocolRange::get_supported().max, next_sequence_number: 0 }
    }
}

impl FrameEncoder {
    /// Switches to the negotiated `version`. `frames` holds all frames so far, which are encoded again if it differs.
    pub fn set_version(&mut self, version: ProtocolVersion, frames: &mut Vec<u8>) -> Result<(), FrameError> {
        if version == self.version {
            return Ok(());
        }
        let mut decoder = FrameDecoder::new(self.version);
        *self = Self { version, next_sequence_number: 0 };
        let old_frames = std::mem::take(frames);
        let mut input = old_frames.as_slice();
        while let Some(DecodedFrame::Message(message)) = decoder.decode_frame(&mut input)? {
            self.append_frame(&message, frames)?;
        }
        Ok(())
    }

    /// Appends one frame to `output`, which is unchanged after an error.
    pub fn append_frame(&mut self, message: &Message, output: &mut Vec<u8>) -> Result<(), FrameError> {
        let start = output.len();
        output.extend_from_slice(&[0; 4]);
        output.extend_from_slice(&self.next_sequence_number.to_le_bytes());
        run_with_version(self.version, || append_value(message, output));
        let payload_bytes = output.len() - start - FRAME_HEADER_BYTES;
        if payload_bytes > PAYLOAD_BYTES_MAX {
            output.truncate(start);
            return Err(FrameError::PayloadTooLarge { payload_bytes });
        }
        output[start..start + 4].copy_from_slice(&(payload_bytes as u32).to_le_bytes());
        self.next_sequence_number = self.next_sequence_number.wrapping_add(1);
        Ok(())
    }
}

#[derive(Debug, PartialEq)]
pub enum DecodedFrame {
    Message(Message),
    /// The frame's sequence number was already delivered. The caller counts it.
    Duplicate,
}

/// Checks and decodes the frames of one direction of a link.
#[derive(Clone, Debug)]
pub struct FrameDecoder {
    version: ProtocolVersion,
    expected_sequence_number: u32,
}

impl Default for FrameDecoder {
    fn default() -> Self {
        Self::new(ProtocolRange::get_supported().max)
    }
}

impl FrameDecoder {
    pub fn new(version: ProtocolVersion) -> Self {
        Self { version, expected_sequence_number: 0 }
    }

    /// Removes the first frame from `input`. Returns `None`, and leaves `input` unchanged, if that frame is incomplete.
    pub fn decode_frame(&mut self, input: &mut &[u8]) -> Result<Option<DecodedFrame>, FrameError> {
        let Some((&[l0, l1, l2, l3, s0, s1, s2, s3], remainder)) = input.split_first_chunk::<FRAME_HEADER_BYTES>()
        else {
            return Ok(None);
        };
        let payload_bytes = u32::from_le_bytes([l0, l1, l2, l3]) as usize;
        if payload_bytes > PAYLOAD_BYTES_MAX {
            return Err(FrameError::PayloadTooLarge { payload_bytes });
        }
        let Some((payload, remainder)) = remainder.split_at_checked(payload_bytes) else { return Ok(None) };
        *input = remainder;

        let (expected, received) = (self.expected_sequence_number, u32::from_le_bytes([s0, s1, s2, s3]));
        // Serial number arithmetic (RFC 1982), because a link may outlive 2^32 frames.
        match received.wrapping_sub(expected).cast_signed() {
            ..0 => Ok(Some(DecodedFrame::Duplicate)),
            0 => {
                let message = run_with_version(self.version, || postcard::from_bytes_exact(payload))
                    .map_err(|error| FrameError::MalformedPayload { reason: error.to_string() })?;
                self.expected_sequence_number = expected.wrapping_add(1);
                Ok(Some(DecodedFrame::Message(message)))
            }
            1.. => Err(FrameError::SequenceGap { expected, received }),
        }
    }
}

/// Appends the postcard encoding of `value`.
pub fn append_value(value: &impl serde::Serialize, output: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, AppendingFlavor(output)).expect("encoding into memory cannot fail");
}

/// Appends slices with one `memcpy` each, where `postcard::to_extend` goes through an iterator.
struct AppendingFlavor<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for AppendingFlavor<'_> {
    type Output = ();
    type PushError = Infallible;
    type FinalizeError = Infallible;

    #[inline]
    fn try_extend(&mut self, data: &[u8]) -> Result<(), Infallible> {
        self.0.extend_from_slice(data);
        Ok(())
    }

    #[inline]
    fn try_push(&mut self, data: u8) -> Result<(), Infallible> {
        self.0.push(data);
        Ok(())
    }

    fn finalize(self) -> Result<(), Infallible> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::reader::ReaderRequest;

    fn build_message(request_id: u64) -> Message {
        ReaderRequest::ConfirmHead { request_id }.into()
    }

    /// Encodes three frames from `first_number`, delivers those at `indexes`, and returns the last outcome.
    fn decode_frames(first_number: u32, indexes: &[usize]) -> Result<Option<DecodedFrame>, FrameError> {
        let mut encoder = FrameEncoder { next_sequence_number: first_number, ..FrameEncoder::default() };
        let mut decoder = FrameDecoder { expected_sequence_number: first_number, ..FrameDecoder::default() };
        let mut frames = vec![Vec::new(); 3];
        for (request_id, frame) in (0..).zip(&mut frames) {
            encoder.append_frame(&build_message(request_id), frame).unwrap();
        }
        indexes.iter().try_fold(None, |_, &index| decoder.decode_frame(&mut frames[index].as_slice()))
    }

    #[test]
    fn detect_duplicates_and_gaps_across_wraparound() {
        for first_number in [0, u32::MAX - 1, u32::MAX] {
            assert_eq!(decode_frames(first_number, &[0, 1, 0]), Ok(Some(DecodedFrame::Duplicate)));
            assert_eq!(decode_frames(first_number, &[0, 0, 1, 2]), Ok(Some(DecodedFrame::Message(build_message(2)))));
            let (expected, received) = (first_number.wrapping_add(1), first_number.wrapping_add(2));
            assert_eq!(decode_frames(first_number, &[0, 2]), Err(FrameError::SequenceGap { expected, received }));
        }
    }

    #[test]
    fn keep_the_queued_frames_when_the_version_changes() {
        let (mut encoder, mut frames) = (FrameEncoder::default(), Vec::new());
        let version = encoder.version - 1;
        encoder.append_frame(&build_message(0), &mut frames).unwrap();
        encoder.append_frame(&build_message(1), &mut frames).unwrap();
        encoder.set_version(version, &mut frames).unwrap();
        encoder.append_frame(&build_message(2), &mut frames).unwrap();
        let (mut decoder, mut input) = (FrameDecoder::new(version), frames.as_slice());
        for request_id in 0..3 {
            assert_eq!(decoder.decode_frame(&mut input), Ok(Some(DecodedFrame::Message(build_message(request_id)))));
        }
        assert!(input.is_empty());
    }

    #[test]
    fn keep_incomplete_frame() {
        let mut frame = Vec::new();
        FrameEncoder::default().append_frame(&build_message(u64::MAX), &mut frame).unwrap();
        for length in 0..frame.len() {
            let mut input = &frame[..length];
            assert_eq!(FrameDecoder::default().decode_frame(&mut input), Ok(None));
            assert_eq!(input.len(), length);
        }
    }

    #[test]
    fn reject_oversized_and_malformed_frames() {
        let decode_frame = |mut input: &[u8]| FrameDecoder::default().decode_frame(&mut input);
        assert!(matches!(decode_frame(&[255, 255, 255, 255, 0, 0, 0, 0]), Err(FrameError::PayloadTooLarge { .. })));
        assert!(matches!(decode_frame(&[1, 0, 0, 0, 0, 0, 0, 0, 127]), Err(FrameError::MalformedPayload { .. })));
    }
}
