//! Compiles an application against PostgreSQL's catalog, and decides what is replicated.
//!
//! Only the tables and columns that queries read are replicated; stored rows hold NULL elsewhere. A migration that
//! touches none of them therefore needs no copy.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use livejoin_data::{
    Column, DataType, Expr, PartitionId, Row, Schema, StreamId, Table, TableId, UnsupportedObject, get_partition,
};
use livejoin_sql::{
    Application, ApplicationSource, UNFINALIZED_REFUSAL, find_row_security_problem, list_unrestricted_queries,
};
use xxhash_rust::xxh3::xxh3_64;

use crate::catalog::{Catalog, CatalogColumn, CatalogTable, Publication};
use crate::collation::TextCatalog;
use crate::connection::quote_identifier;
use crate::definitions::LOCKED_PROBLEM;
use crate::error::{Result, SourceError};
use crate::generated::compile_generation_expression;
use crate::indexed_columns::list_key_columns;
use crate::interval_modifier::IntervalModifier;
use crate::legacy_names::list_legacy_refusals;
use crate::revision::TableRevision;
use crate::settings::UpstreamSettings;

#[derive(Clone)]
pub(crate) struct Mapping {
    pub application: Arc<Application>,
    /// The first compilation, which has decided the refusals and the partitioning of `application`. Kept only for reuse.
    draft_application: Arc<Application>,
    /// The tables that queries read, or that `retain_stored_columns` keeps.
    pub tables: Vec<Arc<TableMapping>>,
    /// While a query does not compile: the described tables that no other query reads.
    unread_tables: Arc<[CatalogTable]>,
    /// The enums that a query may name, also if no replicated column has them.
    pub named_enum_ids: BTreeSet<u32>,
    /// Every commit that the catalog reflects ends at or below this LSN.
    pub catalog_lsn: u64,
    pub publication: Option<Publication>,
    pub settings: UpstreamSettings,
}

pub(crate) struct TableMapping {
    pub table: Table,
    pub upstream: CatalogTable,
    /// See `Mapping::catalog_lsn`.
    pub catalog_lsn: u64,
    /// The ascending indexes of the columns that are read from PostgreSQL.
    pub copied_columns: Vec<usize>,
    pub generated_columns: Vec<(usize, Expr<usize>)>,
    /// Of the generated columns that have one, by index.
    pub interval_modifiers: BTreeMap<usize, IntervalModifier>,
    /// The copied columns that only generation expressions read. The source keeps them, and the log gets NULL.
    pub private_columns: BTreeSet<usize>,
    pub stream_count: u32,
    /// Why the table cannot be replicated until an operator acts.
    pub problem: Option<String>,
    pub key_columns: BTreeSet<usize>,
}

impl Mapping {
    /// As `build_partial`, but fails unless every query compiles and every table can be replicated.
    pub fn build(catalog: Catalog, source: &ApplicationSource, previous: &Schema) -> Result<Self> {
        let mapping = Self::build_partial(catalog, source, previous)?;
        mapping.check_complete(source).map(|()| mapping)
    }

    /// Fails with every query that does not compile, and every table that cannot be replicated.
    pub fn check_complete(&self, source: &ApplicationSource) -> Result<()> {
        self.check_errors(source, self.list_errors().collect())
    }

    /// As `check_complete`, for a takeover. An upgrade could never be finalized if its own refusals prevented that.
    pub fn check_servable(&self, source: &ApplicationSource) -> Result<()> {
        self.check_errors(source, self.list_errors().filter(|error| !error.contains(UNFINALIZED_REFUSAL)).collect())
    }

    fn check_errors(&self, source: &ApplicationSource, mut errors: Vec<String>) -> Result<()> {
        // A guard's error is also that of the queries that it guards.
        let mut seen_errors = BTreeSet::new();
        errors.retain(|error| seen_errors.insert(error.clone()));
        let tables = &self.application.get_schema().tables;
        if let (Some(name), _) = source.parse_partitioning()?
            && tables.iter().all(|table| find_partition_column(table, &name).is_none())
        {
            errors.push(format!("no table with a primary key has the partition column \"{name}\""));
        }
        errors.extend(livejoin_sql::check_stream_count(self.application.get_schema()).err());
        if errors.is_empty() { Ok(()) } else { Err(SourceError::Setup(errors.join("\n"))) }
    }

