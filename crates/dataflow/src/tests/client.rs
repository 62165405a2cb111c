//! Applies deltas as a client does, and checks that they follow the protocol.

use std::collections::BTreeSet;

use livejoin_data::Value;

use super::reference::Rows;
use crate::{Delta, RowKey};

#[derive(Clone, Debug, PartialEq)]
pub struct ClientResult {
    is_ordered: bool,
    /// Sorted by key if the result is unordered.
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
            let index = self.find_index(key).expect("an updated key is present");
            for (column, datum) in columns {
                let previous = std::mem::replace(&mut self.rows[index].1[column], Value::new(datum));
                assert_ne!(previous, Value::new(datum), "an update lists only changed columns");
            }
        }
        self.rows.retain(|(key, _)| !delta.deleted_keys.contains(key));
        self.rows.extend(delta.iter_inserted().map(|(key, row)| (key, row.iter().map(Value::new).collect())));
        let indexed_rows: Vec<_> = delta
            .indexes
            .iter()
            .map(|&(key, index)| (index, self.rows.remove(self.find_index(key).unwrap())))
            .collect();
        indexed_rows.into_iter().for_each(|(index, row)| self.rows.insert(index as usize, row));
        if !self.is_ordered {
            self.rows.sort();
        }
        assert_eq!(self.rows.len(), delta.row_count as usize);
        self.checksum = delta.checksum;
    }

    fn find_index(&self, key: RowKey) -> Option<usize> {
        self.rows.iter().position(|row| row.0 == key)
    }

    fn check_keys(&self, delta: &Delta) {
        let inserted_keys: Vec<_> = delta.iter_inserted().map(|(key, _)| key).collect();
        let updated_keys: Vec<_> = delta.iter_updated().map(|(key, _)| key).collect();
        let keys = [inserted_keys.as_slice(), &updated_keys, &delta.deleted_keys].concat();
        assert_eq!(keys.len(), BTreeSet::from_iter(&keys).len(), "a key appears once");
        assert!(keys.iter().all(|key| self.find_index(*key).is_none() == inserted_keys.contains(key)));
        if !self.is_ordered {
            return assert!(delta.indexes.is_empty() && delta.removed_indexes.is_empty());
        }
        assert!(delta.indexes.is_sorted_by(|left, right| left.1 < right.1));
        assert!(inserted_keys.iter().all(|key| delta.indexes.iter().any(|indexed| indexed.0 == *key)));
        let removed_keys = delta.indexes.iter().map(|(key, _)| key).chain(&delta.deleted_keys);
        let removed_indexes: BTreeSet<_> = removed_keys.filter_map(|&key| Some(self.find_index(key)? as u32)).collect();
        assert_eq!(delta.removed_indexes, Vec::from_iter(removed_indexes));
    }
}
