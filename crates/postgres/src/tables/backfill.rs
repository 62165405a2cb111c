//! Aligns the copy of one table with the running replication stream.
//!
//! The copy reads an ordinary snapshot, which has no LSN, but names the transactions that it sees. The backfill starts
//! only if those include every transaction that the stream has delivered, and from then on applies exactly the others.
//! So it needs no replication slot, whose creation would wait for every open transaction of the server.
//!
//! An update can omit a TOAST value of a row that the copy has yet to deliver. It is kept as a *patch* of that row.

use std::collections::BTreeMap;

use crate::rows::Cell;
use crate::visibility::XidSnapshot;

/// The snapshot of a copy.
#[derive(Clone, Debug)]
pub(crate) struct CopySnapshot {
    pub xids: XidSnapshot,
    /// Every commit that it sees ends at or below this LSN.
    pub lsn_max: u64,
}

pub(super) struct Backfill {
    pub snapshot: CopySnapshot,
    /// Whether the copy has delivered every row.
    pub is_copied: bool,
    /// By the row's current key.
    patches: BTreeMap<Vec<u8>, Patch>,
    /// The keys of `patches`, by the row's key in the snapshot.
    current_keys: BTreeMap<Vec<u8>, Vec<u8>>,
}

pub(super) struct Patch {
    snapshot_key: Vec<u8>,
    cells: Vec<PatchCell>,
}

#[derive(Clone)]
enum PatchCell {
    Null,
    Text(Vec<u8>),
    Unchanged,
}

impl Patch {
    pub fn get_cell(&self, index: usize) -> Cell<'_> {
        match &self.cells[index] {
            PatchCell::Null => Cell::Null,
            PatchCell::Text(text) => Cell::Text(text),
            PatchCell::Unchanged => Cell::Unchanged,
        }
    }
}

impl Backfill {
    pub fn new(snapshot: CopySnapshot) -> Self {
        Self { snapshot, is_copied: false, patches: BTreeMap::new(), current_keys: BTreeMap::new() }
    }

    pub fn has_patches(&self) -> bool {
        !self.patches.is_empty()
    }

    /// Records an update to `cells` of the row with `old_key`, which the copy has not delivered.
    pub fn add_patch(&mut self, old_key: &[u8], new_key: Vec<u8>, cells: &[Cell<'_>]) {
        let create_patch = || Patch { snapshot_key: old_key.to_vec(), cells: vec![PatchCell::Unchanged; cells.len()] };
        let mut patch = self.remove_patch(old_key).unwrap_or_else(create_patch);
        for (patch_cell, cell) in patch.cells.iter_mut().zip(cells) {
            match cell {
                Cell::Null => *patch_cell = PatchCell::Null,
                Cell::Text(text) => *patch_cell = PatchCell::Text(text.to_vec()),
                Cell::Unchanged => {}
            }
        }
        self.current_keys.insert(patch.snapshot_key.clone(), new_key.clone());
        self.patches.insert(new_key, patch);
    }

    pub fn remove_patch(&mut self, current_key: &[u8]) -> Option<Patch> {
        let patch = self.patches.remove(current_key)?;
        self.current_keys.remove(&patch.snapshot_key);
        Some(patch)
    }

    /// Removes the patch of the copied row with `snapshot_key`.
    pub fn take_patch(&mut self, snapshot_key: &[u8]) -> Option<Patch> {
        self.patches.remove(&self.current_keys.remove(snapshot_key)?)
    }
}
