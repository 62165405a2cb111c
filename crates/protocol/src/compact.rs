//! The binary form of `subscribed`, `update` and `heartbeat`, which `docs/reference/compact-protocol.md` defines. [`crate::change`] has the
//! operations within a result.
//!
//! The only state of a connection is the list of the result descriptions that it has been sent.

use livejoin_progress::Version;
use smallvec::SmallVec;

use crate::change::{ByteReader, DecodeError, append_number};
use crate::view::{Handle, ResetReason};

/// The flags of a message.
const UPDATE: u64 = 1;
const HAS_MEMBERS: u64 = 2;

/// The flags of a long header. The rest of that number is 0, or 1 plus an index of `RESET_REASONS`.
const RESUMED: u64 = 1;
const DIFFERENCE: u64 = 2;
const HAS_DESCRIPTION: u64 = 4;
const HEADER_FLAG_BITS: u32 = 3;

const RESET_REASONS: [ResetReason; 5] = [
    ResetReason::Rewind,
    ResetReason::FrontierViolation,
    ResetReason::Expired,
    ResetReason::QueryChanged,
    ResetReason::UnknownHistory,
];

/// Returns whether `payload` is a binary message, and not a JSON object.
pub fn is_binary_message(payload: &[u8]) -> bool {
    !payload.starts_with(b"{")
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MessageHeader<'a> {
    /// Otherwise the message is `subscribed`.
    pub is_update: bool,
    pub version: Version,
    /// A JSON object with the further members of the message.
    pub members: Option<&'a [u8]>,
}

impl MessageHeader<'_> {
    pub fn append_to(self, output: &mut Vec<u8>) {
        append_number(output, u64::from(self.is_update) * UPDATE + u64::from(self.members.is_some()) * HAS_MEMBERS);
        append_number(output, self.version.timeline.into());
        append_number(output, self.version.position);
        self.members.into_iter().for_each(|members| append_bytes(output, members));
    }
}

/// The members of a result, other than `id` and its rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ResultHeader<'a> {
    /// Replaces the checksum in the subscription's handle.
    Short { checksum: u64 },
    Long {
        handle: Handle,
        is_resumed: bool,
        reset: Option<ResetReason>,
        is_difference: bool,
        description: Option<Description<'a>>,
    },
}

/// The members `columns` and `ordered`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Description<'a> {
    /// In the connection's list of descriptions.
    pub index: usize,
    /// A JSON object, which is appended to that list. Empty if the list has `index` already.
    pub json: &'a [u8],
}

/// The hashes of the descriptions that one connection has been sent.
#[derive(Debug, Default)]
pub struct SentDescriptions(SmallVec<[u64; 6]>);

impl SentDescriptions {
    /// Returns the form in which the connection must now be sent `json`. `hash` is a 64-bit hash of `json`.
    pub fn register_description<'a>(&mut self, json: &'a [u8], hash: u64) -> Description<'a> {
        if let Some(index) = self.0.iter().position(|&sent_hash| sent_hash == hash) {
            return Description { index, json: &[] };
        }
        self.0.push(hash);
        Description { index: self.0.len() - 1, json }
    }
}

impl ResultHeader<'_> {
    /// Starts a result. The caller must then append `operation_bytes` of operations.
    pub fn append_to(self, output: &mut Vec<u8>, id: u64, operation_bytes: usize) {
        append_number(output, id);
        append_number(output, (operation_bytes as u64) << 1 | u64::from(matches!(self, Self::Long { .. })));
        match self {
            Self::Short { checksum } => output.extend_from_slice(&checksum.to_be_bytes()),
            Self::Long { handle, is_resumed, reset, is_difference, description } => {
                output.extend_from_slice(&handle.encode_bytes());
                let reset_index = RESET_REASONS.iter().position(|&reason| Some(reason) == reset);
                let flags = u64::from(is_resumed) * RESUMED
                    + u64::from(is_difference) * DIFFERENCE
                    + u64::from(description.is_some()) * HAS_DESCRIPTION;
                append_number(output, reset_index.map_or(0, |index| index as u64 + 1) << HEADER_FLAG_BITS | flags);
                if let Some(Description { index, json }) = description {
                    append_number(output, index as u64);
                    append_bytes(output, json);
                }
            }
        }
    }
}

fn append_bytes(output: &mut Vec<u8>, bytes: &[u8]) {
    append_number(output, bytes.len() as u64);
    output.extend_from_slice(bytes);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CompactResult<'a> {
    pub id: u64,
    pub header: ResultHeader<'a>,
    /// See [`crate::change::OperationReader`].
    pub operations: &'a [u8],
}

pub struct MessageReader<'a> {
    pub header: MessageHeader<'a>,
    bytes: ByteReader<'a>,
}

impl<'a> MessageReader<'a> {
    /// Returns `None` for a heartbeat.
    pub fn new(payload: &'a [u8]) -> Result<Option<Self>, DecodeError> {
        if payload.is_empty() {
            return Ok(None);
        }
        let mut bytes = ByteReader(payload);
        let flags: u64 = bytes.read_number()?;
        if flags > (UPDATE | HAS_MEMBERS) {
            return Err(DecodeError::UnknownKind(flags));
        }
        let version = Version::new(bytes.read_number()?, bytes.read_number()?);
        let members = (flags & HAS_MEMBERS != 0).then(|| read_sized_bytes(&mut bytes)).transpose()?;
        Ok(Some(Self { header: MessageHeader { is_update: flags & UPDATE != 0, version, members }, bytes }))
    }

    /// Returns `None` after the last result.
    pub fn read_result(&mut self) -> Result<Option<CompactResult<'a>>, DecodeError> {
        if self.bytes.0.is_empty() {
            return Ok(None);
        }
        let id = self.bytes.read_number()?;
        let (is_long, operation_bytes) = self.bytes.read_tag(1)?;
        let header = match is_long {
            0 => ResultHeader::Short { checksum: u64::from_be_bytes(*self.bytes.read_array()?) },
            _ => self.read_long_header()?,
        };
        Ok(Some(CompactResult { id, header, operations: self.bytes.read_bytes(operation_bytes)? }))
    }

    fn read_long_header(&mut self) -> Result<ResultHeader<'a>, DecodeError> {
        let bytes = &mut self.bytes;
        let handle = Handle::decode_bytes(*bytes.read_array()?);
        let (flags, reset_number) = bytes.read_tag(HEADER_FLAG_BITS)?;
        let find_reason = |index| RESET_REASONS.get(index as usize).ok_or(DecodeError::UnknownKind(reset_number));
        let reset = reset_number.checked_sub(1).map(find_reason).transpose()?.copied();
        let read_description = || Ok(Description { index: bytes.read_number()?, json: read_sized_bytes(bytes)? });
        let description = (flags & HAS_DESCRIPTION != 0).then(read_description).transpose()?;
        let (is_resumed, is_difference) = (flags & RESUMED != 0, flags & DIFFERENCE != 0);
        Ok(ResultHeader::Long { handle, is_resumed, reset, is_difference, description })
    }
}

fn read_sized_bytes<'a>(bytes: &mut ByteReader<'a>) -> Result<&'a [u8], DecodeError> {
    let length = bytes.read_number()?;
    bytes.read_bytes(length)
}
