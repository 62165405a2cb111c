//! Decides whether a table's stored rows are still exact after a change of the catalog.
//!
//! Row versions in the catalog reveal a change even after it was reverted, but most changes of a column's row leave its
//! values alone. PostgreSQL changes values without a replication message only by rewriting the table, which gives it a
//! new file, and only for a column whose row it updates. So a column is suspect if both have happened between two
//! observations. The compared state moves with each observation, so a `SET DEFAULT` and a later `TRUNCATE` are no match.

use std::collections::BTreeMap;
use std::sync::Arc;

use livejoin_data::{DataType, Row, Table};
use serde::{Deserialize, Serialize};

use crate::catalog::{CatalogColumn, Relation};
use crate::large_rows::get_omitted_size;
use crate::mapping::TableMapping;

/// Everything that the stored rows of one table depend on, at one observation of the catalog.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TableRevision {
    relation_id: u32,
    #[serde(default)]
    key_revision: KeyRevision,
    /// Of the publication and the event trigger.
    dependency_revision: String,
    primary_key: Vec<usize>,
    partition_column: Option<usize>,
    stream_count: u32,
    /// The table, and the partitions whose rows are stored.
    pub relations: BTreeMap<u32, RelationRevision>,
    /// The stored columns, by index.
    pub columns: BTreeMap<usize, ColumnRevision>,
    /// Set until the stream has a commit at or above this LSN, below which a column may have had another collation or type.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub collation_change_lsn: Option<u64>,
    /// Whether the copy had a stale generated value: see `TableMapping::verify_generated_value`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_stale_values: bool,
    /// False if an earlier build has stored the rows, which missed some stale values and rounded those of a widened column.
    #[serde(default)]
    has_verified_values: bool,
    /// Of the table in PostgreSQL, including the dropped ones. `None` if an earlier release has stored the revision.
    #[serde(default)]
    column_count: Option<usize>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RelationRevision {
    attachment_xid: Option<String>,
    revision: String,
    /// `None` for a partitioned table.
    pub file_id: Option<u32>,
    #[serde(default)]
    owner_id: u32,
}

impl RelationRevision {
    /// Returns whether `relation` had the same name and was published since `self`. See `relation_revision.sql` for the words.
    fn is_continued_by(&self, relation: &Relation) -> bool {
        if self.revision == relation.revision {
            return true;
        }
        let is_owner_change = self.owner_id != relation.owner_id && relation.row_versions.excludes_reverted_rename();
        let is_single_rewrite = relation.row_versions.excludes_second_rewrite();
        let [old_words, new_words] = [&self.revision, &relation.revision].map(|revision| {
            let mut words = Vec::from_iter(revision.split(' '));
            if is_owner_change && let [_, type_xmin, ..] = &mut words[..] {
                *type_xmin = "";
            }
            if is_single_rewrite && let [_, _, "file", file_id, ..] = &mut words[..] {
                *file_id = "";
            }
            words
        });
        old_words == new_words
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ColumnRevision {
    name: String,
    /// Without the modifiers and labels, which limit values but do not affect their encoding.
    data_type: DataType,
    /// The id of an enum, or of a type that is read as text.
    type_id: Option<u32>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    collation: Option<String>,
    /// Stays true, since the stream may still have NULLs from before a `SET NOT NULL`.
    pub is_nullable: bool,
    /// Whether an unreadable value was stored since the table was copied. A query may be unable to look rows up by the column.
    #[serde(default)]
    has_unreadable_value: bool,
    /// A row that still has such a value, while a query cannot.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    witness: Option<Witness>,
    /// Whether such a value was omitted from a large row, and so may equal a readable one whatever its type.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    has_omitted_value: bool,
    /// Whether the log lacks its values: see `TableMapping::private_columns`.
    #[serde(default)]
    is_private: bool,
    /// The version of the column's catalog row, then the ids of its generation expressions in ascending order.
    revision: String,
    /// The versions of an enum's labels in the order of their creation, or the setting that selects the text form.
    type_revision: Option<String>,
    /// Of a generated column. PostgreSQL does not print it while the table is locked.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    expression: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Witness {
    key: Vec<u8>,
    cause: String,
}

/// The identity of a primary key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct KeyRevision {
    constraint_id: Option<u32>,
    /// `None` for a partitioned table.
    index_file_id: Option<u32>,
}

impl KeyRevision {
    /// A type change without a rewrite recreates the constraint around the same file, and `REINDEX` does the opposite.
    fn is_continuation_of(self, old: Self) -> bool {
        self.constraint_id == old.constraint_id
            || self.index_file_id.is_some() && self.index_file_id == old.index_file_id
    }
}

impl From<&Relation> for RelationRevision {
    fn from(relation: &Relation) -> Self {
        Self {
            attachment_xid: relation.attachment_xid.clone(),
            revision: relation.revision.clone(),
            file_id: relation.file_id,
            owner_id: relation.owner_id,
        }
    }
}

impl TableRevision {
    pub fn new(mapping: &TableMapping) -> Self {
        let TableMapping { table, upstream, .. } = mapping;
        let describe_column = |index: usize| {
            let column = upstream.get_column(index);
            let is_built_in = column.data_type.labels.is_none() && column.data_type.resolve_type().is_some();
            let revision = ColumnRevision {
                name: column.name.clone(),
                data_type: table.columns[index].data_type.remove_constraints(),
                type_id: (!is_built_in).then_some(column.data_type.id),
                collation: column.collation.clone(),
                is_nullable: column.is_nullable,
                has_unreadable_value: false,
                witness: None,
                has_omitted_value: false,
                is_private: mapping.private_columns.contains(&index),
                revision: column.revision.clone(),
                type_revision: column.data_type.revision.clone(),
                expression: column.generation.as_ref().map(|generation| generation.get_expression().to_owned()),
            };
            (index, revision)
        };
        Self {
            relation_id: upstream.id,
            key_revision: upstream.key_revision,
            dependency_revision: upstream.dependency_revision.clone(),
            primary_key: table.primary_key.clone(),
            partition_column: table.partition_column,
            stream_count: mapping.stream_count,
            relations: upstream.relations.iter().map(|relation| (relation.id, relation.into())).collect(),
            columns: mapping.list_stored_columns().map(describe_column).collect(),
            collation_change_lsn: None,
            has_stale_values: false,
            has_verified_values: true,
            column_count: Some(list_column_names(mapping).len()),
        }
    }

