//! The rows that a tab holds for one subscription. Applying a result checks its keys and indexes.

use std::collections::{BTreeMap, BTreeSet};

use livejoin_progress::Version;
use livejoin_protocol::client::{ResumeToken, SubscriptionRequest, SubscriptionResult};

use crate::model::{ResultRow, View};

pub struct Subscription {
    pub view: View,
    /// Whether the current connection has answered it.
    pub is_active: bool,
    /// The lowest version at which the pending or active subscription can be answered.
    pub minimum_version: Version,
    /// The newest handle and version.
    pub token: Option<ResumeToken>,
    pub(super) column_names: Vec<String>,
    pub(super) rows: Vec<(String, ResultRow)>,
}

impl Subscription {
    pub fn new(view: View) -> Self {
        let (column_names, rows) = Default::default();
        Self { view, is_active: false, minimum_version: Version::INITIAL, token: None, column_names, rows }
    }

    pub fn create_request(&self, id: u64) -> SubscriptionRequest {
        let (query, params) = (self.view.query.get_name().to_owned(), self.view.encode_parameters().into());
        SubscriptionRequest { id, query, params, resume: self.token.clone() }
    }

    /// Returns the rows, normalized like the model's.
    pub fn list_rows(&self) -> Vec<ResultRow> {
        let mut rows: Vec<_> = self.rows.iter().map(|(_, row)| row.clone()).collect();
        self.view.sort_unordered_rows(&mut rows);
        rows
    }

    pub fn apply_result(&mut self, result: &SubscriptionResult, is_compact: bool) {
        if let Some(columns) = &result.columns {
            self.column_names = columns.iter().map(|column| column.name.clone()).collect();
            assert_eq!(result.ordered.unwrap_or(false), self.view.is_ordered(), "wrong `ordered` in {result:?}");
        }
        if result.reset.is_some() && !result.difference {
            self.rows.clear();
        }
        let keys: BTreeSet<_> = result.insert.keys().chain(result.update.keys()).chain(&result.delete).collect();
        let key_count = result.insert.len() + result.update.len() + result.delete.len();
        assert_eq!(keys.len(), key_count, "repeated key in {result:?}");
        for (key, row) in &result.insert {
            assert!(self.rows.iter().all(|(held, _)| held != key), "duplicate: inserted key {key} is held: {result:?}");
            let has_index = is_compact || self.view.is_ordered();
            assert_eq!(result.index.contains_key(key), has_index, "wrong index of {key} in {result:?}");
            self.rows.push((key.clone(), row.clone()));
        }
        for (key, values) in &result.update {
            let row_index = self.find_row(key);
            for (name, value) in values {
                let column_index = self.column_names.iter().position(|column_name| column_name == name);
                self.rows[row_index].1[column_index.expect("an updated column exists")] = value.clone();
            }
        }
        for key in &result.delete {
            self.rows.remove(self.find_row(key));
        }
        let take_row = |(key, &index): (&String, &u32)| (index as usize, self.rows.remove(self.find_row(key)));
        for (index, row) in result.index.iter().map(take_row).collect::<BTreeMap<_, _>>() {
            assert!(index <= self.rows.len(), "index {index} is out of range in {result:?}");
            self.rows.insert(index, row);
        }
    }

    fn find_row(&self, key: &str) -> usize {
        let index = self.rows.iter().position(|(held, _)| held == key);
        index.unwrap_or_else(|| panic!("gap: key {key} of {:?} is not held", self.view))
    }
}
