//! The encoding of row changes in parts and snapshots.
//!
//! A change is `varint(position) varint(key length) key varint(row length + 1) row`, where a row length field of 0
//! marks a delete. The log stores these bytes, so the encoding is part of its format version.

use integer_encoding::VarInt;

/// The net effect of one commit on one primary key of one stream.
///
/// A commit has at most one change per stream and key. A row that changes its key or partition is a delete and a put.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Change<'a> {
    /// The commit's position, on the timeline of the record that names the part.
    pub position: u64,
    /// The primary key columns, encoded so that byte equality is SQL equality.
    pub key: &'a [u8],
    /// The whole new row, or `None` for a delete.
    pub row: Option<&'a [u8]>,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("encoded changes are truncated {remaining_bytes} bytes before their end")]
pub struct MalformedChanges {
    pub remaining_bytes: usize,
}

pub fn append_change(output: &mut Vec<u8>, change: Change<'_>) {
    append_varint(output, change.position);
    append_varint(output, change.key.len() as u64);
    output.extend_from_slice(change.key);
    append_varint(output, change.row.map_or(0, |row| row.len() as u64 + 1));
    output.extend_from_slice(change.row.unwrap_or_default());
}

/// Encoding into a buffer would cost a call of `memcpy` for a few bytes.
#[inline]
fn append_varint(output: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
}

/// Iterates over encoded changes. Iteration panics on malformed bytes: verify their checksum or call
/// [`ChangeReader::validate`] first.
#[derive(Clone, Debug)]
pub struct ChangeReader<'a>(&'a [u8]);

impl<'a> ChangeReader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self(bytes)
    }

    /// Returns the number of bytes that are not read yet.
    pub fn get_remaining_bytes(&self) -> usize {
        self.0.len()
    }

    pub fn validate(mut self) -> Result<(), MalformedChanges> {
        while !self.0.is_empty() {
            self.read_change().ok_or(MalformedChanges { remaining_bytes: self.0.len() })?;
        }
        Ok(())
    }

    #[inline(always)]
    fn read_varint(&mut self) -> Option<u64> {
        let (value, length) = match *self.0.first()? {
            byte @ 0..0x80 => (byte.into(), 1),
            _ => u64::decode_var(self.0)?,
        };
        self.0 = &self.0[length..];
        Some(value)
    }

    #[inline(always)]
    fn read_change(&mut self) -> Option<Change<'a>> {
        let position = self.read_varint()?;
        let key_length = self.read_varint()? as usize;
        let key = self.0.split_off(..key_length)?;
        let row = match self.read_varint()? as usize {
            0 => None,
            length => Some(self.0.split_off(..length - 1)?),
        };
        Some(Change { position, key, row })
    }
}

impl<'a> Iterator for ChangeReader<'a> {
    type Item = Change<'a>;

    #[inline(always)]
    fn next(&mut self) -> Option<Change<'a>> {
        (!self.0.is_empty()).then(|| self.read_change().expect("verified changes are well formed"))
    }
}

/// Orders the changes of several streams of one table, so that applying them by key gives the table's final state.
///
/// Within a commit, deletes go first: a row that moves between partitions is a delete and a put of the same key.
pub fn merge_changes<'a>(parts: impl IntoIterator<Item = &'a [u8]>) -> Vec<Change<'a>> {
    let mut changes: Vec<Change<'a>> = parts.into_iter().flat_map(ChangeReader::new).collect();
    changes.sort_by_key(|change| (change.position, change.row.is_some()));
    changes
}

#[cfg(test)]
mod tests {
    use super::*;

    fn encode_changes(changes: &[Change<'_>]) -> Vec<u8> {
        let mut bytes = Vec::new();
        changes.iter().for_each(|change| append_change(&mut bytes, *change));
        bytes
    }

    #[test]
    fn order_a_partition_move_with_the_delete_first() {
        let put = Change { position: 300, key: b"k", row: Some(b"") };
        let delete = Change { position: 300, key: b"k", row: None };
        let parts = [encode_changes(&[put]), encode_changes(&[delete])];
        assert_eq!(merge_changes(parts.iter().map(Vec::as_slice)), [delete, put]);
    }

    #[test]
    fn reject_every_truncation() {
        let bytes = encode_changes(&[Change { position: 300, key: b"key", row: Some(b"row") }]);
        assert!((1..bytes.len()).all(|length| ChangeReader::new(&bytes[..length]).validate().is_err()));
    }
}