    /// Returns the revision that rows stored under `self` have under `mapping`, or why they are not exact there.
    ///
    /// The result lacks new partitions: only the stream can tell whether they started empty.
    pub fn advance_to(&self, mapping: &TableMapping) -> Result<Self, String> {
        mapping.check_replicable()?;
        let mut next = Self {
            collation_change_lsn: self.collation_change_lsn,
            has_stale_values: self.has_stale_values,
            ..Self::new(mapping)
        };
        if next.relation_id != self.relation_id {
            return Err("its name refers to another table".to_owned());
        }
        if !self.has_verified_values {
            return Err("an earlier build may have stored wrong values".to_owned());
        }
        // A type change rebuilds the key of a partitioned table without a trace, so its copy tests each new key instead.
        let get_revision = |table: &Self, index| table.columns.get(index).map(|column| column.revision.clone());
        let is_key_rebuilt = mapping.upstream.is_partitioned()
            && self.primary_key.iter().any(|index| get_revision(self, index) != get_revision(&next, index));
        if next.primary_key != self.primary_key
            || !(is_key_rebuilt || next.has_key_of(self))
            || next.dependency_revision != self.dependency_revision
        {
            return Err("its primary key, the publication or the event trigger has changed".to_owned());
        }
        if next.partition_column != self.partition_column || next.stream_count != self.stream_count {
            return Err("its partitioning in livejoin.toml has changed".to_owned());
        }
        next.relations.retain(|id, _| self.relations.contains_key(id));
        let relations: BTreeMap<u32, &Relation> = mapping.upstream.relations.iter().map(|it| (it.id, it)).collect();
        let mut is_rewritten = true;
        for (id, old) in &self.relations {
            match next.relations.get(id) {
                Some(new) if new.attachment_xid != old.attachment_xid => {
                    return Err(format!("partition {id} was detached"));
                }
                Some(_) if !old.is_continued_by(relations[id]) => {
                    return Err(format!("relation {id} may have been renamed, moved, unlogged or published anew"));
                }
                // A change of a column's type rewrites every partition.
                Some(new) => is_rewritten &= new.file_id.is_none() || new.file_id != old.file_id,
                None => return Err(format!("partition {id} was detached or dropped")),
            }
        }
        for (index, new) in &mut next.columns {
            let old = self.columns.get(index).filter(|old| new.is_private || !old.is_private);
            let old = old.ok_or_else(|| format!("column \"{}\" is not stored", new.name))?;
            if let Some(change) = new.find_change(old, is_rewritten, mapping.upstream.get_column(*index)) {
                return Err(format!("column \"{}\" {change}", old.name));
            }
            // A collation or type that was changed and changed back leaves only a new version of the column's row.
            if new.collation != old.collation
                || can_change_without_rewrite(&new.data_type) && new.revision != old.revision
            {
                next.collation_change_lsn = Some(mapping.catalog_lsn);
            }
            new.is_nullable |= old.is_nullable;
            new.has_unreadable_value = old.has_unreadable_value;
            new.witness.clone_from(&old.witness);
            new.has_omitted_value = old.has_omitted_value;
            new.check_omitted_values(*index, mapping)?;
        }
        // A query such as `SELECT *` compiles with and without a column that is gone, which may also have been added since.
        let has_column = |(index, old): (&usize, &ColumnRevision)| {
            mapping.upstream.columns.iter().any(|column| column.number == index + 1 && column.name == old.name)
        };
        let mut added_names = list_column_names(mapping).iter().skip(self.column_count.unwrap_or(usize::MAX));
        if !self.columns.iter().all(has_column) || added_names.any(Option::is_none) {
            next.collation_change_lsn = Some(mapping.catalog_lsn);
        }
        if next.columns.len() < self.columns.len() && next.has_omitted_values() {
            return Err("it has fewer columns, so a value that was omitted from a large row may fit".to_owned());
        }
        Ok(next)
    }

