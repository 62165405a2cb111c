//! Stores the [`Origin`] as one row for each table, and one for everything else, and writes only the rows that changed.
//!
//! The log keeps every version of a row until it merges the stream, and a source that starts has to read them all.
//!
//! A fork restores rows that the source does not know. So each row names its timeline, only those of the main row's
//! timeline count, and the first write after a fork replaces all of them.

use std::collections::BTreeMap;
use std::sync::Arc;

use livejoin_data::{Change, TableId};
use livejoin_writer::{LogWriter, RowStore, SYSTEM_TABLE};
use serde::{Deserialize, Serialize};

use super::checkpoint::{Origin, STREAM, StoredTable};
use crate::revision::TableRevision;

/// The common prefix of the keys of all formats.
const KEY_PREFIX: &[u8] = b"postgres-origin-";
const MAIN_KEY: &[u8] = b"postgres-origin-3";
/// Precedes a table's id.
const TABLE_KEY_PREFIX: &[u8] = b"postgres-origin-3-table-";
/// The only row of format 2, which has `Snapshot::column_checksums` in place of `Origin::revisions`.
const FORMAT_2_KEY: &[u8] = b"postgres-origin-2";

#[derive(Serialize, Deserialize)]
struct MainRow<O> {
    timeline: u32,
    origin: O,
}

#[derive(Serialize, Deserialize)]
struct TableRow {
    timeline: u32,
    stored_table: StoredTable,
    revision: Option<Arc<TableRevision>>,
}

/// The rows of the origin that the log has, by key.
pub(super) struct OriginRows(BTreeMap<Vec<u8>, Vec<u8>>);

impl OriginRows {
    pub fn read(store: &RowStore) -> Self {
        let keys = store.iterate_keys(STREAM).filter(|key| key.starts_with(KEY_PREFIX));
        let rows = keys.filter_map(|key| Some((key.to_vec(), store.get_row(SYSTEM_TABLE, &key)?.row.into_owned())));
        Self(rows.collect())
    }

    /// Decodes either format.
    pub fn decode_origin(&self) -> Option<Origin> {
        let Some(main_row) = self.0.get(MAIN_KEY) else {
            return serde_json::from_slice(self.0.get(FORMAT_2_KEY)?).ok();
        };
        let MainRow::<Origin> { timeline, mut origin } = serde_json::from_slice(main_row).ok()?;
        for (_, row) in self.0.iter().filter(|(key, _)| key.starts_with(TABLE_KEY_PREFIX)) {
            let row: TableRow = serde_json::from_slice(row).ok()?;
            if row.timeline == timeline {
                origin.stored_tables.push(row.stored_table);
                origin.revisions.extend(row.revision.map(|revision| (row.stored_table.id, revision)));
            }
        }
        Some(origin)
    }

    /// Adds the differences to the writer's newest commit. That deletes a row of format 2, so that an older release
    /// cannot continue from it.
    pub fn write_origin(&mut self, origin: &Origin, writer: &mut LogWriter) {
        let version = writer.get_version();
        self.replace_rows(encode_origin(origin, version.timeline), |key, row| {
            writer.add_change(STREAM, Change { position: version.position, key, row });
        });
    }

    fn replace_rows(&mut self, Self(rows): Self, mut add_change: impl FnMut(&[u8], Option<&[u8]>)) {
        for key in self.0.keys().filter(|key| !rows.contains_key(*key)) {
            add_change(key, None);
        }
        for (key, row) in rows.iter().filter(|(key, row)| self.0.get(*key) != Some(row)) {
            add_change(key, Some(row));
        }
        self.0 = rows;
    }
}

fn encode_origin(origin: &Origin, timeline: u32) -> OriginRows {
    let mut rows = BTreeMap::from([(MAIN_KEY.to_vec(), encode_row(&MainRow { timeline, origin }))]);
    for &stored_table in &origin.stored_tables {
        let revision = origin.revisions.get(&stored_table.id).cloned();
        rows.insert(build_table_key(stored_table.id), encode_row(&TableRow { timeline, stored_table, revision }));
    }
    OriginRows(rows)
}

fn encode_row(row: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(row).expect("every map key is an integer")
}

/// Keys sort by id.
fn build_table_key(id: TableId) -> Vec<u8> {
    [TABLE_KEY_PREFIX, &id.0.to_be_bytes()].concat()
}

#[cfg(test)]
mod tests {
    use super::super::checkpoint::TableState;
    use super::*;

    fn create_origin(ids: impl Iterator<Item = u32>) -> Origin {
        let stored_tables = ids.map(|id| StoredTable { id: TableId(id), stream_count: 1, state: TableState::Live });
        Origin { stored_tables: stored_tables.collect(), ..Origin::default() }
    }

    #[test]
    fn write_only_the_rows_of_changed_tables() {
        let mut rows = encode_origin(&create_origin(1..100), 1);
        let mut changes = Vec::new();
        rows.replace_rows(encode_origin(&create_origin(2..101), 1), |key, row| {
            changes.push((key.to_vec(), row.is_some()));
        });
        assert_eq!(changes, [(build_table_key(TableId(1)), false), (build_table_key(TableId(100)), true)]);
    }

    #[test]
    fn ignore_the_rows_that_a_fork_has_restored() {
        let mut logged_rows = encode_origin(&create_origin(1..3), 1);
        let mut rows = encode_origin(&create_origin(2..4), 1);
        rows.replace_rows(encode_origin(&create_origin(2..4), 2), |key, row| {
            logged_rows.0.insert(key.to_vec(), row.unwrap().to_vec());
        });
        let tables = logged_rows.decode_origin().unwrap().stored_tables;
        assert_eq!(Vec::from_iter(tables.iter().map(|table| table.id.0)), [2, 3]);
    }
}
