//! The file that says how far the journal was durable. Without it, a lost end of the journal looks like a torn write.
//!
//! It is written after the frame's fsync and before anything in the frame is acknowledged. A single server does so for
//! every frame. A server with peers does so only for the first frame of a file, since they hold what it may have lost.
//!
//! The file has two slots in different sectors, which are overwritten in turn, so a torn write leaves the previous value.

use serde::{Deserialize, Serialize};

use super::frame::{HEADER_BYTES, decode_frame, encode_frame_into, encode_value};
use crate::{FileSystem, LogError};

const WATERMARK_FILE_NAME: &str = "watermark";
const SLOT_BYTES: usize = 4096;

/// The end of a frame of the journal.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct JournalPosition {
    pub file_number: u64,
    pub offset: usize,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Watermark {
    pub position: JournalPosition,
    slot_index: usize,
}

fn encode_slot(position: JournalPosition, salt: u64) -> Vec<u8> {
    let mut frame = Vec::new();
    encode_frame_into(&position, salt, &mut frame);
    frame
}

fn read_slots(file_system: &dyn FileSystem) -> Result<Vec<u8>, LogError> {
    let bytes = file_system.read_file(WATERMARK_FILE_NAME, 0, 2 * SLOT_BYTES as u64);
    bytes.map_err(LogError::wrap_io("read", WATERMARK_FILE_NAME))
}

impl Watermark {
    /// Replaces the file. The frames are seeded with `salt`, so they are invalid in another directory.
    pub fn create_file(file_system: &dyn FileSystem, position: JournalPosition, salt: u64) -> Result<Self, LogError> {
        let frame = encode_slot(position, salt);
        let result = file_system.write_file(WATERMARK_FILE_NAME, &[&frame, &[0; SLOT_BYTES][frame.len()..], &frame]);
        result.map_err(LogError::wrap_io("write", WATERMARK_FILE_NAME))?;
        Ok(Self { position, slot_index: 0 })
    }

    pub fn read_file(file_system: &dyn FileSystem, salt: u64) -> Result<Self, LogError> {
        let bytes = read_slots(file_system)?;
        let decode_slot = |(slot_index, slot)| {
            Some(Self { position: decode_frame(WATERMARK_FILE_NAME, slot, 0, salt).ok()?.0, slot_index })
        };
        let newest = bytes.chunks(SLOT_BYTES).enumerate().filter_map(decode_slot).max();
        newest.ok_or_else(|| LogError::Corrupt { file_name: WATERMARK_FILE_NAME.to_owned(), offset: 0 })
    }

    /// Returns whether the file shows that a journal was written. It needs no salt, and so verifies no checksum.
    pub fn has_advanced(file_system: &dyn FileSystem) -> Result<bool, LogError> {
        let initial_payload = encode_value(&JournalPosition::default());
        let is_initial = |slot: &[u8]| slot.get(HEADER_BYTES..).is_some_and(|rest| rest.starts_with(&initial_payload));
        match read_slots(file_system) {
            Err(LogError::MissingFile { .. }) => Ok(false),
            result => Ok(!result?.chunks(SLOT_BYTES).all(is_initial)),
        }
    }

    /// Writes `position` to the other slot.
    pub fn write_successor(
        self,
        file_system: &dyn FileSystem,
        position: JournalPosition,
        salt: u64,
    ) -> Result<Self, LogError> {
        let slot_index = 1 - self.slot_index;
        let result = file_system.write_range(
            WATERMARK_FILE_NAME,
            (slot_index * SLOT_BYTES) as u64,
            &encode_slot(position, salt),
        );
        result.map_err(LogError::wrap_io("write", WATERMARK_FILE_NAME))?;
        Ok(Self { position, slot_index })
    }
}
