//! Idempotency keys, stored as rows of the system table, so that they commit and rewind with their transactions.
//!
//! A row maps the 128-bit hash of a key to a version and a hash of the operations. `KeyBuckets` expires the rows.
//!
//! The row of a rejected transaction has NULL for the version, and its error. A pipeline that is sent again would otherwise
//! apply that transaction after the later ones, which are only replayed.

use livejoin_data::{Datum, Row, append_datum, encode_row};
use livejoin_progress::Version;
use livejoin_writer::{RowStore, SYSTEM_TABLE};
use xxhash_rust::xxh3::xxh3_128;

use crate::ApiError;
use crate::error::check_limit;

const KEY_BYTES_MAX: usize = 256;

const STORED_MESSAGE_BYTES_MAX: usize = 512;

#[derive(Clone, Copy, Debug)]
pub(crate) struct IdempotencyKey(pub [u8; 16]);

impl IdempotencyKey {
    pub fn new(text: &[u8]) -> Result<Self, ApiError> {
        if text.is_empty() {
            return Err(ApiError::MalformedRequest("the idempotency key is empty".to_owned()));
        }
        check_limit("the length of the idempotency key in bytes", text.len(), KEY_BYTES_MAX)?;
        Ok(Self(xxh3_128(text).to_le_bytes()))
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct IdempotentRequest {
    pub key: IdempotencyKey,
    /// `None` for a request without operations, which only asks for the version of an earlier commit.
    pub operations_hash: Option<u64>,
}

impl IdempotentRequest {
    /// Until its operations are parsed, the request matches no commit.
    pub fn new(key: IdempotencyKey) -> Self {
        Self { key, operations_hash: Some(u64::MAX) }
    }

    /// Returns the outcome of the transaction that used the key, or an error if that committed other operations.
    pub fn find_outcome(self, store: &RowStore) -> Option<Result<Version, ApiError>> {
        let stored = store.get_row(SYSTEM_TABLE, &self.key.0)?;
        let row = Row::new(&stored.row);
        // The rows of the first release have no hash.
        let hashes = row.get(2).as_integer().zip(self.operations_hash);
        let is_reused = hashes.is_some_and(|(stored_hash, hash)| stored_hash as u64 != hash);
        if let (Datum::Integer(status), Datum::Text(code), Datum::Text(message)) = (row.get(3), row.get(4), row.get(5))
        {
            let [code, message] = [code, message].map(|text| String::from_utf8_lossy(text).into_owned());
            return (!is_reused).then_some(Err(ApiError::Replayed { status: status as u16, code, message }));
        }
        let version = Version::new(row.get(0).as_integer()? as u32, row.get(1).as_integer()? as u64);
        Some(if is_reused { Err(ApiError::IdempotencyKeyReused { version }) } else { Ok(version) })
    }

    pub fn encode_rejection(self, error: &ApiError) -> Vec<u8> {
        let (hash, message) = (self.operations_hash.unwrap_or(0), error.to_string());
        let message = &message[..message.floor_char_boundary(STORED_MESSAGE_BYTES_MAX)];
        encode_row([
            Datum::Null,
            Datum::Null,
            Datum::Integer(hash as i64),
            Datum::Integer(error.get_status().into()),
            Datum::Text(error.get_code().as_bytes()),
            Datum::Text(message.as_bytes()),
        ])
    }

    pub fn append_row(self, row: &mut Vec<u8>, version: Version) {
        append_datum(row, Datum::Integer(version.timeline.into()));
        append_datum(row, Datum::Integer(version.position as i64));
        append_datum(row, Datum::Integer(self.operations_hash.unwrap_or(0) as i64));
    }
}