    /// As `check_complete`, for a deploy that replaces `current`. A table that cannot be replicated keeps waiting if only
    /// unchanged queries read it.
    pub fn check_deployable(&self, source: &ApplicationSource, current: &Self) -> Result<()> {
        let is_left_waiting = |mapping: &TableMapping| {
            current.find_table(&mapping.table.name).is_some_and(|old| old.problem.is_some())
                && !self.is_read_by_new_query(mapping, current)
        };
        let tables = self.tables.iter().filter(|mapping| !is_left_waiting(mapping)).cloned().collect();
        let result = Self { tables, ..self.clone() }.check_complete(source);
        match (result, self.application.format_finalization_hint()) {
            (Err(SourceError::Setup(message)), Some(hint)) => Err(SourceError::Setup(format!("{message}\n{hint}"))),
            (result, _) => result,
        }
    }

    /// Returns whether a query that `current` lacks, or its guard, reads the table of `mapping`, which is among `tables`.
    pub fn is_read_by_new_query(&self, mapping: &TableMapping, current: &Self) -> bool {
        (self.application.list_queries().iter())
            .filter(|query| current.application.get_query_by_fingerprint(query.fingerprint).is_none())
            .flat_map(|query| [query].into_iter().chain(&query.guard))
            .any(|query| query.list_used_columns().contains_key(&mapping.table.id))
    }

    /// A query that does not compile fails alone, and a table that cannot be replicated waits.
    ///
    /// A table keeps the id that it has in `previous`. The others get ids from `previous.next_table_id` on.
    pub fn build_partial(catalog: Catalog, source: &ApplicationSource, previous: &Schema) -> Result<Self> {
        Self::rebuild_partial(catalog, source, previous, None)
    }

    /// As `build_partial`. It shares the queries of `known_mapping` if the catalog has not changed for them.
    pub fn rebuild_partial(
        catalog: Catalog,
        source: &ApplicationSource,
        previous: &Schema,
        known_mapping: Option<&Self>,
    ) -> Result<Self> {
        let known_applications = known_mapping.into_iter().flat_map(|it| [&*it.application, &it.draft_application]);
        let declarations = ApplicationSource { schema_sql: source.schema_sql.clone(), ..ApplicationSource::default() };
        let declarations = Application::compile(&declarations, None)?;
        let mut schema = build_schema(&catalog, source, &declarations, previous)?;
        livejoin_sql::remove_replaced_policies(source, &mut schema)?;
        let application =
            Application::reuse_or_compile(Arc::new(schema.clone()), &source.queries_sql, known_applications.clone())?;
        let queries = application.list_queries().iter();
        let used_ids: BTreeSet<TableId> = queries.flat_map(|query| query.list_used_columns().into_keys()).collect();
        let unrestricted_queries = list_unrestricted_queries(source, &application)?.into_iter();
        schema.query_refusals.extend(unrestricted_queries.map(|(name, error)| (name, error.message)));
        schema.query_refusals.extend(list_legacy_refusals(&application));
        // A standby follows every stream of the schema, so an unused table gets only one.
        let has_refusal = !application.list_refused_queries().is_empty();
        let may_be_retained =
            |id| has_refusal && previous.get_table(id).is_some_and(|it| it.partition_column.is_some());
        for table in
            schema.tables.iter_mut().filter(|table| !used_ids.contains(&table.id) && !may_be_retained(table.id))
        {
            table.partition_column = None;
        }
        let draft_application = Arc::new(application);
        let known_applications = known_applications.chain([&*draft_application]);
        let application =
            Arc::new(Application::reuse_or_compile(Arc::new(schema), &source.queries_sql, known_applications)?);
        let map_table = |&id: &TableId| {
            let table = application.get_schema().get_table(id).expect("a query reads the table");
            let upstream = catalog.tables.iter().find(|upstream| upstream.name == table.name);
            let upstream = upstream.expect("the schema was built from the catalog");
            let declared_name = upstream.sql_name.find_declaration(&declarations);
            let mut mapping = TableMapping::build(&application, table, upstream, catalog.lsn, &[]);
            if (upstream.has_row_security || declared_name.is_some_and(|name| declarations.declares_row_security(name)))
                && let Some(problem) = find_row_security_problem(source, application.get_schema(), &table.name)?
            {
                let earlier_problem = mapping.problem.map(|earlier| earlier + "\n").unwrap_or_default();
                mapping.problem =
                    Some(format!("{earlier_problem}cannot replicate table \"{}\": {problem}", table.name));
            }
            Ok(Arc::new(mapping))
        };
        let tables: Vec<_> = used_ids.iter().map(map_table).collect::<Result<_>>()?;
        let is_filtered = tables.iter().any(|mapping| mapping.upstream.is_filtered);
        let is_unread = |upstream: &&CatalogTable| has_refusal && tables.iter().all(|it| it.upstream.id != upstream.id);
        Ok(Self {
            application,
            draft_application,
            unread_tables: catalog.tables.iter().filter(is_unread).cloned().collect(),
            tables,
            named_enum_ids: catalog.list_named_enums(),
            publication: catalog
                .publication
                .map(|it| Publication { is_complete: it.is_complete && !is_filtered, ..it }),
            settings: catalog.settings,
            catalog_lsn: catalog.lsn,
        })
    }

