//! Composition of consecutive changes of one result.
//!
//! Guarantee: a client that applies the merged change holds the same rows in the same order as one that applies the
//! changes in sequence. Values are copied as text, which is never parsed. The cost is linear in the size of the changes,
//! plus one pass over the accumulated `index` per change. A row that is deleted and inserted again becomes an update
//! of all its columns, because the old values are not known here.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use livejoin_protocol::change::{ChangeBody, ChangeEntry, ChangeWriter, ColumnNames, OutlineError, ResultChange};

use crate::output::SHARED_BYTES_MIN;

#[derive(Debug, thiserror::Error)]
pub(crate) enum MergeError {
    #[error(transparent)]
    Outline(#[from] OutlineError),
    #[error("a change updates column {0}, which the row does not have")]
    UnknownColumn(usize),
}

/// The large merges of one write, so that a connection's subscriptions to one view share one.
#[derive(Default)]
pub(crate) struct MergeCache {
    entries: Vec<(Vec<ResultChange>, ChangeBody)>,
}

impl MergeCache {
    pub fn get_or_merge<'a>(
        &mut self,
        changes: impl Iterator<Item = &'a ResultChange> + Clone,
        merge: impl FnOnce() -> Result<ChangeBody, MergeError>,
    ) -> Result<ChangeBody, MergeError> {
        if let Some(body) = self.find_merge(changes.clone()) {
            return Ok(body.clone());
        }
        let body = merge()?;
        if body.get_size_bytes() >= SHARED_BYTES_MIN {
            self.entries.push((changes.cloned().collect(), body.clone()));
        }
        Ok(body)
    }

    /// Keeps the merge whatever its size. Returns false if it was present.
    pub fn insert_merge<'a>(
        &mut self,
        changes: impl Iterator<Item = &'a ResultChange> + Clone,
        merge: impl FnOnce() -> Result<ChangeBody, MergeError>,
    ) -> Result<bool, MergeError> {
        let is_absent = self.find_merge(changes.clone()).is_none();
        if is_absent {
            self.entries.push((changes.cloned().collect(), merge()?));
        }
        Ok(is_absent)
    }

    fn find_merge<'a>(&self, changes: impl Iterator<Item = &'a ResultChange> + Clone) -> Option<&ChangeBody> {
        // An entry keeps its changes allocated, so an equal address is an equal text.
        let get_identity = |change: &ResultChange| (change.handle, change.body.get_members().as_ptr_range());
        let is_equal = |cached: &[ResultChange]| cached.iter().map(get_identity).eq(changes.clone().map(get_identity));
        self.entries.iter().find(|(cached, _)| is_equal(cached)).map(|(_, body)| body)
    }

    pub fn clear(&mut self) {
        self.entries.clear();
    }
}

/// A row's key, or a value as JSON.
type Text<'a> = &'a [u8];

/// Invariant: a key is in at most one of `inserts`, `updates` and `deletes`.
#[derive(Default)]
struct MergedChange<'a> {
    /// Each row is a range of `inserted_values`.
    inserts: BTreeMap<Text<'a>, Range<usize>>,
    inserted_values: Vec<Text<'a>>,
    /// The new values of each row, by column index.
    updates: BTreeMap<Text<'a>, BTreeMap<usize, Text<'a>>>,
    deletes: BTreeSet<Text<'a>>,
    /// The current indexes of the inserted and moved rows, ascending.
    indexes: Vec<(u32, Text<'a>)>,
}

/// Returns the change that equals `changes` in sequence.
///
/// It lacks the removed indexes, so in another merge it can only be the first.
pub(crate) fn merge_changes<'a>(
    changes: impl Iterator<Item = &'a ResultChange>,
    column_names: &ColumnNames,
) -> Result<ChangeBody, MergeError> {
    let merged = MergedChange::compose(changes)?;
    let mut writer = ChangeWriter::default();
    for (key, range) in merged.inserts {
        writer.append_insert(key, merged.inserted_values[range].iter().copied(), Vec::extend_from_slice);
    }
    for (key, columns) in merged.updates {
        if let Some((&column_index, _)) = columns.range(column_names.get_column_count()..).next() {
            return Err(MergeError::UnknownColumn(column_index));
        }
        writer.append_update(key, columns.into_iter(), column_names, Vec::extend_from_slice);
    }
    merged.deletes.into_iter().for_each(|key| writer.append_delete(key));
    merged.indexes.into_iter().for_each(|(index, key)| writer.append_index(key, index));
    Ok(writer.finish_body(&[]))
}

