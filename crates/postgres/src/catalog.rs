//! PostgreSQL's description of its tables, as `catalog.sql` returns it.

use std::collections::BTreeSet;
use std::sync::Arc;

use livejoin_data::{DataType, EnumType};
use serde::Deserialize;

use crate::connection::{Connection, quote_literal};
use crate::error::Result;
use crate::event_trigger::TRIGGER_NAME;
use crate::generated::Generation;
use crate::setup::SlotName;

#[derive(Debug, Deserialize)]
pub(crate) struct Catalog {
    pub publication: Option<Publication>,
    pub tables: Vec<CatalogTable>,
}

#[derive(Clone, Debug, Deserialize)]
pub(crate) struct Publication {
    pub name: String,
    /// Whether it sends every change, unfiltered, and under the id of the partition that holds the row.
    pub is_complete: bool,
    pub relation_ids: BTreeSet<u32>,
}

#[derive(Clone, Debug, Deserialize)]
pub(crate) struct CatalogTable {
    pub id: u32,
    pub name: String,
    /// Quoted for use in SQL.
    pub qualified_name: String,
    /// Whether it is partitioned or has had children, and the event trigger is missing or disabled.
    pub lacks_event_trigger: bool,
    pub has_inheritance: bool,
    pub has_row_security: bool,
    pub estimated_row_count: u64,
    /// The table and its partitions at every level.
    pub relations: Vec<Relation>,
    /// Column numbers. `None` also for a deferrable key, which is no replica identity.
    pub primary_key: Option<Vec<usize>>,
    pub revision: String,
    pub columns: Vec<CatalogColumn>,
}

#[derive(Clone, Debug, Deserialize)]
pub(crate) struct Relation {
    pub id: u32,
    pub name: String,
    pub has_storage: bool,
    pub is_logged: bool,
    /// Whether the replica identity includes the primary key, and no column that PostgreSQL refuses to publish.
    pub has_usable_identity: bool,
}

#[derive(Clone, Debug, Deserialize)]
pub(crate) struct CatalogColumn {
    /// From 1, and never reused. The column's index in stored rows is `number - 1`.
    pub number: usize,
    pub name: String,
    pub is_nullable: bool,
    pub is_readable: bool,
    pub generation: Option<Generation>,
    pub revision: String,
    pub data_type: CatalogType,
}

/// A type with its domains resolved. For an array, the other fields describe the element.
#[derive(Clone, Debug, Deserialize)]
pub(crate) struct CatalogType {
    pub id: u32,
    pub name: String,
    pub is_array: bool,
    /// Whether a value's text form is independent of other catalog rows, whose changes the stream does not report.
    pub has_stable_text: bool,
    pub labels: Option<Vec<String>>,
    /// Of an enum's labels, or of the setting that selects the text form.
    pub revision: Option<String>,
}

/// Replaces the placeholders `:event_trigger` and `:publication` in `sql`, and those named after an SQL file.
pub(crate) fn expand_sql(sql: &str, publication: &SlotName) -> String {
    sql.replace(":relation_revision", include_str!("relation_revision.sql"))
        .replace(":generation", include_str!("generation.sql"))
        .replace(":event_trigger_revision", include_str!("event_trigger_revision.sql"))
        .replace(":event_trigger", &quote_literal(TRIGGER_NAME))
        .replace(":publication", &quote_literal(publication.as_str()))
}

impl Catalog {
    pub async fn read(connection: &mut Connection, publication: &SlotName) -> Result<Self> {
        connection.query_json(&expand_sql(include_str!("catalog.sql"), publication)).await
    }
}

impl CatalogTable {
    pub fn list_storage_relations(&self) -> impl Iterator<Item = &Relation> {
        self.relations.iter().filter(|relation| relation.has_storage)
    }

    pub fn get_column(&self, index: usize) -> &CatalogColumn {
        self.columns.iter().find(|column| column.number == index + 1).expect("the index is that of a visible column")
    }
}

impl CatalogType {
    /// Returns `None` if the type is not supported.
    pub fn resolve_type(&self) -> Option<DataType> {
        let scalar_type = match &self.labels {
            Some(labels) => DataType::Enum(Arc::new(EnumType { name: self.name.clone(), labels: labels.clone() })),
            // Stored values are already limited to the interval's fields and precision.
            None if self.name.split([' ', '(']).next() == Some("interval") => DataType::Interval,
            None => match self.name.split(['(', ')']).collect::<Vec<_>>()[..] {
                [prefix, modifiers, suffix] => {
                    let modifiers: Option<Vec<i64>> = modifiers.split(',').map(|text| text.parse().ok()).collect();
                    DataType::from_name(&format!("{prefix}{suffix}"), &modifiers?).ok()?
                }
                _ => DataType::from_name(&self.name, &[]).ok()?,
            },
        };
        Some(if self.is_array { scalar_type.into_array() } else { scalar_type })
    }
}
