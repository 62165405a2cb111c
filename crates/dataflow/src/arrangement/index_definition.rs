//! What an index contains, and in which order.

use std::hash::{Hash, Hasher};
use std::slice;

use bumpalo::Bump;
use smallvec::SmallVec;
use xxhash_rust::xxh3::Xxh3Default;

use super::{ColumnMask, ColumnSet, IndexKey};
use crate::Limits;
use crate::hash::KeyedHasher;
use crate::operator::sorted_rows::RowOrder;
use crate::stored_row::StoredRow;
use crate::tuple::{Environment, Scalar};

/// Raise it when keys, sort keys, row ids or the results of functions change. Every release also changes the fingerprints.
const ENTRY_FORMAT_VERSION: u32 = 3;

/// The sort key of a row followed by its big-endian id, or a bound between two of them. It is unique within a key.
pub(crate) type SortPosition = SmallVec<[u8; 32]>;

#[derive(Clone, PartialEq)]
pub(crate) struct IndexDefinition {
    /// Equal in two processes only if they give each row the same key and sort key. It is compared first.
    pub fingerprint: u64,
    pub key: IndexKey,
    /// The rows that it rejects are not indexed. It reads only the row.
    filter: Option<Scalar>,
    /// The order of the rows of one key. Ties are in the order of the row ids.
    order: RowOrder,
    /// Everything that `filter` and `order` read.
    columns: ColumnSet,
    /// Those and the columns of `key`.
    column_mask: ColumnMask,
    /// A key with more rows than this becomes large, and one with under a quarter becomes small.
    pub small_key_rows_max: usize,
    /// Bounds the time that it takes to add the rows of one response from a store.
    pub requested_rows_max: usize,
}

impl Eq for IndexDefinition {}

impl Hash for IndexDefinition {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.fingerprint.hash(state);
    }
}

impl IndexDefinition {
    pub fn new(key: IndexKey, filter: Option<Scalar>, order: RowOrder, limits: &Limits) -> Self {
        let mut columns: Vec<usize> = order.list_locations().iter().map(|location| location.column as usize).collect();
        if let Some(filter) = &filter {
            filter.visit_columns(&mut |location, _| columns.push(location.column as usize));
        }
        // A read sorts a small key of an ordered index. Without an order, the limit only bounds the time of one step.
        let small_key_rows_max =
            if order.0.is_empty() { 2 * limits.slice_rows_max } else { limits.slice_rows_max / 4 + 2 };
        Self {
            fingerprint: compute_fingerprint(&key, filter.as_ref(), &order),
            column_mask: key.list_columns().into_iter().map(|it| it as usize).chain(columns.iter().copied()).collect(),
            key,
            filter,
            order,
            columns: columns.into_iter().collect(),
            small_key_rows_max,
            requested_rows_max: 2 * limits.slice_rows_max,
        }
    }

    pub fn from_key(key: IndexKey, limits: &Limits) -> Self {
        Self::new(key, None, RowOrder::default(), limits)
    }

    pub fn get_order(&self) -> &RowOrder {
        &self.order
    }

    /// Returns the columns that determine the entry of a row.
    #[inline]
    pub fn get_column_mask(&self) -> ColumnMask {
        self.column_mask
    }

    /// Yields the same columns exactly, possibly with repetitions.
    pub fn iter_columns(&self) -> impl Iterator<Item = usize> {
        self.key.list_columns().into_iter().chain(self.columns.iter_columns()).map(|column| column as usize)
    }

    pub fn has_all_rows(&self) -> bool {
        self.filter.is_none()
    }

    #[inline]
    pub fn contains_row(&self, row: &StoredRow) -> bool {
        self.filter.as_ref().is_none_or(|filter| {
            let environment = Environment { binding: &None, tuple: &[Some(row.clone())] };
            environment.evaluate_predicate(filter, &Bump::new()).unwrap_or(true)
        })
    }

    /// Returns true only if two versions of a row have the same entry, or both have none.
    #[inline]
    pub fn is_entry_unchanged(&self, old: &StoredRow, new: &StoredRow) -> bool {
        self.key.is_unchanged(old, new) && self.columns.is_unchanged(old, new)
    }

    pub fn compute_position(&self, row: &StoredRow, hasher: &KeyedHasher, buffer: &mut Vec<u8>) -> SortPosition {
        self.encode_position(row, hasher, buffer);
        SortPosition::from_slice(buffer)
    }

    /// Replaces the content of `output`.
    pub fn encode_position(&self, row: &StoredRow, hasher: &KeyedHasher, output: &mut Vec<u8>) {
        output.clear();
        self.order.append_sort_key(output, slice::from_ref(&Some(row.clone())));
        output.extend_from_slice(&hasher.hash_bytes(row.get_key()).to_be_bytes());
    }
}

fn compute_fingerprint(key: &IndexKey, filter: Option<&Scalar>, order: &RowOrder) -> u64 {
    let mut state = Xxh3Default::new();
    (env!("CARGO_PKG_VERSION"), ENTRY_FORMAT_VERSION).hash(&mut state);
    (*key == IndexKey::Primary, key.list_columns(), filter).hash(&mut state);
    // The hash of a collation is its fingerprint.
    order.0.iter().for_each(|column| (&column.value, column.order).hash(&mut state));
    let expressions = order.0.iter().map(|column| &column.value).chain(filter);
    expressions.for_each(|expression| expression.hash_settings(&mut state));
    state.digest()
}