    /// Returns whether the catalog shows that the primary key has held since `old`.
    pub fn has_key_of(&self, old: &Self) -> bool {
        self.key_revision.is_continuation_of(old.key_revision)
    }

    /// Makes the columns nullable that are so in `deployed`, whose rows are stored.
    pub fn keep_nullable_columns(mut self, deployed: Option<&Table>) -> Self {
        for (&index, column) in &mut self.columns {
            column.is_nullable |= deployed.and_then(|table| table.columns.get(index)).is_some_and(|it| it.is_nullable);
        }
        self
    }

    /// Lists the entries of `KnownExpressions`.
    pub fn list_expressions(&self) -> impl Iterator<Item = (String, String)> {
        self.columns.values().filter_map(|column| {
            Some((split_column_revision(&column.revision).1.to_owned(), column.expression.clone()?))
        })
    }

    /// Lists the indexes of the columns whose values the log has.
    pub fn list_logged_columns(&self) -> impl Iterator<Item = usize> {
        self.columns.iter().filter(|(_, column)| !column.is_private).map(|(&index, _)| index)
    }

    /// Returns whether the rows of `self` may lack a value that those of `newer`, a later copy, have. A row that fits the limit
    /// with the columns of `newer` also fits with a subset of them.
    pub fn may_omit_value_of(&self, newer: &Self) -> bool {
        let is_column_subset = self.columns.keys().all(|index| newer.columns.contains_key(index));
        self.has_omitted_values() && (newer.has_omitted_values() || !is_column_subset)
    }

    /// Returns whether every value, or its marker if it is unreadable, depends only on PostgreSQL's row, and so is the same in any copy.
    pub fn has_reproducible_values(&self) -> bool {
        !self.has_omitted_values() && !self.has_stale_values
    }

    fn has_omitted_values(&self) -> bool {
        self.columns.values().any(|column| column.has_omitted_value)
    }

    pub fn list_unreadable_columns(&self) -> Vec<usize> {
        self.columns.iter().filter(|(_, column)| column.has_unreadable_value).map(|(&index, _)| index).collect()
    }

    /// Lists those of `list_unreadable_columns` by which a query of `mapping` could miss a row.
    pub fn list_unreadable_key_columns(&self, mapping: &TableMapping) -> Vec<usize> {
        let mut indexes = self.list_unreadable_columns();
        indexes.retain(|&index| mapping.requires_readable_values(index));
        indexes
    }

    /// Returns why a copy might end the waits of `list_unreadable_key_columns`.
    pub fn find_missing_witness(&self, mapping: &TableMapping) -> Option<String> {
        let mut columns = self.list_unreadable_key_columns(mapping).into_iter().map(|index| &self.columns[&index]);
        columns.find(|column| column.witness.is_none()).map(ColumnRevision::describe_unreadable_lookup)
    }

    pub fn describe_witness(&self, index: usize, mapping: &TableMapping) -> Option<String> {
        Some(mapping.create_error(index, &self.columns.get(&index)?.witness.as_ref()?.cause).message)
    }

