//! PostgreSQL's description of its tables, as `catalog.sql` returns it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use livejoin_data::{DataType, Definitions, EnumType, Names, ObjectName, Schema};
use livejoin_sql::{Application, ApplicationSource};
use serde::Deserialize;
use serde_json::json;

use crate::collation::TextCatalog;
use crate::column_swaps::{RowVersionCounts, count_row_versions, mark_former_labels, mark_reused_names};
use crate::connection::{Connection, quote_literal};
use crate::definitions::{
    build_locked_relations_sql, fill_template, format_name_array, has_locked_text, read_definitions,
};
use crate::error::Result;
use crate::event_trigger::TRIGGER_NAME;
use crate::generated::{Generation, KnownExpressions};
use crate::mapping::Mapping;
use crate::revision::{KeyRevision, split_column_revision};
use crate::settings::{UpstreamSettings, read_settings};
use crate::setup::SlotName;

#[derive(Clone, Debug, Deserialize)]
pub(crate) struct Catalog {
    pub database: String,
    pub search_path: Option<String>,
    /// Every commit that the catalog reflects ends at or below this LSN.
    pub lsn: u64,
    pub publication: Option<Publication>,
    pub tables: Vec<CatalogTable>,
    /// See [`Names::absent_table_schemas`].
    #[serde(default)]
    pub absent_table_schemas: BTreeMap<String, String>,
    #[serde(skip)]
    pub settings: UpstreamSettings,
    #[serde(skip)]
    pub text: TextCatalog,
    #[serde(skip)]
    pub definitions: Definitions,
}

#[derive(Clone, Debug, Deserialize)]
pub(crate) struct Publication {
    pub id: u32,
    pub name: String,
    /// Whether it sends every kind of change, under the id of the partition that holds the row. In a `Mapping`, it also
    /// filters no table that queries read.
    pub is_complete: bool,
}

#[derive(Clone, Debug, Deserialize)]
pub(crate) struct CatalogTable {
    pub id: u32,
    /// The table's `Table::name`, which includes the schema if the table is not visible on the search path.
    pub name: String,
    pub sql_name: SqlName,
    /// Quoted for use in SQL.
    pub qualified_name: String,
    /// Whether it is partitioned or has had children, and the event trigger is missing or disabled.
    pub lacks_event_trigger: bool,
    pub has_inheritance: bool,
    /// Whether the table or one of its partitions has row level security enabled.
    pub has_row_security: bool,
    /// Whether the publication has a row filter or a column list for the table or one of its partitions.
    #[serde(default)]
    pub is_filtered: bool,
    /// Whether the table's policies apply to the source's role.
    pub is_row_security_active: bool,
    pub is_schema_usable: bool,
    pub estimated_row_count: u64,
    /// The table and its partitions at every level.
    pub relations: Vec<Relation>,
    /// Column numbers. `None` also for a key that is deferrable, and so no replica identity, or not valid.
    pub primary_key: Option<Vec<usize>>,
    /// What a checkpoint of format 2 has hashed: the key's constraint, `dependency_revision`, and the revisions of `relations`.
    pub revision: String,
    #[serde(default)]
    pub key_revision: KeyRevision,
    /// Of the publication and the event trigger.
    pub dependency_revision: String,
    /// Whether the publication includes future partitions too.
    pub is_root_published: bool,
    pub columns: Vec<CatalogColumn>,
}

#[derive(Clone, Debug, Deserialize)]
pub(crate) struct SqlName {
    pub schema: String,
    pub name: String,
    pub is_visible: bool,
}

#[derive(Clone, Debug, Deserialize)]
pub(crate) struct Relation {
    pub id: u32,
    pub name: String,
    /// The transaction that made it a partition.
    pub attachment_xid: Option<String>,
    pub revision: String,
    /// `None` for a partitioned table. A rewrite or a truncation changes it.
    pub file_id: Option<u32>,
    #[serde(default)]
    pub owner_id: u32,
    #[serde(skip)]
    pub row_versions: RowVersionCounts,
    /// By column number minus 1. `None` for a dropped column.
    pub column_names: Vec<Option<String>>,
    pub is_published: bool,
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
    pub collation: Option<String>,
    pub is_readable: bool,
    pub generation: Option<Generation>,
    pub revision: String,
    /// Whether another column may recently have had its name.
    #[serde(skip)]
    pub is_name_reused: bool,
    pub data_type: CatalogType,
}

