//! Finds the bindings of a scan that read an unreadable value. See [`crate::operator::unreadable`].

use rustc_hash::FxHashMap;

use super::Scan;
use crate::bindings::{Bindings, ScopeId};
use crate::collections::Slot;
use crate::hash::KeyedHasher;
use crate::operator::unreadable::{OutputRow, is_rejected, reads_unreadable_value};
use crate::stored_row::StoredRow;
use crate::tuple::copy_tuple;

impl Scan {
    /// Visits each binding that may depend on an unreadable column of one of `rows`, with that row and column, and
    /// the only output row that the value can affect, if there is such a row.
    pub fn visit_unreadable_reads<'a>(
        &self,
        rows: impl Iterator<Item = &'a StoredRow>,
        scope: ScopeId,
        bindings: &Bindings,
        hasher: &KeyedHasher,
        mut visit: impl FnMut(Slot, &StoredRow, u32, Option<OutputRow>),
    ) {
        let (definition, mut buffer) = (&*self.definition, Vec::new());
        let mut rows_by_key = FxHashMap::<Vec<u8>, Vec<(&StoredRow, u32)>>::default();
        for row in rows {
            if let Some(column) = definition.columns.find_unreadable(row) {
                let key = definition.index.key.extract_key(row, &mut buffer).to_vec();
                rows_by_key.entry(key).or_default().push((row, column));
            }
        }
        if rows_by_key.is_empty() {
            return;
        }
        let order = definition.index.get_order();
        let order_columns: Vec<u32> = order.list_locations().iter().map(|location| location.column).collect();
        let filter = definition.filter.as_ref().map(|filter| &*filter.predicate);
        if let Some(pages) = &self.joined_pages {
            for (key, &(row, column)) in rows_by_key.iter().flat_map(|(key, rows)| rows.iter().map(move |it| (key, it)))
            {
                let has_position = !order_columns.iter().any(|&column| row.get_column(column).is_unreadable());
                let (position, tuple) =
                    (definition.index.compute_position(row, hasher, &mut buffer), [Some(row.clone())]);
                for (binding, is_in_page) in pages.list_bindings(hasher.hash_bytes(key), &position) {
                    if (is_in_page || !has_position)
                        && !is_rejected(filter, bindings.get_environment(scope, binding, &tuple))
                    {
                        visit(binding, row, column, None);
                    }
                }
            }
        }
        let whole_keys = (0..).zip(&self.bindings).filter_map(|(binding, it)| Some((binding, &it.as_ref()?.key, None)));
        let pages = self.pages.iter().flat_map(|pages| pages.iter_pages());
        for (binding, key, page) in whole_keys.chain(pages.map(|(binding, page)| (binding, &page.key, Some(page)))) {
            let last_position = page.and_then(|page| page.find_last_emitted_position(order));
            for &(row, column) in rows_by_key.get(&key[..]).into_iter().flatten() {
                let has_position = !order_columns.iter().any(|&column| row.get_column(column).is_unreadable());
                let is_beyond_page = last_position.as_ref().is_some_and(|last| {
                    has_position && definition.index.compute_position(row, hasher, &mut buffer) > *last
                });
                let tuple = [Some(row.clone())];
                let environment = bindings.get_environment(scope, binding, &tuple);
                if is_beyond_page || is_rejected(filter, environment) {
                    continue;
                }
                let displaces_rows = definition.page.is_some()
                    && (!has_position || filter.is_some_and(|filter| reads_unreadable_value(filter, environment)));
                let create_output = || OutputRow { id: hasher.hash_bytes(row.get_key()), tuple: copy_tuple(&tuple) };
                visit(binding, row, column, (!displaces_rows).then(create_output));
            }
        }
    }
}
