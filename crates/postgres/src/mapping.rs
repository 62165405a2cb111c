//! Compiles an application against PostgreSQL's catalog, and decides what is replicated.
//!
//! Only the tables and columns that queries read are replicated; stored rows hold NULL elsewhere. A migration that
//! touches none of them therefore needs no reload.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use livejoin_data::{Column, DataType, Expr, Schema, Table, TableId, UnsupportedObject};
use livejoin_sql::{Application, ApplicationSource};
use xxhash_rust::xxh3::xxh3_64;

use crate::catalog::{Catalog, CatalogColumn, CatalogTable, Publication};
use crate::error::{Result, SourceError};
use crate::generated::compile_generation_expression;

pub(crate) struct Mapping {
    pub application: Arc<Application>,
    pub tables: Vec<TableMapping>,
    pub publication: Option<Publication>,
}

pub(crate) struct TableMapping {
    pub table: Table,
    pub upstream: CatalogTable,
    /// The ascending indexes of the columns that are read from PostgreSQL.
    pub copied_columns: Vec<usize>,
    pub generated_columns: Vec<(usize, Expr<usize>)>,
}

impl Mapping {
    /// A table keeps the id that it has in `previous`. The others get ids from `previous.next_table_id` on.
    pub fn build(catalog: Catalog, source: &ApplicationSource, previous: &Schema) -> Result<Self> {
        let mut schema = build_schema(&catalog, source, previous)?;
        let application = Application::compile_queries(schema.clone(), &source.queries_sql)?;
        let queries = application.list_queries().iter();
        let used_ids: BTreeSet<TableId> = queries.flat_map(|query| query.list_used_columns().into_keys()).collect();
        // A standby follows every stream of the schema, so an unused table gets only one.
        for table in schema.tables.iter_mut().filter(|table| !used_ids.contains(&table.id)) {
            table.partition_column = None;
        }
        let application = Arc::new(Application::compile_queries(schema, &source.queries_sql)?);
        let map_table = |&id: &TableId| {
            let table = application.get_schema().get_table(id).expect("a query reads the table");
            let upstream = catalog.tables.iter().find(|upstream| upstream.name == table.name);
            TableMapping::build(&application, table, upstream.expect("the schema was built from the catalog"))
        };
        let tables = used_ids.iter().map(map_table).collect::<Result<_>>()?;
        Ok(Self { application, tables, publication: catalog.publication })
    }

    /// Returns one hash per replicated column, of everything that its stored values depend on.
    ///
    /// Rows that were stored under one mapping are valid for another whose checksums are a subset.
    pub fn compute_column_checksums(&self) -> BTreeSet<u64> {
        let partition_count = self.application.get_schema().partition_count;
        let mut checksums = BTreeSet::new();
        for mapping @ TableMapping { table, upstream, .. } in &self.tables {
            let partitioning = table.partition_column.map(|index| (index, partition_count));
            for index in mapping.list_stored_columns() {
                let CatalogColumn { revision, data_type, .. } = upstream.get_column(index);
                let column = (index, &table.columns[index].data_type, revision, &data_type.revision);
                let fields = (table.id, &upstream.revision, &table.primary_key, partitioning, column);
                checksums.insert(xxh3_64(&serde_json::to_vec(&fields).expect("the fields contain no map")));
            }
        }
        checksums
    }

    /// Returns the tables that the publication lacks.
    pub fn list_unpublished_tables(&self) -> impl Iterator<Item = &CatalogTable> {
        self.tables.iter().map(|mapping| &mapping.upstream).filter(|table| {
            self.publication.as_ref().is_none_or(|publication| {
                table.list_storage_relations().any(|relation| !publication.relation_ids.contains(&relation.id))
            })
        })
    }

    /// Returns the index in `tables` of the table that is the relation `id`, or has it as a partition.
    pub fn find_table_index(&self, id: u32) -> Option<usize> {
        self.tables.iter().position(|mapping| mapping.upstream.relations.iter().any(|relation| relation.id == id))
    }

    pub fn find_table_without_event_trigger(&self) -> Option<&CatalogTable> {
        self.tables.iter().map(|mapping| &mapping.upstream).find(|table| table.lacks_event_trigger)
    }

    /// Returns whether the replication stream has every change of the tables.
    pub fn is_published(&self) -> bool {
        self.publication.as_ref().is_some_and(|publication| publication.is_complete)
            && self.list_unpublished_tables().next().is_none()
            && self.find_table_without_event_trigger().is_none()
    }
}

impl TableMapping {
    fn build(application: &Application, table: &Table, upstream: &CatalogTable) -> Result<Self> {
        let keys = table.primary_key.iter().copied().chain(table.partition_column);
        let used_columns: BTreeSet<usize> = application.get_used_columns(table.id).into_iter().chain(keys).collect();
        let (mut copied_columns, mut generated_columns) = (BTreeSet::new(), Vec::new());
        for index in used_columns {
            let CatalogColumn { name, generation: Some(generation), .. } = upstream.get_column(index) else {
                copied_columns.insert(index);
                continue;
            };
            let expression = compile_generation_expression(
                application.get_schema(),
                (table, upstream),
                index,
                generation,
            )
            .map_err(|cause| {
                SourceError::Setup(format!("cannot compute generated column \"{name}\" of \"{}\": {cause}", table.name))
            })?;
            expression.visit_columns(&mut |&index, _| _ = copied_columns.insert(index));
            generated_columns.push((index, expression));
        }
        let copied_columns = Vec::from_iter(copied_columns);
        match find_table_problem(upstream, &copied_columns) {
            Some(problem) => Err(SourceError::Setup(format!("cannot replicate table \"{}\": {problem}", table.name))),
            None => Ok(Self { table: table.clone(), upstream: upstream.clone(), copied_columns, generated_columns }),
        }
    }

