//! Composition of consecutive changes of one result.
//!
//! Guarantee: a client that applies the merged change holds the same rows in the same order as one that applies the
//! changes in sequence. Values are copied as text and never decoded. The cost is linear in the size of the changes,
//! plus one pass over the accumulated `index` per change. A row that is deleted and inserted again becomes an update
//! of all its columns, because the old values are not known here.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use livejoin_protocol::view::ResultChange;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use crate::output::append_json;

#[derive(Debug, thiserror::Error)]
pub(crate) enum MergeError {
    #[error("a change is not valid JSON: {0}")]
    Json(#[from] serde_json::Error),
    #[error("a change updates column {0:?}, which the row does not have")]
    UnknownColumn(String),
}

#[derive(Default, Deserialize)]
#[serde(default, bound(deserialize = "'de: 'a"))]
struct Members<'a> {
    insert: BTreeMap<&'a str, &'a RawValue>,
    update: BTreeMap<&'a str, &'a RawValue>,
    delete: Vec<&'a str>,
    index: BTreeMap<&'a str, u32>,
}

/// An inserted row, which is split into values only if a later change updates it.
#[derive(Serialize)]
#[serde(untagged)]
enum Row<'a> {
    Encoded(&'a RawValue),
    Values(Vec<&'a RawValue>),
}

impl<'a> Row<'a> {
    fn split_values(&mut self) -> Result<&mut Vec<&'a RawValue>, MergeError> {
        match self {
            Self::Values(values) => Ok(values),
            Self::Encoded(text) => {
                *self = Self::Values(serde_json::from_str(text.get())?);
                self.split_values()
            }
        }
    }
}

/// Invariant: a key is in at most one of `inserts`, `updates` and `deletes`.
#[derive(Default)]
struct MergedChange<'a> {
    inserts: BTreeMap<&'a str, Row<'a>>,
    updates: BTreeMap<&'a str, BTreeMap<String, &'a RawValue>>,
    deletes: BTreeSet<&'a str>,
    /// The current indexes of the inserted and moved rows, ascending.
    indexes: Vec<(u32, &'a str)>,
}

/// Returns the members of the change that equals `changes` in sequence, in the format of `ResultChange::members`.
pub(crate) fn merge_changes<'a>(
    changes: impl Iterator<Item = &'a ResultChange>,
    column_names: &[String],
) -> Result<Vec<u8>, MergeError> {
    let mut objects = Vec::new();
    let merged = compose_changes(changes, column_names, &mut objects)?;
    let mut output = Vec::new();
    let indexes: BTreeMap<&str, u32> = merged.indexes.iter().map(|&(index, key)| (key, index)).collect();
    append_member(&mut output, "insert", &merged.inserts, merged.inserts.len());
    append_member(&mut output, "update", &merged.updates, merged.updates.len());
    append_member(&mut output, "delete", &merged.deletes, merged.deletes.len());
    append_member(&mut output, "index", &indexes, indexes.len());
    Ok(output)
}

/// Appends the JSON array of rows that `changes` produce from an empty result, in the query's order.
pub(crate) fn append_rows<'a>(
    output: &mut Vec<u8>,
    changes: impl Iterator<Item = &'a ResultChange>,
    column_names: &[String],
) -> Result<(), MergeError> {
    let mut objects = Vec::new();
    let MergedChange { mut inserts, indexes, .. } = compose_changes(changes, column_names, &mut objects)?;
    let mut rows: Vec<Row<'_>> = indexes.iter().filter_map(|(_, key)| inserts.remove(key)).collect();
    rows.extend(inserts.into_values());
    append_json(output, &rows);
    Ok(())
}

fn append_member(output: &mut Vec<u8>, name: &str, value: &impl Serialize, entry_count: usize) {
    if entry_count > 0 {
        output.push(b',');
        append_json(output, &name);
        output.push(b':');
        append_json(output, value);
    }
}

/// `objects` receives each change's members as a JSON object, which the result borrows from.
fn compose_changes<'a, 'objects>(
    changes: impl Iterator<Item = &'a ResultChange>,
    column_names: &[String],
    objects: &'objects mut Vec<u8>,
) -> Result<MergedChange<'objects>, MergeError> {
    let append_object = |change: &'a ResultChange| {
        let start = objects.len();
        objects.push(b'{');
        objects.extend_from_slice(change.members.get(1..).unwrap_or_default());
        objects.push(b'}');
        (start..objects.len(), change)
    };
    let ranges: Vec<(Range<usize>, &ResultChange)> = changes.map(append_object).collect();
    let mut merged = MergedChange::default();
    for (range, change) in ranges {
        let members: Members<'_> = serde_json::from_slice(&objects[range])?;
        merged.apply_order(&members.index, &change.removed_indexes);
        merged.apply_rows(members, column_names)?;
    }
    Ok(merged)
}

impl<'a> MergedChange<'a> {
    fn apply_rows(&mut self, members: Members<'a>, column_names: &[String]) -> Result<(), MergeError> {
        for (key, row) in members.insert {
            if self.deletes.remove(key) {
                let values: Vec<&RawValue> = serde_json::from_str(row.get())?;
                self.updates.insert(key, column_names.iter().cloned().zip(values).collect());
            } else {
                self.inserts.insert(key, Row::Encoded(row));
            }
        }
        for (key, columns) in members.update {
            let columns: BTreeMap<String, &RawValue> = serde_json::from_str(columns.get())?;
            let Some(row) = self.inserts.get_mut(key) else {
                self.updates.entry(key).or_default().extend(columns);
                continue;
            };
            let values = row.split_values()?;
            for (name, value) in columns {
                let column_index = column_names.iter().position(|column_name| *column_name == name);
                *column_index.and_then(|index| values.get_mut(index)).ok_or(MergeError::UnknownColumn(name))? = value;
            }
        }
        for key in members.delete {
            if self.inserts.remove(key).is_none() {
                self.updates.remove(key);
                self.deletes.insert(key);
            }
        }
        Ok(())
    }

    /// Renumbers the accumulated indexes for a change that removes `removed_indexes` and then inserts at `new_indexes`.
    fn apply_order(&mut self, new_indexes: &BTreeMap<&'a str, u32>, removed_indexes: &[u32]) {
        let mut inserted: Vec<(u32, &str)> = new_indexes.iter().map(|(&key, &index)| (index, key)).collect();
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