    /// Keeps the witnesses for whose key and column index `is_unreadable` holds.
    pub fn retain_witnesses(self: &mut Arc<Self>, is_unreadable: impl Fn(&[u8], usize) -> bool) {
        let is_outdated = |index, column: &ColumnRevision| {
            column.witness.as_ref().is_some_and(|witness| !is_unreadable(&witness.key, index))
        };
        if self.columns.iter().any(|(&index, column)| is_outdated(index, column)) {
            let columns = Arc::make_mut(self).columns.iter_mut().filter(|(index, it)| is_outdated(**index, it));
            columns.for_each(|(_, column)| column.witness = None);
        }
    }

    /// Records the unreadable values of `row`, which is about to be stored. Fails if `mapping` looks rows up by an omitted one,
    /// which can happen if `row` was encoded under an earlier mapping. Returns whether `row` has a column's first.
    pub fn record_unreadable_values(self: &mut Arc<Self>, mapping: &TableMapping, row: &[u8]) -> Result<bool, String> {
        let mut is_first = false;
        for (index, value) in Row::new(row).iter_encoded().enumerate().filter(|(_, value)| value.is_unreadable()) {
            if let Some(column) = Arc::make_mut(self).columns.get_mut(&index) {
                is_first |= !std::mem::replace(&mut column.has_unreadable_value, true);
                column.has_omitted_value |= get_omitted_size(value).is_some();
                column.check_omitted_values(index, mapping)?;
                if column.witness.is_none() && mapping.requires_readable_values(index) {
                    let cause = value.get_unreadable_cause().unwrap_or_default().to_owned();
                    let message = mapping.create_error(index, &cause).message;
                    tracing::warn!("the queries that look rows up by a column wait: {message}");
                    column.witness = Some(Witness { key: mapping.extract_key(row), cause });
                }
            }
        }
        Ok(is_first)
    }
}

impl ColumnRevision {
    /// A copy under `mapping` omits no value of a key column.
    fn check_omitted_values(&self, index: usize, mapping: &TableMapping) -> Result<(), String> {
        match self.has_omitted_value && mapping.key_columns.contains(&index) {
            true => Err(self.describe_unreadable_lookup()),
            false => Ok(()),
        }
    }

    fn describe_unreadable_lookup(&self) -> String {
        format!("column \"{}\" has had an unreadable value, and a query looks rows up by it", self.name)
    }

    fn find_change(&self, old: &Self, is_table_rewritten: bool, column: &CatalogColumn) -> Option<&'static str> {
        let (new_xmin, new_expressions) = split_column_revision(&self.revision);
        let (old_xmin, old_expressions) = split_column_revision(&old.revision);
        let is_enum = matches!(self.data_type.get_element_type().unwrap_or(&self.data_type), DataType::Enum(_));
        let has_same_text_form = match (&self.type_revision, &old.type_revision) {
            (Some(new), Some(old)) if is_enum => is_list_extended(new, old),
            (_, None) if is_enum => true,
            (new, old) => new == old,
        };
        if self.name != old.name {
            Some("was renamed")
        } else if column.is_name_reused && new_xmin != old_xmin {
            Some("may have swapped its name with another column, and swapped back")
        } else if self.data_type != old.data_type || self.type_id != old.type_id {
            Some("has another type")
        } else if is_table_rewritten && new_xmin != old_xmin {
            Some("was altered, and the table was rewritten")
        } else if !is_list_extended(new_expressions, old_expressions) {
            Some("has another generation expression")
        } else if !has_same_text_form {
            Some("has a renamed enum label or another text form")
        } else if column.data_type.has_former_label && self.type_revision != old.type_revision {
            Some("has a new enum label that may have been renamed")
        } else {
            None
        }
    }
}

/// Returns `Relation::column_names` of the table itself.
fn list_column_names(mapping: &TableMapping) -> &[Option<String>] {
    let root = mapping.upstream.relations.iter().find(|relation| relation.id == mapping.upstream.id);
    root.map_or(&[], |root| &root.column_names)
}

/// Returns whether a column of `data_type` can get another order or text form, and the former one again, in the same file.
/// `integer` is binary-coercible to `oid`, and the two timestamp types are in a session in UTC.
fn can_change_without_rewrite(data_type: &DataType) -> bool {
    data_type.is_collatable()
        || matches!(data_type, DataType::Integer | DataType::Timestamp(_) | DataType::TimestampTz(_))
}

/// Returns whether the words of `list` start with those of `prefix`.
fn is_list_extended(list: &str, prefix: &str) -> bool {
    let mut words = list.split_whitespace();
    prefix.split_whitespace().all(|word| words.next() == Some(word))
}

/// Returns the version of the column's catalog row, and the ids of its generation expressions.
pub(crate) fn split_column_revision(revision: &str) -> (&str, &str) {
    revision.split_once(' ').unwrap_or((revision, ""))
}
