//! The Insert, Update and Delete messages of `pgoutput`, whose values stay in the message's bytes.
//!
//! `pg_walstream` would give each value a reference count, and each message a kilobyte of inline storage.

use std::ops::Range;

use bytes::{Buf, Bytes};

use crate::rows::Cell;
use crate::tables::PackedChange;

pub(crate) struct RowChange {
    pub relation_id: u32,
    pub is_insert: bool,
    message: Bytes,
    old_cells: Option<Range<usize>>,
    new_cells: Option<Range<usize>>,
    /// The result of a converter that the session's thread had.
    pub converted: Option<PackedChange>,
}

/// The values of one row, each with its tag.
#[derive(Clone, Copy)]
pub(crate) struct Tuple<'a>(&'a [u8]);

impl RowChange {
    /// `body` is the message from its relation id on. Returns `None` if it is malformed.
    pub fn parse(tag: u8, body: Bytes) -> Option<Self> {
        let mut input = &body[..];
        let relation_id = input.try_get_u32().ok()?;
        let mut take_tuple = |kinds: &[u8]| {
            let Some((_, mut remainder)) = input.split_first().filter(|(kind, _)| kinds.contains(kind)) else {
                return Some(None);
            };
            let cell_count = remainder.try_get_u16().ok()?;
            let start = body.len() - remainder.len();
            (0..cell_count).try_for_each(|_| take_cell(&mut remainder).map(drop))?;
            input = remainder;
            Some(Some(start..body.len() - input.len()))
        };
        let (old_cells, new_cells) = (take_tuple(b"KO")?, take_tuple(b"N")?);
        let is_complete =
            matches!((tag, &old_cells, &new_cells), (b'I', None, Some(_)) | (b'U', _, Some(_)) | (b'D', Some(_), None));
        is_complete.then(|| Self {
            relation_id,
            is_insert: tag == b'I',
            message: body,
            old_cells,
            new_cells,
            converted: None,
        })
    }

    /// Holds at least the old key. It is absent for an insert, and for an update that keeps the key.
    pub fn get_old_tuple(&self) -> Option<Tuple<'_>> {
        self.old_cells.clone().map(|range| Tuple(&self.message[range]))
    }

    pub fn get_new_tuple(&self) -> Option<Tuple<'_>> {
        self.new_cells.clone().map(|range| Tuple(&self.message[range]))
    }
}

impl<'a> Iterator for Tuple<'a> {
    type Item = Cell<'a>;

    fn next(&mut self) -> Option<Cell<'a>> {
        take_cell(&mut self.0)
    }
}

fn take_cell<'a>(input: &mut &'a [u8]) -> Option<Cell<'a>> {
    match input.split_off_first()? {
        b'n' => Some(Cell::Null),
        b'u' => Some(Cell::Unchanged),
        b't' => {
            let length = input.try_get_u32().ok()? as usize;
            input.split_off(..length).map(Cell::Text)
        }
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const UPDATE: &[u8] = b"\0\0\0\x07K\0\x02t\0\0\0\x011nN\0\x02t\0\0\0\x0222u";

    #[test]
    fn parse_both_tuples_of_an_update() {
        let change = RowChange::parse(b'U', Bytes::from_static(UPDATE)).unwrap();
        let [old_cells, new_cells] =
            [change.get_old_tuple(), change.get_new_tuple()].map(|it| Vec::from_iter(it.unwrap()));
        assert_eq!(change.relation_id, 7);
        assert!(matches!(old_cells[..], [Cell::Text(b"1"), Cell::Null]));
        assert!(matches!(new_cells[..], [Cell::Text(b"22"), Cell::Unchanged]));
    }

    #[test]
    fn refuse_a_truncated_message_and_a_tuple_that_the_tag_excludes() {
        assert!(
            (0..UPDATE.len()).all(|length| RowChange::parse(b'U', Bytes::from_static(&UPDATE[..length])).is_none())
        );
        assert!(b"ID".iter().all(|&tag| RowChange::parse(tag, Bytes::from_static(UPDATE)).is_none()));
    }
}
