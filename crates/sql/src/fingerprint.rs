//! The hashes of a query that all builds must agree on: its fingerprint and its signature.
//!
//! They cover the query's text and what its names resolve to in the schema. The optimizer has no part in them, and no field
//! is `Debug` text or a library's `Display`. A type is hashed in its stored JSON form, which every later release must read.

use std::collections::{BTreeMap, BTreeSet};

use livejoin_data::{DataType, Schema};
use livejoin_progress::ProtocolVersion;
use serde::Serialize;

use crate::binder::{BoundStatement, Resolution};
use crate::query_file::QueryText;
use crate::referenced_columns::list_referenced_columns;

/// The first cluster version whose fingerprints include the reference at which each definition applies.
const TRACE_VERSION: ProtocolVersion = 13;

/// BLAKE3 of a sequence of JSON values, truncated to 64 bits. Finding a query with a given hash takes 2^64 attempts.
#[derive(Default)]
struct FieldHasher(blake3::Hasher);

impl FieldHasher {
    fn add_field(&mut self, field: impl Serialize) {
        serde_json::to_writer(&mut self.0, &field).expect("every map key is a string");
        self.0.update(b"\n");
    }

    fn compute_hash(self) -> u64 {
        u64::from_le_bytes(*self.0.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }
}

/// Returns the names and types of the parameters, and those of the result columns.
fn list_signature(statement: &BoundStatement, map_type: impl Fn(&DataType) -> DataType) -> [Vec<(&str, DataType)>; 2] {
    let BoundStatement { variables, columns, .. } = statement;
    let parameters = variables.infos[..variables.parameter_count]
        .iter()
        .filter(|it| !statement.token_projections.contains_key(&it.name[1..]))
        .map(|it| (&*it.name, map_type(&it.data_type)));
    let columns = columns.iter().map(|(name, variable)| (&**name, map_type(&variables.get_info(*variable).data_type)));
    [parameters.collect(), columns.collect()]
}

/// See [`crate::Query::signature_hash`].
pub(crate) fn compute_signature_hash(text: &QueryText, statement: &BoundStatement) -> u64 {
    let mut hasher = FieldHasher::default();
    hasher.add_field((&text.name, list_signature(statement, DataType::remove_constraints)));
    hasher.compute_hash()
}

/// Returns the [`crate::Query::fingerprint`] of a query without its guard.
pub(crate) fn compute_fingerprint(schema: &Schema, text: &QueryText, statement: &BoundStatement) -> u64 {
    // A deployed constraint changes a query. One that a migration in PostgreSQL changes resets no client.
    let includes_constraints = !schema.settings.is_from_database;
    let mut hasher = hash_statement(schema, text, statement, includes_constraints);
    let definitions = BTreeSet::from_iter(statement.trace.iter().filter_map(Resolution::as_definition));
    if schema.cluster_version < TRACE_VERSION || definitions.is_empty() {
        definitions.into_iter().for_each(|definition| hasher.add_field(definition));
        return hasher.compute_hash();
    }
    for resolution in &statement.trace {
        match resolution {
            Resolution::Type(data_type) if !includes_constraints => {
                hasher.add_field(Resolution::Type(data_type.remove_constraints()));
            }
            resolution => hasher.add_field(resolution),
        }
    }
    hasher.compute_hash()
}

/// Returns a hash of everything that the binder has taken from `schema` for the result. Other builds need not agree on it.
pub(crate) fn compute_binding_hash(schema: &Schema, text: &QueryText, statement: &BoundStatement) -> u64 {
    let mut hasher = hash_statement(schema, text, statement, true);
    hasher.add_field(&statement.trace);
    for (id, indexes) in list_referenced_columns(statement) {
        let table = schema.get_table(id).expect("the binder resolved the table in this schema");
        indexes.into_iter().for_each(|index| hasher.add_field(&table.columns[index].name));
    }
    hasher.compute_hash()
}

/// Hashes the text, the signature, and the referenced columns, collations and time zones.
fn hash_statement(
    schema: &Schema,
    text: &QueryText,
    statement: &BoundStatement,
    includes_constraints: bool,
) -> FieldHasher {
    let map_type =
        |data_type: &DataType| if includes_constraints { data_type.clone() } else { data_type.remove_constraints() };
    let mut hasher = FieldHasher::default();
    hasher.add_field((&text.name, &text.normalized_tokens, list_signature(statement, map_type)));
    hasher.add_field((schema.partition_count, statement.settings_checksum));
    let tables = list_referenced_columns(statement).into_iter().map(|(id, indexes)| {
        let table = schema.get_table(id).expect("the binder resolved the table in this schema");
        (table.original_id.unwrap_or(id), (table, indexes))
    });
    for (original_id, (table, indexes)) in BTreeMap::from_iter(tables) {
        hasher.add_field((original_id, &table.primary_key));
        for index in indexes {
            let column = &table.columns[index];
            let is_nullable = !includes_constraints || column.is_nullable;
            hasher.add_field((
                index,
                map_type(&column.data_type),
                is_nullable,
                &column.collation,
                &column.foreign_type,
            ));
        }
    }
    hasher.add_field(BTreeSet::from_iter(statement.collations.iter().map(|collation| collation.get_fingerprint())));
    hasher.add_field((&statement.field_names, &statement.empty_table_names, statement.rounded_comparison_count));
    hasher
}

pub(crate) fn combine_fingerprints(query_fingerprint: u64, guard_fingerprint: u64) -> u64 {
    let mut hasher = FieldHasher::default();
    hasher.add_field([query_fingerprint, guard_fingerprint]);
    hasher.compute_hash()
}