/// A type with its domains resolved. For an array, the other fields describe the element.
#[derive(Clone, Debug, Deserialize)]
pub(crate) struct CatalogType {
    pub id: u32,
    pub name: String,
    pub enum_name: Option<SqlName>,
    pub is_array: bool,
    /// Whether the elements belong to a domain with a type modifier.
    #[serde(default)]
    pub has_domain_element: bool,
    /// Whether a value's text form is known to be independent of other catalog rows and of unknown settings, whose changes
    /// the stream does not report.
    pub has_stable_text: bool,
    pub labels: Option<Vec<String>>,
    /// Of an enum's labels, or of the setting that selects the text form.
    pub revision: Option<String>,
    /// Whether a label of the enum may recently have been renamed.
    #[serde(skip)]
    pub has_former_label: bool,
}

/// The tables that a `Catalog` describes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum CatalogScope {
    AllTables,
    /// At least those whose names occur in the queries.
    NamedTables,
}

/// Replaces the placeholders `:event_trigger` and `:publication` in `sql`, and those named after an SQL file.
pub(crate) fn expand_sql(sql: &str, publication: &SlotName) -> String {
    sql.replace(":relation_revision", include_str!("relation_revision.sql"))
        .replace(":generation", include_str!("generation.sql"))
        .replace(":event_trigger_revision", include_str!("event_trigger_revision.sql"))
        .replace(":event_trigger", &quote_literal(TRIGGER_NAME))
        .replace(":publication", &quote_literal(publication.get_publication_name()))
}

/// Returns an SQL literal of a JSON object with the search path of `schema`, and the [schema, name] of its visible tables.
fn format_table_bindings(schema: &Schema) -> String {
    // A source of protocol version 12 has resolved the names for its own role instead of the subscribers'.
    let is_for_reading_role = schema.definitions.subscriber.is_none() || schema.definitions.lookups.is_some();
    let names = Vec::from_iter(schema.names.iter().filter(|_| is_for_reading_role).flat_map(|names| {
        let visible_tables = names.tables.iter().filter(|table| table.is_visible);
        visible_tables.map(|table| (names.absent_table_schemas.get(&table.name).or(table.schema.as_ref()), &table.name))
    }));
    let search_path = schema.names.as_ref().and_then(|names| names.search_path.as_ref());
    quote_literal(&json!({"search_path": search_path, "names": names}).to_string())
}

impl Catalog {
    /// Waits for locked tables only if a query of `source` reads a generated column of one, or a definition that names one.
    pub async fn read(connection: &mut Connection, publication: &SlotName, source: &ApplicationSource) -> Result<Self> {
        Self::read_scope(connection, publication, source, None, CatalogScope::AllTables, None).await
    }

    /// The generation expressions of exclusively locked tables are from `known_expressions`, or missing, and the
    /// definitions that name such a table are from `deployed`, or missing. Without `known_expressions`, it waits as `read` does.
    ///
    /// The unqualified table names of `deployed` keep their schemas. Without `deployed`, the result only shows whether the
    /// queries compile: see `read_settings`.
    pub async fn read_scope(
        connection: &mut Connection,
        publication: &SlotName,
        source: &ApplicationSource,
        deployed: Option<&Schema>,
        scope: CatalogScope,
        known_expressions: Option<&KnownExpressions>,
    ) -> Result<Self> {
        let no_expressions = KnownExpressions::new();
        let expressions = known_expressions.unwrap_or(&no_expressions);
        let catalog = Self::query_catalog(connection, publication, source, deployed, scope, Some(expressions)).await?;
        if known_expressions.is_none()
            && (catalog.tables.iter().any(CatalogTable::has_locked_expression) || has_locked_text(&catalog.definitions))
            && Mapping::build_partial(catalog.clone(), source, &Schema::default())?.lacks_locked_expression()
        {
            return Self::query_catalog(connection, publication, source, deployed, scope, None).await;
        }
        Ok(catalog)
    }