    /// Returns whether a table's problem may end with a lock that hides its generation expression, or a query's
    /// refusal with one that hides a definition.
    pub fn lacks_locked_expression(&self) -> bool {
        self.tables.iter().any(|mapping| mapping.problem.is_some() && mapping.upstream.has_locked_expression())
            || !self.list_locked_names().is_empty()
    }

    /// Returns those of `list_refused_names` whose cause is a definition that a lock keeps from being read.
    pub fn list_locked_names(&self) -> BTreeSet<String> {
        let refused_queries = self.application.list_refused_queries().iter();
        refused_queries.filter(|it| it.cause.message.contains(LOCKED_PROBLEM)).map(|it| it.name.clone()).collect()
    }

    pub fn list_refused_names(&self) -> BTreeSet<String> {
        self.application.list_refused_queries().iter().map(|refused| refused.name.clone()).collect()
    }

    /// Returns the first query that does not compile, or table that cannot be replicated.
    pub fn find_error(&self) -> Option<String> {
        self.list_errors().next()
    }

    fn list_errors(&self) -> impl Iterator<Item = String> {
        let query_errors = self.application.list_refused_queries().iter().map(|refused| refused.cause.to_string());
        query_errors.chain(self.tables.iter().filter_map(|table| table.problem.clone()))
    }

    /// Compiles the queries against `schema`, which differs from their own in table ids, wait reasons and `NOT NULL`.
    pub fn compile_application(&self, schema: Schema) -> Application {
        self.reuse_or_compile(schema, None)
    }

    /// As `compile_application`. It may also share the queries of `known_application`.
    pub fn reuse_or_compile(&self, schema: Schema, known_application: Option<&Application>) -> Application {
        let known_applications = known_application.into_iter().chain([&*self.application]);
        Application::reuse_or_compile(Arc::new(schema), self.application.get_queries_sql(), known_applications)
            .expect("the queries were split before")
    }

    /// Extends `Schema::query_refusals`. The tables of those queries stay replicated.
    pub fn refuse_queries(self: Arc<Self>, query_refusals: BTreeMap<String, String>) -> Arc<Self> {
        if query_refusals.is_empty() {
            return self;
        }
        let mut schema = Schema::clone(self.application.get_schema());
        schema.query_refusals.extend(query_refusals);
        Arc::new(Self { application: Arc::new(self.compile_application(schema)), ..Self::clone(&self) })
    }

    /// While a query does not compile, its tables and columns are unknown. So each table of `revisions` is kept with its
    /// columns, if those stay exact. Otherwise the query's repair would need a copy.
    pub fn retain_stored_columns(self: Arc<Self>, revisions: &BTreeMap<TableId, Arc<TableRevision>>) -> Arc<Self> {
        if self.application.list_refused_queries().is_empty() {
            return self;
        }
        let retain_table = |table: &Table, upstream: &CatalogTable| {
            let revision = revisions.get(&table.id)?;
            let is_visible = |&index: &usize| table.columns.get(index).is_some_and(|column| !column.is_dropped);
            let columns = Vec::from_iter(revision.list_logged_columns().filter(is_visible));
            let extended = TableMapping::build(&self.application, table, upstream, self.catalog_lsn, &columns);
            revision.advance_to(&extended).is_ok().then(|| Arc::new(extended))
        };
        let read_tables = self.tables.iter().map(|mapping| {
            // `build` does not find every problem, so an extended mapping would hide one.
            let extended = retain_table(&mapping.table, &mapping.upstream).filter(|_| mapping.problem.is_none());
            extended.unwrap_or_else(|| mapping.clone())
        });
        let schema = self.application.get_schema();
        let unread_tables = self.unread_tables.iter().filter_map(|it| retain_table(schema.find_table(&it.name)?, it));
        Arc::new(Self { tables: read_tables.chain(unread_tables).collect(), ..Self::clone(&self) })
    }

