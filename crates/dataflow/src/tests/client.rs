//! Applies deltas as a client does, and checks that they follow the protocol.

use std::collections::BTreeSet;

use livejoin_data::Value;

use super::reference::Rows;
use crate::{Delta, IndexedKey, RowKey};

#[derive(Clone, Debug, PartialEq)]
pub struct ClientResult {
    is_ordered: bool,
    rows: Vec<(RowKey, Vec<Value>)>,
    pub checksum: u64,
}

impl ClientResult {
    pub fn new(is_ordered: bool, whole_result: &Delta) -> Self {
        let mut result = Self { is_ordered, rows: Vec::new(), checksum: 0 };
        result.apply_delta(whole_result);
        result
    }

    pub fn has_same_rows(&self, other: &Self) -> bool {
        self.rows == other.rows
    }

    /// Sorts the rows of an unordered result.
    pub fn normalize_rows(&self, mut rows: Rows) -> Rows {
        if !self.is_ordered {
            rows.sort();
        }
        rows
    }

    pub fn list_keys(&self) -> Vec<RowKey> {
        self.rows.iter().map(|(key, _)| *key).collect()
    }

    pub fn list_rows(&self) -> Rows {
        self.normalize_rows(self.rows.iter().map(|(_, values)| values.clone()).collect())
    }

    pub fn apply_delta(&mut self, delta: &Delta) {
        self.check_keys(delta);
        for (key, columns) in delta.iter_updated() {
            let index = key.index as usize;
            for (column, datum) in columns {
                let previous = std::mem::replace(&mut self.rows[index].1[column], Value::new(datum));
                assert_ne!(previous, Value::new(datum), "an update lists only changed columns");
            }
        }
        let inserted =
            delta.iter_inserted().map(|(key, row)| (key.index, (key.key, row.iter().map(Value::new).collect())));
        let moved = delta.moved.iter().map(|&(key, index)| (index, self.rows[key.index as usize].clone()));
        let mut indexed_rows: Vec<_> = inserted.chain(moved).collect();
        indexed_rows.sort_by_key(|row| row.0);
        assert!(indexed_rows.is_sorted_by(|left, right| left.0 < right.0), "an index appears once");
        let removed_keys = delta.moved.iter().map(|(key, _)| key).chain(&delta.deleted);
        self.rows.retain(|row| removed_keys.clone().all(|key| key.key != row.0));
        indexed_rows.into_iter().for_each(|(index, row)| self.rows.insert(index as usize, row));
        assert_eq!(self.rows.len(), delta.row_count as usize);
        self.checksum = delta.checksum;
    }

    fn check_keys(&self, delta: &Delta) {
        let is_held = |key: &IndexedKey| self.rows[key.index as usize].0 == key.key;
        let inserted_keys: Vec<_> = delta.iter_inserted().map(|(key, _)| key).collect();
        let updated_keys: Vec<_> = delta.iter_updated().map(|(key, _)| key).collect();
        let keys = [inserted_keys.as_slice(), &updated_keys, &delta.deleted].concat();
        assert_eq!(keys.len(), BTreeSet::from_iter(keys.iter().map(|key| key.key)).len(), "a key appears once");
        assert!(inserted_keys.iter().all(|key| self.rows.iter().all(|row| row.0 != key.key)));
        assert!(updated_keys.iter().chain(&delta.deleted).chain(delta.moved.iter().map(|(key, _)| key)).all(is_held));
        assert!(self.is_ordered || delta.moved.is_empty());
    }
}