    /// Without `known_expressions`, it waits for every locked table that has a generated column or occurs in a definition.
    async fn query_catalog(
        connection: &mut Connection,
        publication: &SlotName,
        source: &ApplicationSource,
        deployed: Option<&Schema>,
        scope: CatalogScope,
        known_expressions: Option<&KnownExpressions>,
    ) -> Result<Self> {
        let (mut definitions, identifiers) =
            read_definitions(connection, source, deployed, known_expressions.is_some()).await?;
        let source = &source.include_definitions(&definitions);
        // A query that does not compile may have read these through a definition that is gone.
        let deployed_tables = deployed.iter().flat_map(|schema| &schema.names).flat_map(|names| &names.tables);
        let mut names = source.list_qualified_names();
        names.extend(deployed_tables.map(|table| [table.get_schema_name().to_owned(), table.name.clone()]));
        let names = serde_json::to_string(&names).expect("the names are strings");
        let values = [
            (":locked_relations", build_locked_relations_sql(known_expressions.is_some())),
            (":has_all_tables", (scope == CatalogScope::AllTables).to_string()),
            (":identifiers", format_name_array(&identifiers)),
            (":searched_schemas", format_name_array(definitions.list_query_schemas())),
            (":qualified_names", quote_literal(&names)),
            (":table_bindings", format_table_bindings(deployed.unwrap_or(&Schema::default()))),
        ];
        let sql = fill_template(&expand_sql(include_str!("catalog.sql"), publication), &values);
        let mut catalog: Self = connection.query_json_on_role_path(&sql).await?;
        for CatalogColumn { generation, revision, .. } in catalog.tables.iter_mut().flat_map(|table| &mut table.columns)
        {
            if let (Some(generation), Some(known_expressions)) = (generation, known_expressions) {
                generation.restore_expression(known_expressions.get(split_column_revision(revision).1));
            }
        }
        // A table keeps the name that it was deployed with.
        for name in definitions.views.iter_mut().map(|view| &mut view.name) {
            name.is_visible &= !catalog.tables.iter().any(|it| it.sql_name.is_visible && it.sql_name.name == name.name);
            if name.is_visible {
                name.key.clone_from(&name.name);
            }
        }
        catalog.definitions = definitions;
        mark_reused_names(connection, &mut catalog.tables).await?;
        mark_former_labels(connection, &mut catalog.tables).await?;
        count_row_versions(connection, &mut catalog.tables).await?;
        let deployed_zones = deployed.map(|schema| &schema.settings.named_zones);
        catalog.settings = read_settings(connection, &catalog, source, deployed_zones).await?;
        catalog.text = TextCatalog::read(connection, &source.list_collation_names()).await?;
        Ok(catalog)
    }

    /// Returns the ids of the enums whose names occur in the queries or their definitions, in any context.
    pub fn list_named_enums(&self) -> BTreeSet<u32> {
        let types = self.tables.iter().flat_map(|table| &table.columns).map(|column| &column.data_type);
        let is_named = |name: &SqlName| self.definitions.lookups.iter().any(|it| it.get_objects(&name.name).is_ok());
        types.filter(|it| it.enum_name.as_ref().is_some_and(is_named)).map(|it| it.id).collect()
    }

    pub fn build_names(&self) -> Names {
        let types = self.tables.iter().flat_map(|table| &table.columns).map(|column| &column.data_type);
        let enum_names: BTreeMap<_, _> = types.filter_map(|it| Some((&it.name, it.enum_name.as_ref()?))).collect();
        Names {
            database: Some(self.database.clone()),
            search_path: self.search_path.clone(),
            absent_table_schemas: self.absent_table_schemas.clone(),
            tables: self.tables.iter().map(|table| table.sql_name.build_object_name(&table.name)).collect(),
            types: enum_names.into_iter().map(|(key, name)| name.build_object_name(key)).collect(),
            domain_array_columns: (self.tables.iter())
                .flat_map(|table| table.columns.iter().map(move |column| (table, column)))
                .filter(|(_, column)| column.data_type.has_domain_element)
                .map(|(table, column)| (table.name.clone(), column.name.clone()))
                .collect(),
            partition_parent_keys: (self.tables.iter())
                .filter(|table| table.list_storage_relations().all(|relation| relation.id != table.id))
                .map(|table| table.name.clone())
                .collect(),
        }
    }
}

impl SqlName {
    fn build_object_name(&self, key: &str) -> ObjectName {
        let Self { schema, name, is_visible } = self.clone();
        ObjectName { schema: Some(schema), name, is_visible, key: key.to_owned() }
    }

    /// Returns the key of the table that declares this one in `schema.sql`. A name without a schema is searched.
    pub fn find_declaration<'a>(&self, declarations: &'a Application) -> Option<&'a str> {
        let is_match = |declared: &&ObjectName| {
            declared.name == self.name && declared.schema.as_ref().map_or(self.is_visible, |it| *it == self.schema)
        };
        Some(&declarations.get_schema().names.as_ref()?.tables.iter().find(is_match)?.key)
    }
}

impl CatalogTable {
    pub fn is_partitioned(&self) -> bool {
        !matches!(&self.relations[..], [relation] if relation.file_id.is_some())
    }

    pub fn has_locked_expression(&self) -> bool {
        self.columns.iter().filter_map(|column| column.generation.as_ref()).any(|generation| generation.is_locked)
    }

    pub fn list_storage_relations(&self) -> impl Iterator<Item = &Relation> {
        self.relations.iter().filter(|relation| relation.file_id.is_some())
    }

    pub fn is_in_publication(&self) -> bool {
        self.list_storage_relations().all(|relation| relation.is_published)
    }

    /// Returns whether the replication stream has every change of the table, given a complete publication.
    pub fn is_published(&self) -> bool {
        self.is_in_publication() && !self.lacks_event_trigger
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
            // With `bytea_output = escape`, its text form differs from the stored one.
            None if self.name == "bytea" && self.revision.is_some() => return None,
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