    pub fn list_stored_columns(&self) -> impl Iterator<Item = usize> {
        self.copied_columns.iter().copied().chain(self.generated_columns.iter().map(|(index, _)| *index))
    }
}

fn find_table_problem(table: &CatalogTable, copied_columns: &[usize]) -> Option<String> {
    let mut columns = copied_columns.iter().map(|&index| table.get_column(index));
    if let Some(column) = columns.find(|column| !column.is_readable) {
        Some(format!("column \"{}\" is not readable; run GRANT SELECT ON {} TO ...", column.name, table.qualified_name))
    } else if table.has_row_security {
        Some("row level security would hide rows from the snapshot; run ALTER ROLE ... BYPASSRLS".to_owned())
    } else if table.has_inheritance {
        Some("it has inheritance children; only declarative partitioning is supported".to_owned())
    } else if let Some(relation) = table.list_storage_relations().find(|relation| !relation.is_logged) {
        Some(format!("{} is unlogged or foreign, so its changes are not in the WAL", relation.name))
    } else {
        let name = &table.list_storage_relations().find(|relation| !relation.has_usable_identity)?.name;
        Some(format!(
            "its replica identity lacks the primary key or has a generated column; \
             run ALTER TABLE {name} REPLICA IDENTITY DEFAULT"
        ))
    }
}

/// With a `schema.sql`, only the tables and columns that it declares are visible. Types and keys are the catalog's.
fn build_schema(catalog: &Catalog, source: &ApplicationSource, previous: &Schema) -> Result<Schema> {
    let declarations = ApplicationSource { schema_sql: source.schema_sql.clone(), ..ApplicationSource::default() };
    let declarations = Application::compile(&declarations, None)?;
    let (partition_column_name, partition_count) = source.parse_partitioning()?.unzip();
    let (mut tables, mut next_table_id) = (BTreeMap::new(), previous.next_table_id);
    let mut unsupported = declarations.get_schema().unsupported.clone();
    for upstream in &catalog.tables {
        let declared = declarations.get_schema().find_table(&upstream.name);
        if declared.is_none() && !source.schema_sql.is_empty() {
            continue;
        }
        let Some(mut table) = build_table(upstream, declared, &mut unsupported) else { continue };
        table.id = previous.find_table(&table.name).map_or(next_table_id, |table| table.id);
        next_table_id = next_table_id.max(TableId(table.id.0 + 1));
        let partition_column = partition_column_name.as_deref().and_then(|name| table.find_column(name));
        table.partition_column =
            partition_column.filter(|(_, it)| it.data_type.is_comparable()).map(|(index, _)| index);
        tables.insert(table.id, table);
    }
    if let Some(name) = partition_column_name.filter(|_| tables.values().all(|it| it.partition_column.is_none())) {
        return Err(SourceError::Setup(format!("no table with a primary key has the partition column \"{name}\"")));
    }
    let (tables, partition_count) = (tables.into_values().collect(), partition_count.unwrap_or(1));
    Ok(Schema { tables, next_table_id, partition_count, unsupported })
}

fn build_table(
    upstream: &CatalogTable,
    declared: Option<&Table>,
    unsupported: &mut Vec<UnsupportedObject>,
) -> Option<Table> {
    let name = &upstream.name;
    let hidden_column = Column { is_dropped: true, ..Column::new("", DataType::Text) };
    let mut columns = vec![hidden_column; upstream.columns.last().map_or(0, |column| column.number)];
    let get_declared_type = |name: &str| Some(&declared?.find_column(name)?.1.data_type);
    let visible_columns =
        upstream.columns.iter().filter(|it| declared.is_none() || get_declared_type(&it.name).is_some());
    for (index, column) in visible_columns.enumerate() {
        let text_type = get_declared_type(&column.name)
            .filter(|it| **it == DataType::Text && column.data_type.has_stable_text)
            .cloned();
        if let Some(data_type) = column.data_type.resolve_type().or(text_type) {
            columns[column.number - 1] =
                Column { is_nullable: column.is_nullable, ..Column::new(&column.name, data_type) };
        } else {
            let type_name = &column.data_type.name;
            let cause = if column.data_type.has_stable_text {
                format!("type {type_name} is not supported; declare it as text in schema.sql to read its text form")
            } else {
                format!("type {type_name} is not supported, even as text, because DDL can change its text form")
            };
            unsupported.push(UnsupportedObject::Column {
                table: name.clone(),
                column: column.name.clone(),
                index,
                cause,
            });
        }
    }
    let primary_key: Vec<usize> = upstream.primary_key.iter().flatten().map(|number| number - 1).collect();
    let is_usable = |&index: &usize| !columns[index].is_dropped && upstream.get_column(index).generation.is_none();
    if primary_key.is_empty() || !primary_key.iter().all(is_usable) {
        let cause = "it needs a primary key that is not deferrable and has no unsupported or generated column";
        unsupported.push(UnsupportedObject::Table { table: name.clone(), cause: cause.to_owned() });
        return None;
    }
    Some(Table { id: TableId(0), name: name.clone(), columns, primary_key, partition_column: None })
}
