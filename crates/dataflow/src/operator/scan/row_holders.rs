//! Which pages hold each row, for the updates that can concern no other page.
//!
//! A page with a selective filter, such as a search, spans far more positions than it holds rows. A delete, or an update
//! that keeps a row's position and filtered columns, needs only the pages that hold the row already. The index is built
//! once such updates have wasted as much work as building it takes, so other workloads pay nothing.

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::page::Page;
use crate::collections::Slot;
use crate::tuple::RowId;

#[derive(Default)]
pub(super) struct RowHolders {
    /// If present, it lists every page that holds a row, and possibly pages that have dropped it.
    bindings: Option<FxHashMap<RowId, SmallVec<[Slot; 2]>>>,
    /// The entries that may be added before the index is discarded, which bounds its outdated entries.
    remaining_insert_count: usize,
    wasted_visit_count: usize,
    /// The rows of all pages when they were last counted.
    row_count: usize,
}

impl RowHolders {
    /// Returns a superset of the pages that hold row `id`, or `None` without an index.
    pub fn find_bindings(&self, id: RowId) -> Option<&[Slot]> {
        Some(self.bindings.as_ref()?.get(&id).map_or(&[], SmallVec::as_slice))
    }

    /// Must follow each insert of a row into a page, unless `clear` does.
    pub fn insert_row(&mut self, id: RowId, binding: Slot) {
        let Some(bindings) = self.bindings.as_mut().map(|bindings| bindings.entry(id).or_default()) else { return };
        if !bindings.contains(&binding) {
            bindings.push(binding);
            match self.remaining_insert_count.checked_sub(1) {
                Some(count) => self.remaining_insert_count = count,
                None => self.clear(),
            }
        }
    }

    pub fn clear(&mut self) {
        if self.bindings.is_some() {
            *self = Self::default();
        }
    }

    /// Counts the visits of pages that the index would have avoided, and builds it once that is cheaper.
    pub fn add_wasted_visits<'a>(&mut self, count: usize, pages: impl Iterator<Item = (Slot, &'a Page)> + Clone) {
        self.wasted_visit_count += count;
        if self.bindings.is_some() || self.wasted_visit_count <= self.row_count {
            return;
        }
        // An empty page counts as one row, which pays for this loop.
        self.row_count = pages.clone().map(|(_, page)| 1 + page.get_rows().len()).sum();
        if self.wasted_visit_count <= self.row_count {
            return;
        }
        let bindings = self.bindings.insert(FxHashMap::default());
        for (binding, page) in pages {
            let rows = page.get_rows();
            rows.visit_range(0..rows.len(), &mut |row| bindings.entry(row.id).or_default().push(binding));
        }
        self.remaining_insert_count = self.row_count;
    }
}