    /// Returns the mapping of the same table as `other`, with the columns that the log gets under `other` too.
    pub fn extend_table(&self, other: &TableMapping) -> Option<TableMapping> {
        // `build` does not find every problem, so an extended mapping would hide one.
        let TableMapping { table, upstream, .. } =
            &**self.find_table(&other.table.name).filter(|it| it.problem.is_none())?;
        let columns =
            Vec::from_iter(other.list_stored_columns().filter(|index| !other.private_columns.contains(index)));
        let is_visible = |&index: &usize| table.columns.get(index).is_some_and(|column| !column.is_dropped);
        (upstream.id == other.upstream.id && columns.iter().all(is_visible))
            .then(|| TableMapping::build(&self.application, table, upstream, self.catalog_lsn, &columns))
    }

    pub fn find_table(&self, name: &str) -> Option<&Arc<TableMapping>> {
        self.tables.iter().find(|mapping| mapping.table.name == name)
    }

    pub fn list_replicable_tables(&self) -> impl Iterator<Item = &Arc<TableMapping>> {
        self.tables.iter().filter(|mapping| mapping.problem.is_none())
    }

    /// Returns the tables whose rows under a checkpoint of format 2 are exact. Its writer ignored interval modifiers, and
    /// compared no generated value with the stored one.
    pub fn list_upgradable_tables(&self) -> impl Iterator<Item = &Arc<TableMapping>> {
        self.tables
            .iter()
            .filter(|mapping| mapping.interval_modifiers.is_empty() && mapping.list_verifiable_columns().is_empty())
    }

