//! Drops the rows of stored inputs that no view needs, by a clock sweep over the arrangements.
//!
//! The sweep asks the operators which keys they watch, so that watching a key maintains no reference count. It first
//! releases the keys that are neither watched nor were read since its last visit, and then the rows outside the rest.

use slab::Slab;

use crate::arrangement::{Arrangement, ColumnMask, PositionRange};
use crate::circuit::Resources;
use crate::collections::Slot;
use crate::hash::KeyHash;
use crate::instance::Instance;
use crate::tuple::RowId;

/// What the operators need of one key.
#[derive(Default)]
pub(crate) struct KeyUse {
    pub is_whole: bool,
    /// Whether a count needs the narrow rows of the whole key.
    pub is_counted: bool,
    /// Those of the arrangement.
    pub narrow_columns: Option<ColumnMask>,
    /// Those of pages.
    pub ranges: Vec<PositionRange>,
    /// The rows of the pages that have read beyond their ranges, if there is any such page.
    pub pinned_rows: Option<Vec<RowId>>,
}

impl KeyUse {
    pub fn add_lookup(&mut self, counted_columns: Option<ColumnMask>) {
        match ColumnMask::covers_count(self.narrow_columns, counted_columns) {
            true => self.is_counted = true,
            false => self.is_whole = true,
        }
    }
}

/// One key of one index.
#[derive(Clone, Copy)]
pub(crate) struct KeyId {
    pub index_number: usize,
    pub hash: KeyHash,
    /// Whether it is among the counted keys, instead of the filled ones.
    pub is_counted: bool,
}

#[derive(Default)]
pub(crate) struct Evictor {
    /// A key into the arrangements. If it is reused during a visit, the rest of the visit applies to the new one.
    arrangement: usize,
    visit: Option<Visit>,
}

#[derive(Default)]
struct Visit {
    remaining_keys: Vec<KeyId>,
    next_slot: Slot,
    /// That of the base when the keys were listed.
    generation: Option<u64>,
}

impl Evictor {
    /// Continues the sweep for about `fuel` keys and rows. Returns whether it has passed the last arrangement.
    pub fn evict_rows(&mut self, instances: &Slab<Instance>, resources: &mut Resources, mut fuel: usize) -> bool {
        while fuel > 0 {
            if self.arrangement >= resources.arrangements.capacity() {
                *self = Self::default();
                return true;
            }
            fuel -= 1;
            if let Some(arrangement) =
                resources.arrangements.get_mut(self.arrangement).filter(|it| it.residency.is_some())
            {
                let visit = self.visit.get_or_insert_default();
                let generation = arrangement.residency.as_ref().map(|residency| residency.get_generation());
                // A merge frees the rows that have entered a page by a change, so they must be pinned before it continues.
                if std::mem::replace(&mut visit.generation, generation) != generation {
                    visit.remaining_keys = arrangement.list_filled_keys();
                    arrangement.unpin_rows();
                }
                while let Some(key) = visit.remaining_keys.pop() {
                    let work = release_key(self.arrangement, arrangement, key, instances);
                    fuel = fuel.saturating_sub(work);
                    if fuel == 0 {
                        return false;
                    }
                }
                if !arrangement.evict_rows(&mut visit.next_slot, &resources.hasher, &mut fuel) {
                    return false;
                }
            }
            self.visit = None;
            self.arrangement += 1;
        }
        false
    }
}

/// Releases what no operator needs of `key`, and returns the work that it did.
fn release_key(number: usize, arrangement: &mut Arrangement, key: KeyId, instances: &Slab<Instance>) -> usize {
    let mut key_use = KeyUse { narrow_columns: arrangement.get_narrow_columns(), ..KeyUse::default() };
    let mut work = 1;
    for instance in arrangement.list_interested_instances(key.hash as u32) {
        instances[instance as usize].circuit.add_key_use(number, key, &mut key_use);
        work += 1;
        let is_needed =
            if key.is_counted { key_use.is_counted } else { key_use.is_whole && arrangement.is_key_whole(key) };
        if is_needed {
            return work;
        }
    }
    if key.is_counted {
        arrangement.release_key(key, Vec::new());
        return work;
    }
    work += key_use.ranges.len() + key_use.pinned_rows.as_ref().map_or(0, Vec::len);
    key_use.pinned_rows.into_iter().for_each(|ids| arrangement.pin_rows(ids));
    if !key_use.is_whole {
        arrangement.release_key(key, key_use.ranges);
    }
    work
}
