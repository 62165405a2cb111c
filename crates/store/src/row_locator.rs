//! Finds rows by primary key in a layer that has no such index, as a rewind must.
//!
//! A large layer has a *locator run*, which maps the id of each row to its entry in the layer's complete run. A small layer is
//! scanned. So the work of a read is bounded, and nothing is sorted or written for it.

use livejoin_dataflow::{RowId, StoredIndex};
use rustc_hash::FxHashSet;
use xxhash_rust::xxh3::xxh3_64;

use crate::block::{Block, Entry};
use crate::error::Result;
use crate::file::JobContext;
use crate::key_cursor::{KeyCursor, KeyStart};
use crate::layout::{EntryEncoder, KeyedRow, get_row_id};
use crate::run::{Run, RunCursor};

/// Returns the fingerprint under which a layer lists the locators of the index with `index_fingerprint`.
pub(crate) fn compute_locator_fingerprint(index_fingerprint: u64) -> u64 {
    xxh3_64(&index_fingerprint.to_le_bytes())
}

/// Returns the key that a row has in an index with an empty key and no order.
pub(crate) fn encode_id_key(id: RowId) -> [u8; 1 + size_of::<RowId>()] {
    let mut key = [0; 1 + size_of::<RowId>()];
    key[1..].copy_from_slice(&id.to_be_bytes());
    key
}

/// Appends the locator of `entry`. Its value is the key of `entry` without the row id.
pub(crate) fn push_locator(entry: Entry<'_>, locators: &mut Block) {
    let value = &entry.key[..entry.key.len() - size_of::<RowId>()];
    locators.push_entry(Entry { key: &encode_id_key(get_row_id(entry.key)), value });
}

/// Returns the sorted entries that the rows of `complete_run` with `ids` have in `index`.
pub(crate) fn collect_rows(
    complete_run: Run,
    locator_run: Option<Run>,
    ids: &FxHashSet<RowId>,
    index: &StoredIndex,
    context: JobContext<'_>,
) -> Result<Block> {
    let (mut encoder, mut entries) = (EntryEncoder::default(), Block::default());
    let mut push_row = |entry: Entry<'_>| encoder.push_row(index, KeyedRow::decode(entry.value), &mut entries);
    if let Some(locator_run) = locator_run {
        let id_keys = ids.iter().map(|&id| encode_id_key(id).to_vec()).collect();
        let mut row_keys = Vec::new();
        visit_entries(locator_run, id_keys, context, |entry| row_keys.push([entry.value, &entry.key[1..]].concat()))?;
        visit_entries(complete_run, row_keys, context, push_row)?;
    } else {
        let mut cursor = RunCursor::scan(complete_run, context)?;
        while let Some(entry) = cursor.get_entry() {
            if ids.contains(&get_row_id(entry.key)) {
                push_row(entry);
            }
            cursor.advance(context)?;
        }
    }
    entries.sort_entries();
    Ok(entries)
}

/// Visits the entries of `run` that have one of `entry_keys`.
fn visit_entries(
    run: Run,
    mut entry_keys: Vec<Vec<u8>>,
    context: JobContext<'_>,
    mut visit: impl FnMut(Entry<'_>),
) -> Result<()> {
    entry_keys.sort_unstable();
    let starts: Vec<_> = entry_keys.iter().map(|key| KeyStart::new(key)).collect();
    let mut cursor = KeyCursor::new(run, 0, context);
    for (number, key) in entry_keys.iter().enumerate() {
        cursor.seek(&starts[number..], key)?;
        cursor.get_entry().filter(|entry| entry.key == key).into_iter().for_each(&mut visit);
    }
    Ok(())
}