    /// Returns the hashes by which a checkpoint of format 2 describes the stored columns.
    ///
    /// Rows that were stored under one mapping are valid for another whose checksums are a subset.
    pub fn compute_column_checksums(&self) -> BTreeSet<u64> {
        let partition_count = self.application.get_schema().partition_count;
        let mut checksums = BTreeSet::new();
        for mapping in &self.tables {
            let TableMapping { table, upstream, .. } = &**mapping;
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

    /// Returns whether the replication stream has every change of the tables that can be replicated.
    pub fn is_published(&self) -> bool {
        self.has_complete_publication() && self.list_unpublished_ids().next().is_none()
    }

    pub fn has_complete_publication(&self) -> bool {
        self.publication.as_ref().is_some_and(|publication| publication.is_complete)
    }

    /// Returns PostgreSQL's ids of the replicable tables that lack the publication or the event trigger.
    pub fn list_unpublished_ids(&self) -> impl Iterator<Item = u32> {
        self.list_replicable_tables().filter(|it| !it.upstream.is_published()).map(|it| it.upstream.id)
    }
}

impl TableMapping {
    fn build(
        application: &Application,
        table: &Table,
        upstream: &CatalogTable,
        catalog_lsn: u64,
        retained_columns: &[usize],
    ) -> Self {
        let keys = table.primary_key.iter().copied().chain(table.partition_column);
        let mut used_columns = BTreeSet::from_iter(application.get_used_columns(table.id).into_iter().chain(keys));
        used_columns.extend(retained_columns);
        let (mut copied_columns, mut generated_columns) = (BTreeSet::new(), Vec::new());
        let mut problem = None;
        for &index in &used_columns {
            let CatalogColumn { name, generation: Some(generation), .. } = upstream.get_column(index) else {
                copied_columns.insert(index);
                continue;
            };
            match compile_generation_expression(application.get_schema(), (table, upstream), index, generation) {
                Ok(expression) => {
                    expression.visit_columns(&mut |&index, _| _ = copied_columns.insert(index));
                    generated_columns.push((index, expression));
                }
                Err(cause) => {
                    problem.get_or_insert(format!(
                        "cannot compute generated column \"{name}\" of \"{}\": {cause}",
                        table.name
                    ));
                }
            }
        }
        let private_columns = &copied_columns - &used_columns;
        let copied_columns = Vec::from_iter(copied_columns);
        let find_modifier = |index| Some((index, IntervalModifier::parse_type(&upstream.get_column(index).data_type)?));
        let describe_problem = |problem| format!("cannot replicate table \"{}\": {problem}", table.name);
        Self {
            problem: problem.or_else(|| find_table_problem(upstream, &copied_columns).map(describe_problem)),
            stream_count: application.get_schema().list_streams(table).count() as u32,
            key_columns: list_key_columns(application, table),
            table: table.clone(),
            upstream: upstream.clone(),
            catalog_lsn,
            interval_modifiers: generated_columns.iter().filter_map(|(index, _)| find_modifier(*index)).collect(),
            private_columns,
            copied_columns,
            generated_columns,
        }
    }

    /// Fails unless the replication stream can keep the table's rows exact.
    pub fn check_replicable(&self) -> Result<(), String> {
        match &self.problem {
            Some(problem) => Err(problem.clone()),
            None if !self.upstream.is_in_publication() => Err("it is not in the publication".to_owned()),
            None if self.upstream.lacks_event_trigger => Err("it needs the event trigger".to_owned()),
            None => Ok(()),
        }
    }

    /// Returns the wait reason of the table while none of its rows are stored.
    pub fn describe_missing_rows(&self) -> &'static str {
        match self.problem {
            Some(_) => "it cannot be replicated",
            None if !self.upstream.is_in_publication() => "it is not in the publication",
            None if self.upstream.lacks_event_trigger => "it needs the event trigger",
            None => "it is being copied",
        }
    }

    pub fn get_partition(&self, row: &[u8]) -> PartitionId {
        let value = self.table.partition_column.map(|index| Row::new(row).get(index));
        value.map_or(PartitionId(0), |value| get_partition(value, self.stream_count))
    }

    /// Returns the streams of a copy of the table that has `id`.
    pub fn list_streams(&self, id: TableId) -> impl Iterator<Item = StreamId> + use<> {
        (0..self.stream_count).map(move |partition| StreamId { table: id, partition: PartitionId(partition) })
    }

    pub fn list_stored_columns(&self) -> impl Iterator<Item = usize> {
        self.copied_columns.iter().copied().chain(self.generated_columns.iter().map(|(index, _)| *index))
    }
}

fn find_table_problem(table: &CatalogTable, copied_columns: &[usize]) -> Option<String> {
    let mut problems = Vec::new();
    let mut columns = copied_columns.iter().map(|&index| table.get_column(index));
    if let Some(CatalogColumn { name, .. }) = columns.find(|column| !column.is_readable) {
        problems
            .push(format!("column \"{name}\" is not readable; run GRANT SELECT ON {} TO ...", table.qualified_name));
    }
    if !table.is_schema_usable {
        let name = quote_identifier(&table.sql_name.schema);
        problems.push(format!("its schema is not accessible; run GRANT USAGE ON SCHEMA {name} TO ..."));
    }
    if table.is_row_security_active {
        problems.push("row level security would hide rows from the snapshot; run ALTER ROLE ... BYPASSRLS".to_owned());
    }
    if table.is_filtered {
        problems.push("it must be published with no row filter or column list".to_owned());
    }
    if table.has_inheritance {
        problems.push("it has inheritance children; only declarative partitioning is supported".to_owned());
    }
    if let Some(relation) = table.list_storage_relations().find(|relation| !relation.is_logged) {
        problems.push(format!("{} is unlogged or foreign, so its changes are not in the WAL", relation.name));
    }
    if let Some(relation) = table.list_storage_relations().find(|relation| !relation.has_usable_identity) {
        problems.push(format!(
            "its replica identity lacks the primary key or has a generated column; \
             run ALTER TABLE {} REPLICA IDENTITY DEFAULT",
            relation.name
        ));
    }
    (!problems.is_empty()).then(|| problems.join("\n  and "))
}

/// With a `schema.sql`, only the tables and columns that it declares are visible. Types and keys are the catalog's.
fn build_schema(
    catalog: &Catalog,
    source: &ApplicationSource,
    declarations: &Application,
    previous: &Schema,
) -> Result<Schema> {
    let (partition_column_name, partition_count) = source.parse_partitioning()?;
    let (mut tables, mut next_table_id) = (BTreeMap::new(), previous.next_table_id);
    let (mut unsupported, mut definitions) = (Vec::new(), catalog.definitions.clone());
    for upstream in &catalog.tables {
        let declared_name = upstream.sql_name.find_declaration(declarations);
        for object in &declarations.get_schema().unsupported {
            let mut object = object.clone();
            let (UnsupportedObject::Table { table, .. } | UnsupportedObject::Column { table, .. }) = &mut object;
            if declared_name == Some(table) {
                table.clone_from(&upstream.name);
                unsupported.push(object);
            }
        }
        let declared = declared_name.and_then(|name| declarations.get_schema().find_table(name));
        if declared.is_none() && !source.schema_sql.is_empty() {
            continue;
        }
        if let (Some(declared), Some(lookups)) = (declared, &mut definitions.lookups) {
            let names =
                upstream.columns.iter().map(|it| it.name.clone()).filter(|it| declared.find_column(it).is_none());
            let names = Some(Vec::from_iter(names)).filter(|it| !it.is_empty() && !definitions.functions.is_empty());
            lookups.undeclared_columns.extend(names.map(|names| (upstream.name.clone(), names)));
        }
        let Some(mut table) = build_table(upstream, declared, &catalog.text, &mut unsupported) else { continue };
        table.id = previous.find_table(&table.name).map_or(next_table_id, |table| table.id);
        // It is a part of the queries' fingerprints, which are compared with the deployed ones.
        table.original_id = previous.find_table(&table.name).and_then(|table| table.original_id);
        next_table_id = next_table_id.max(TableId(table.id.0 + 1));
        table.partition_column = partition_column_name.as_deref().and_then(|name| find_partition_column(&table, name));
        tables.insert(table.id, table);
    }
    Ok(Schema {
        cluster_version: previous.cluster_version,
        tables: tables.into_values().collect(),
        routings: Vec::new(),
        replicated_routes: Vec::new(),
        next_table_id,
        partition_count,
        unsupported,
        collations: catalog.text.collations.clone(),
        names: Some(catalog.build_names()),
        settings: catalog.settings.settings.clone(),
        complete_position: 0,
        waiting_streams: Vec::new(),
        waiting_queries: BTreeMap::new(),
        upcoming_inputs: Vec::new(),
        upstream_forks: BTreeMap::new(),
        proven_loss: None,
        query_refusals: BTreeMap::new(),
        definitions: Arc::new(definitions),
    })
}

fn find_partition_column(table: &Table, name: &str) -> Option<usize> {
    table.find_column(name).filter(|(_, column)| column.data_type.is_comparable()).map(|(index, _)| index)
}

fn build_table(
    upstream: &CatalogTable,
    declared: Option<&Table>,
    text: &TextCatalog,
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
        // A `bytea` that is declared as text is read in its text form, like a type that is not supported.
        let is_binary = |it: &DataType| it.get_element_type().unwrap_or(it) == &DataType::Bytea;
        let own_type = column.data_type.resolve_type().filter(|it| text_type.is_none() || !is_binary(it));
        let is_foreign = own_type.is_none();
        if let Some(data_type) = own_type.or(text_type) {
            columns[column.number - 1] = Column {
                is_nullable: column.is_nullable,
                collation: column.collation.clone(),
                foreign_type: is_foreign.then(|| text.describe_foreign_type(&column.data_type)),
                ..Column::new(&column.name, data_type)
            };
        } else {
            let type_name = &column.data_type.name;
            let cause = if type_name == "bytea" {
                "type bytea needs the setting bytea_output = hex for the source's role".to_owned()
            } else if column.data_type.has_stable_text {
                format!("type {type_name} is not supported; declare it as text in schema.sql to read its text form")
            } else {
                format!(
                    "type {type_name} is not supported, even as text, because a setting or DDL can change its text form"
                )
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
        let cause = "it needs a primary key that is not deferrable, is valid in every partition, and has no \
                     unsupported or generated column";
        unsupported.push(UnsupportedObject::Table { table: name.clone(), cause: cause.to_owned() });
        return None;
    }
    Some(Table {
        id: TableId(0),
        name: name.clone(),
        columns,
        primary_key,
        partition_column: None,
        wait_reason: None,
        original_id: None,
        equal_copies: Vec::new(),
        has_unreadable_values: false,
        unreadable_columns: Vec::new(),
    })
}
