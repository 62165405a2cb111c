//! The changes of one record to one input, which arrive as parts, in the order in which they must be applied.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use bytes::Bytes;
use livejoin_data::{Change, ChangeReader, InputId, append_change, merge_changes};
use smallvec::SmallVec;

/// Encoded changes that apply one after the other.
pub(crate) type OrderedParts = SmallVec<[Bytes; 1]>;

/// Copies the changes only if they may come from several streams.
pub(crate) fn order_parts(input: InputId, parts: &[Bytes]) -> OrderedParts {
    if matches!(input, InputId::Stream(_)) { parts.into() } else { [merge_parts(parts)].into() }
}

pub(crate) fn merge_parts(parts: &[Bytes]) -> Bytes {
    if let [part] = parts {
        return part.clone();
    }
    let mut bytes = Vec::with_capacity(parts.iter().map(Bytes::len).sum());
    merge_changes(parts.iter().map(Bytes::as_ref)).into_iter().for_each(|change| append_change(&mut bytes, change));
    bytes.into()
}

/// The changes of a part that one cursor visits. Within a commit, deletes go first, as in [`merge_changes`].
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Pass {
    All,
    Deletes,
    Puts,
}

/// Ordered by which must be read first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct PartCursor {
    /// That of the first unread change, or 0 for `Pass::All`.
    position: u64,
    pass: Pass,
    part_index: usize,
    unread: Bytes,
}

/// Reads a record's changes in slices, without a copy.
pub(crate) struct PartReader {
    cursors: BinaryHeap<Reverse<PartCursor>>,
    /// The size of the parts.
    pub byte_count: usize,
}

fn peek_position(changes: &[u8]) -> Option<u64> {
    ChangeReader::new(changes).next().map(|change| change.position)
}

impl PartReader {
    pub fn new(input: InputId, parts: &[Bytes]) -> Self {
        let is_ordered = matches!(input, InputId::Stream(_)) || parts.len() == 1;
        let passes: &[Pass] = if is_ordered { &[Pass::All] } else { &[Pass::Deletes, Pass::Puts] };
        let cursors = parts.iter().enumerate().flat_map(|(part_index, part)| {
            let position = peek_position(part).filter(|_| !is_ordered).unwrap_or(0);
            passes.iter().map(move |&pass| Reverse(PartCursor { position, pass, part_index, unread: part.clone() }))
        });
        Self { cursors: cursors.collect(), byte_count: parts.iter().map(Bytes::len).sum() }
    }

    pub fn is_finished(&self) -> bool {
        self.cursors.is_empty()
    }

    /// Passes the next changes of one part to `apply`, which must consume them, and subtracts those that it has read from
    /// `fuel`.
    pub fn read_changes<T>(
        &mut self,
        fuel: &mut usize,
        apply: impl FnOnce(&mut dyn Iterator<Item = Change<'_>>) -> T,
    ) -> T {
        let Reverse(mut cursor) = self.cursors.pop().expect("the reader is not finished");
        let mut reader = ChangeReader::new(&cursor.unread);
        let changes = std::iter::from_fn(|| {
            let mut next_reader = reader.clone();
            let change =
                next_reader.next().filter(|change| cursor.pass == Pass::All || change.position == cursor.position)?;
            *fuel = fuel.checked_sub(1)?;
            reader = next_reader;
            Some(change)
        });
        let result = apply(&mut changes.filter(|change| match cursor.pass {
            Pass::All => true,
            Pass::Deletes => change.row.is_none(),
            Pass::Puts => change.row.is_some(),
        }));
        _ = cursor.unread.split_to(cursor.unread.len() - reader.get_remaining_bytes());
        if let Some(position) = peek_position(&cursor.unread) {
            cursor.position = if cursor.pass == Pass::All { 0 } else { position };
            self.cursors.push(Reverse(cursor));
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use livejoin_data::TableId;

    use super::*;

    #[test]
    fn read_the_parts_of_several_streams_in_their_merged_order_at_any_slice_length() {
        let create_part = |part_index: u8| {
            let mut part = Vec::new();
            for index in 0..20 {
                let row = (index % 3 != part_index).then_some(&[][..]);
                let position = u64::from(index / (2 + part_index) + 3 - part_index);
                append_change(&mut part, Change { position, key: &[part_index, index], row });
            }
            Bytes::from(part)
        };
        let parts = [0, 1, 2].map(create_part);
        for slice_length in [1, 4, 1000] {
            let (mut reader, mut merged) = (PartReader::new(InputId::Table(TableId(0)), &parts), Vec::new());
            while !reader.is_finished() {
                let mut fuel = slice_length;
                reader.read_changes(&mut fuel, |changes| changes.for_each(|change| append_change(&mut merged, change)));
            }
            assert_eq!(merged, merge_parts(&parts));
        }
    }
}
