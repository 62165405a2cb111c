//! Drops the rows of a response that a merge of several keys is unlikely to reach.
//!
//! A merge needs the first rows of all its keys together, but cannot know which keys have them, so it requests as many of each.
//! Memory gets only the first rows of all, and each key is filled up to its first dropped row. A merge that needs more
//! requests the rest of those keys, which is never truncated.

use std::ops::Range;

use livejoin_data::{ChangeReader, Row};

use super::filled_keys::PositionPrefix;
use super::fills::FilledRange;
use crate::collections::Slot;
use crate::storage::ReadRequest;

/// What the demands of one merge have in common.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct MergeDemand {
    pub binding: Slot,
    /// The number of first rows of all its keys together that memory is to get. At least 1.
    pub kept_row_count: usize,
}

/// Consecutive starts of a request that one merge has demanded. Each is the start of its key.
#[derive(Clone)]
pub(crate) struct MergedStarts {
    pub instance: Slot,
    pub demand: MergeDemand,
    pub start_indexes: Range<usize>,
}

/// One row of a response.
struct RowPrefix {
    prefix: PositionPrefix,
    /// An index into the ranges.
    range_index: usize,
    /// Of the row in its range.
    offset: usize,
}

/// Shortens the `ranges` that answer the merged starts of `request`.
pub(super) fn truncate_ranges(request: &ReadRequest, ranges: &mut [FilledRange<'_>]) {
    let order = request.index.definition.get_order();
    if request.merges.is_empty() || !order.is_plain() {
        return;
    }
    let mut range_indexes = vec![None; request.starts.len()];
    ranges.iter().enumerate().for_each(|(index, range)| range_indexes[range.answer.start_index] = Some(index));
    let (mut rows, mut prefixes, mut buffer) = (Vec::new(), Vec::new(), Vec::new());
    for MergedStarts { demand, start_indexes, .. } in request.merges.iter().filter(|it| it.start_indexes.len() > 1) {
        rows.clear();
        for &range_index in range_indexes[start_indexes.clone()].iter().flatten() {
            let bytes = ranges[range_index].answer.rows;
            let mut reader = ChangeReader::new(bytes);
            while let offset = bytes.len() - reader.get_remaining_bytes()
                && let Some(change) = reader.next()
            {
                buffer.clear();
                order.append_plain_sort_key(&mut buffer, Row::new(change.row.expect("a base holds only puts")));
                rows.push(RowPrefix { prefix: PositionPrefix::from_sort_key(&mut buffer), range_index, offset });
            }
        }
        if rows.len() <= demand.kept_row_count {
            continue;
        }
        prefixes.clear();
        prefixes.extend(rows.iter().map(|row| row.prefix));
        let last_kept_prefix = *prefixes.select_nth_unstable(demand.kept_row_count - 1).1;
        for &RowPrefix { prefix, range_index, offset } in rows.iter().filter(|row| row.prefix > last_kept_prefix) {
            let range = &mut ranges[range_index];
            if range.truncated_end.is_none() {
                range.truncated_end = Some(prefix);
                range.answer.rows = &range.answer.rows[..offset];
            }
        }
    }
}
