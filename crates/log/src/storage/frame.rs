//! The checksummed envelope with which every file starts, and of which the journal consists.
//!
//! A header is `magic, format version: u32, payload length: u64, payload checksum: u64, header checksum: u64`, in
//! little-endian order with XXH3 checksums. The payload is encoded by postcard. Every format version must keep this
//! header, because its checksum is what distinguishes another version from corruption.
//!
//! The header's checksum has a seed. Each journal file has its own, which invalidates the frames that remain from the
//! file's previous use. All other files use `FILE_SEED`.

use livejoin_protocol::frame::append_value;
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::format_2;
use crate::LogError;

/// Covers every type that is stored, and the encoding of changes. Only the checkpoints of versions 2 and 3 need a conversion:
/// the other types have gained enum variants at their ends.
pub const FORMAT_VERSION: u32 = 4;
/// Marks a data file with a `Manifest`, so that an older program refuses it instead of taking it for corrupt.
pub const MANIFEST_FORMAT_VERSION: u32 = 5;
pub const FILE_SEED: u64 = 0;
pub const HEADER_BYTES: usize = 32;
const MAGIC: [u8; 4] = *b"LJLG";

pub fn encode_value(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    append_value(value, &mut bytes);
    bytes
}

pub fn encode_frame(value: &impl Serialize) -> Vec<u8> {
    encode_versioned_frame(value, FORMAT_VERSION)
}

pub fn encode_versioned_frame(value: &impl Serialize, format_version: u32) -> Vec<u8> {
    let mut frame = Vec::new();
    fill_frame(value, format_version, FILE_SEED, &mut frame);
    frame
}

/// Replaces the contents of `frame`.
pub fn encode_frame_into(value: &impl Serialize, seed: u64, frame: &mut Vec<u8>) {
    fill_frame(value, FORMAT_VERSION, seed, frame);
}

fn fill_frame(value: &impl Serialize, format_version: u32, seed: u64, frame: &mut Vec<u8>) {
    frame.clear();
    frame.resize(HEADER_BYTES, 0);
    append_value(value, frame);
    let (header, payload) = frame.split_at_mut(HEADER_BYTES);
    header[..4].copy_from_slice(&MAGIC);
    header[4..8].copy_from_slice(&format_version.to_le_bytes());
    header[8..16].copy_from_slice(&(payload.len() as u64).to_le_bytes());
    header[16..24].copy_from_slice(&xxh3_64(payload).to_le_bytes());
    let header_checksum = xxh3_64_with_seed(&header[..24], seed);
    header[24..].copy_from_slice(&header_checksum.to_le_bytes());
}

pub struct FrameHeader {
    pub format_version: u32,
    /// Includes the header.
    pub frame_bytes: usize,
    payload_checksum: u64,
}

/// Returns the intact header at the start of `bytes`.
pub fn parse_header(bytes: &[u8], seed: u64) -> Option<FrameHeader> {
    let header = bytes.first_chunk::<HEADER_BYTES>().filter(|header| header.starts_with(&MAGIC))?;
    let [first_word, payload_bytes, payload_checksum, header_checksum] =
        std::array::from_fn(|index| u64::from_le_bytes(header.as_chunks().0[index]));
    (xxh3_64_with_seed(&header[..24], seed) == header_checksum).then_some(FrameHeader {
        format_version: (first_word >> 32) as u32,
        frame_bytes: HEADER_BYTES.saturating_add(payload_bytes as usize),
        payload_checksum,
    })
}

/// Decodes the frame at `offset` of a file's `bytes`, and returns the offset of its end.
pub fn decode_frame<T: DeserializeOwned>(
    file_name: &str,
    bytes: &[u8],
    offset: usize,
    seed: u64,
) -> Result<(T, usize), LogError> {
    let build_error = || LogError::Corrupt { file_name: file_name.to_owned(), offset: offset as u64 };
    let header = parse_header(&bytes[offset..], seed).ok_or_else(build_error)?;
    if !(format_2::FORMAT_VERSION..=MANIFEST_FORMAT_VERSION).contains(&header.format_version) {
        let (file_name, expected) = (file_name.to_owned(), MANIFEST_FORMAT_VERSION);
        return Err(LogError::UnsupportedFormat { file_name, actual: header.format_version, expected });
    }
    let payload = bytes[offset..].get(HEADER_BYTES..header.frame_bytes);
    let payload = payload.filter(|payload| xxh3_64(payload) == header.payload_checksum).ok_or_else(build_error)?;
    Ok((postcard::from_bytes(payload).map_err(|_| build_error())?, offset + header.frame_bytes))
}

/// Returns whether another frame follows the invalid frame at the start of `bytes`. A frame is written only after its
/// predecessor is durable, so the invalid one is then corrupt rather than torn.
pub fn has_later_frame(bytes: &[u8], seed: u64) -> bool {
    let start = parse_header(bytes, seed).map_or(1, |header| header.frame_bytes);
    let remainder = bytes.get(start..).unwrap_or_default();
    memchr::memmem::find_iter(remainder, &MAGIC).any(|offset| parse_header(&remainder[offset..], seed).is_some())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn detect_every_flipped_bit_and_truncation() {
        let frame = encode_frame(&"payload");
        assert_eq!(decode_frame::<String>("file", &frame, 0, FILE_SEED).unwrap(), ("payload".to_owned(), frame.len()));
        for offset in 0..frame.len() {
            let mut corrupt = frame.clone();
            corrupt[offset] ^= 1;
            assert!(decode_frame::<String>("file", &corrupt, 0, FILE_SEED).unwrap_err().is_data_loss());
            assert!(has_later_frame(&[corrupt, frame.clone()].concat(), FILE_SEED));
            assert!(decode_frame::<String>("file", &frame[..offset], 0, FILE_SEED).unwrap_err().is_data_loss());
            assert!(!has_later_frame(&frame[..offset], FILE_SEED));
        }
    }

    #[test]
    fn ignore_the_frames_of_another_seed() {
        let frames = encode_frame(&"payload").repeat(2);
        assert!(decode_frame::<String>("file", &frames, 0, 1).unwrap_err().is_data_loss());
        assert!(!has_later_frame(&frames, 1));
    }

    #[test]
    fn refuse_another_format_version() {
        let mut frame = encode_frame(&"payload");
        frame[4] = 9;
        let header_checksum = xxh3_64(&frame[..24]);
        frame[24..32].copy_from_slice(&header_checksum.to_le_bytes());
        let message = decode_frame::<String>("checkpoint", &frame, 0, FILE_SEED).unwrap_err().to_string();
        assert_eq!(message, "checkpoint has format version 9, but this program reads versions up to 5");
    }
}