/// Appends the JSON array of rows that `changes` produce from an empty result, in the query's order.
pub(crate) fn append_rows<'a>(
    output: &mut Vec<u8>,
    changes: impl Iterator<Item = &'a ResultChange>,
) -> Result<(), MergeError> {
    let MergedChange { mut inserts, inserted_values, indexes, .. } = MergedChange::compose(changes)?;
    let mut rows: Vec<Range<usize>> = indexes.iter().filter_map(|(_, key)| inserts.remove(key)).collect();
    rows.extend(inserts.into_values());
    append_array(output, rows.into_iter(), |output, range| {
        append_array(output, inserted_values[range].iter().copied(), Vec::extend_from_slice);
    });
    Ok(())
}

fn append_array<Item>(
    output: &mut Vec<u8>,
    items: impl Iterator<Item = Item>,
    mut append_item: impl FnMut(&mut Vec<u8>, Item),
) {
    output.push(b'[');
    for (index, item) in items.enumerate() {
        if index > 0 {
            output.push(b',');
        }
        append_item(output, item);
    }
    output.push(b']');
}

impl<'a> MergedChange<'a> {
    fn compose(changes: impl Iterator<Item = &'a ResultChange>) -> Result<Self, MergeError> {
        let mut merged = Self::default();
        for change in changes {
            let (mut new_indexes, mut removed_indexes) = (Vec::new(), Vec::new());
            change.body.visit_entries(|entry| {
                match entry {
                    ChangeEntry::Insert { key, values } => merged.insert_row(key, values),
                    ChangeEntry::Update { key, column_indexes, values } => {
                        return merged.update_row(key, column_indexes, values);
                    }
                    ChangeEntry::Delete { key } => merged.delete_row(key),
                    ChangeEntry::Index { key, index } => new_indexes.push((index, key)),
                    ChangeEntry::RemovedIndex(index) => removed_indexes.push(index),
                }
                Ok(())
            })?;
            merged.apply_order(new_indexes, &removed_indexes);
        }
        Ok(merged)
    }

    fn insert_row(&mut self, key: Text<'a>, values: &[Text<'a>]) {
        if self.deletes.remove(key) {
            self.updates.insert(key, values.iter().copied().enumerate().collect());
        } else {
            let start = self.inserted_values.len();
            self.inserted_values.extend_from_slice(values);
            self.inserts.insert(key, start..self.inserted_values.len());
        }
    }

    fn update_row(&mut self, key: Text<'a>, column_indexes: &[usize], values: &[Text<'a>]) -> Result<(), MergeError> {
        let columns = column_indexes.iter().copied().zip(values.iter().copied());
        let Some(range) = self.inserts.get(key) else {
            self.updates.entry(key).or_default().extend(columns);
            return Ok(());
        };
        let row = &mut self.inserted_values[range.clone()];
        for (column_index, value) in columns {
            *row.get_mut(column_index).ok_or(MergeError::UnknownColumn(column_index))? = value;
        }
        Ok(())
    }

    fn delete_row(&mut self, key: Text<'a>) {
        if self.inserts.remove(key).is_none() {
            self.updates.remove(key);
            self.deletes.insert(key);
        }
    }

    /// Renumbers the accumulated indexes for a change that removes `removed_indexes` and then adds `inserted`.
    fn apply_order(&mut self, mut inserted: Vec<(u32, Text<'a>)>, removed_indexes: &[u32]) {
        inserted.sort_unstable();
        let mut inserted_before_count = 0;
        self.indexes.retain_mut(|(index, _)| {
            let Err(removed_before_count) = removed_indexes.binary_search(index) else { return false };
            *index = *index - removed_before_count as u32 + inserted_before_count;
            while inserted.get(inserted_before_count as usize).is_some_and(|&(other, _)| other <= *index) {
                inserted_before_count += 1;
                *index += 1;
            }
            true
        });
        self.indexes.extend(inserted);
        self.indexes.sort_by_key(|&(index, _)| index);
    }
}
