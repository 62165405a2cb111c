//! The rows that a client holds, and the strict application of a difference to them.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use serde_json::Value;

#[derive(Deserialize)]
struct Column {
    name: String,
}

/// An element of a message's `results`.
#[derive(Default, Deserialize)]
#[serde(default)]
pub struct Difference {
    pub id: u64,
    pub resumed: bool,
    pub reset: Option<String>,
    #[serde(rename = "difference")]
    pub is_reset_difference: bool,
    columns: Option<Vec<Column>>,
    insert: BTreeMap<String, Vec<Value>>,
    update: BTreeMap<String, BTreeMap<String, Value>>,
    delete: Vec<String>,
    index: BTreeMap<String, usize>,
}

impl Difference {
    pub fn is_empty(&self) -> bool {
        self.insert.is_empty() && self.update.is_empty() && self.delete.is_empty() && self.index.is_empty()
    }

    /// Checks that a reset has a permitted encoding. `is_requested` is `reset_differences` of the connection's `hello`.
    pub fn check_reset_encoding(&self, is_subscribed: bool, is_requested: bool) -> Result<()> {
        if self.is_reset_difference {
            ensure!(is_requested, "`difference` without `reset_differences` in `hello`");
            ensure!(!is_subscribed, "`difference` in `subscribed`");
            ensure!(self.reset.as_deref() == Some("rewind"), "`difference` with `reset` {:?}", self.reset);
        } else {
            ensure!(self.reset.is_none() || self.columns.is_some(), "`reset` with neither `difference` nor `columns`");
        }
        Ok(())
    }
}

#[derive(Default)]
pub struct Rows {
    column_names: Vec<String>,
    rows: Vec<(String, Vec<Value>)>,
}

impl Rows {
    fn find_key(&self, key: &str) -> Result<usize> {
        self.rows
            .iter()
            .position(|(row_key, _)| row_key == key)
            .with_context(|| format!("the client lacks key {key:?}"))
    }

    pub fn apply_difference(&mut self, difference: &Difference, is_ordered: bool) -> Result<()> {
        let Difference { insert, update, delete, index, .. } = difference;
        let keys: BTreeSet<_> = insert.keys().chain(update.keys()).chain(delete).collect();
        ensure!(keys.len() == insert.len() + update.len() + delete.len(), "a key appears more than once");
        if let Some(columns) = &difference.columns {
            self.column_names = columns.iter().map(|column| column.name.clone()).collect();
        }
        if difference.reset.is_some() && !difference.is_reset_difference {
            self.rows.clear();
        }
        for key in delete {
            self.rows.remove(self.find_key(key)?);
        }
        for (key, values) in insert {
            ensure!(self.find_key(key).is_err(), "the client already holds key {key:?}");
            ensure!(values.len() == self.column_names.len(), "row {key:?} has {} values", values.len());
            ensure!(!is_ordered || index.contains_key(key), "inserted row {key:?} has no index");
            self.rows.push((key.clone(), values.clone()));
        }
        for (key, values) in update {
            let row_index = self.find_key(key)?;
            for (name, value) in values {
                let column_index = self.column_names.iter().position(|column_name| column_name == name);
                self.rows[row_index].1[column_index.with_context(|| format!("unknown column {name:?}"))?] =
                    value.clone();
            }
        }
        let mut moved_rows = BTreeMap::new();
        for (key, &row_index) in index {
            let row = self.rows.remove(self.find_key(key)?);
            ensure!(moved_rows.insert(row_index, row).is_none(), "two rows have index {row_index}");
        }
        for (row_index, row) in moved_rows {
            ensure!(row_index <= self.rows.len(), "index {row_index} exceeds the row count {}", self.rows.len());
            self.rows.insert(row_index, row);
        }
        Ok(())
    }

    pub fn format_rows(&self, is_ordered: bool) -> String {
        format_rows(self.rows.iter().map(|(_, values)| values), is_ordered)
    }
}

/// Returns a text that is equal for equal results.
pub fn format_rows(rows: impl IntoIterator<Item = impl serde::Serialize>, is_ordered: bool) -> String {
    let mut texts: Vec<String> =
        rows.into_iter().map(|row| serde_json::to_string(&row).expect("rows are JSON")).collect();
    if !is_ordered {
        texts.sort();
    }
    texts.concat()
}
