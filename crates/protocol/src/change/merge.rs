//! Composition of consecutive changes of one result.
//!
//! Guarantee: a client that applies the merged change holds the same rows in the same order as one that applies the
//! changes in sequence. The cost is that of sorting the operations, plus one pass over the accumulated indexes per change.
//! A row that is deleted and inserted again becomes an update of all its columns, because the old values are not known here.

use std::collections::BTreeMap;

use bumpalo::Bump;

use super::{ChangeBody, ChangeWriter, DecodeError, Operation, ResultChange, RowKey, Value};

/// Returns the change that equals `changes` in sequence.
pub fn merge_changes<'a>(changes: impl Iterator<Item = &'a ResultChange>) -> Result<ChangeBody, DecodeError> {
    let arena = Bump::new();
    let merged = MergedChange::compose(changes, &arena)?;
    let mut writer = ChangeWriter::default();
    for &(new_index, key) in &merged.new_indexes {
        match merged.rows.get(key) {
            Some(MergedRow::Inserted(values)) => {
                writer.append_insert(key, new_index, values.len(), values.iter().copied());
            }
            Some(&MergedRow::Retained { old_index, .. }) => writer.append_move(key, old_index, new_index),
            _ => return Err(DecodeError::create_out_of_range("index of a deleted row", new_index as usize)),
        }
    }
    for (key, row) in merged.rows {
        match row {
            MergedRow::Inserted(_) => {}
            MergedRow::Retained { old_index, columns } => writer.append_update(key, old_index, columns.into_iter()),
            MergedRow::Deleted { old_index } => writer.append_delete(key, old_index),
        }
    }
    Ok(writer.finish_body())
}

/// An `old_index` is that before the first change.
pub(super) enum MergedRow<'a> {
    Inserted(&'a mut [Value<'a>]),
    /// With the new values by column index.
    Retained {
        old_index: u32,
        columns: BTreeMap<usize, Value<'a>>,
    },
    Deleted {
        old_index: u32,
    },
}

#[derive(Default)]
pub(super) struct MergedChange<'a> {
    pub rows: BTreeMap<&'a RowKey, MergedRow<'a>>,
    /// The current indexes of the inserted and moved rows, ascending.
    pub new_indexes: Vec<(u32, &'a RowKey)>,
    /// The indexes before the first change of the deleted and moved rows, ascending.
    removed_indexes: Vec<u32>,
}

impl<'a> MergedChange<'a> {
    pub fn compose<'change: 'a>(
        changes: impl Iterator<Item = &'change ResultChange>,
        arena: &'a Bump,
    ) -> Result<Self, DecodeError> {
        let mut merged = Self::default();
        for change in changes {
            let (mut inserted, mut removed_indexes) = (Vec::new(), Vec::new());
            change.body.visit_operations(arena, |key, operation| {
                match operation {
                    Operation::Insert { new_index, values, .. } => {
                        merged.insert_row(key, arena.alloc_slice_copy(values));
                        inserted.push((new_index, key));
                    }
                    Operation::Update { old_index, column_indexes, values } => {
                        merged.get_row(key, old_index).update_columns(column_indexes, values)?;
                    }
                    Operation::Delete { old_index } => {
                        merged.delete_row(key, old_index);
                        removed_indexes.push(old_index);
                    }
                    Operation::Move { old_index, new_index } => {
                        merged.get_row(key, old_index);
                        removed_indexes.push(old_index);
                        inserted.push((new_index, key));
                    }
                }
                Ok(())
            })?;
            merged.apply_order(inserted, removed_indexes);
        }
        Ok(merged)
    }

    /// `current_index` is the row's index after the changes so far.
    fn get_row(&mut self, key: &'a RowKey, current_index: u32) -> &mut MergedRow<'a> {
        self.rows.entry(key).or_insert_with(|| MergedRow::Retained {
            old_index: find_old_index(&self.new_indexes, &self.removed_indexes, current_index),
            columns: BTreeMap::new(),
        })
    }

    fn insert_row(&mut self, key: &'a RowKey, values: &'a mut [Value<'a>]) {
        let row = match self.rows.get(key) {
            Some(&MergedRow::Deleted { old_index }) => {
                MergedRow::Retained { old_index, columns: values.iter().copied().enumerate().collect() }
            }
            _ => MergedRow::Inserted(values),
        };
        self.rows.insert(key, row);
    }

    fn delete_row(&mut self, key: &'a RowKey, current_index: u32) {
        match self.get_row(key, current_index) {
            &mut MergedRow::Retained { old_index, .. } => self.rows.insert(key, MergedRow::Deleted { old_index }),
            _ => self.rows.remove(key),
        };
    }

    /// Renumbers the accumulated indexes for a change that removes the rows at `removed` and then adds `inserted`.
    fn apply_order(&mut self, mut inserted: Vec<(u32, &'a RowKey)>, mut removed: Vec<u32>) {
        if inserted.is_empty() && removed.is_empty() {
            return;
        }
        inserted.sort_unstable();
        removed.sort_unstable();
        let is_unmoved = |index: &&u32| self.new_indexes.binary_search_by_key(*index, |row| row.0).is_err();
        let find_old_index = |&index| find_old_index(&self.new_indexes, &self.removed_indexes, index);
        let old_indexes: Vec<u32> = removed.iter().filter(is_unmoved).map(find_old_index).collect();
        self.removed_indexes.extend(old_indexes);
        self.removed_indexes.sort();

        let mut inserted_before_count = 0;
        self.new_indexes.retain_mut(|(index, _)| {
            let Err(removed_before_count) = removed.binary_search(index) else { return false };
            *index = index.saturating_sub(removed_before_count as u32).saturating_add(inserted_before_count);
            while inserted.get(inserted_before_count as usize).is_some_and(|&(other, _)| other <= *index) {
                inserted_before_count += 1;
                *index = index.saturating_add(1);
            }
            true
        });
        self.new_indexes.extend(inserted);
        self.new_indexes.sort_by_key(|&(index, _)| index);
    }
}

impl<'a> MergedRow<'a> {
    fn update_columns(&mut self, column_indexes: &[usize], values: &[Value<'a>]) -> Result<(), DecodeError> {
        for (&column_index, &value) in column_indexes.iter().zip(values) {
            match self {
                Self::Inserted(row) if column_index < row.len() => row[column_index] = value,
                Self::Retained { columns, .. } => _ = columns.insert(column_index, value),
                _ => return Err(DecodeError::create_out_of_range("column index", column_index)),
            }
        }
        Ok(())
    }
}

/// Returns the index before the first change of the row at `current_index`, which was neither inserted nor moved.
fn find_old_index(new_indexes: &[(u32, &RowKey)], removed_indexes: &[u32], current_index: u32) -> u32 {
    // Such rows keep their order, so the row has the same rank among them before and after.
    let rank = current_index.saturating_sub(new_indexes.partition_point(|row| row.0 < current_index) as u32);
    // `removed_indexes[i] - i` of them precede the removed row `i`.
    let (mut start, mut end) = (0, removed_indexes.len());
    while start < end {
        let middle = start.midpoint(end);
        if removed_indexes[middle].saturating_sub(middle as u32) <= rank {
            start = middle + 1;
        } else {
            end = middle;
        }
    }
    rank.saturating_add(start as u32)
}
