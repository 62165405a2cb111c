//! The built-in query through which a client learns that its mutations have committed.

use livejoin_data::{Schema, get_mutation_table};

use crate::query::Query;
use crate::query_file::split_queries;
use crate::type_name::collect_enum_types;

/// It takes precedence over a query of the application with this name.
pub const MUTATION_QUERY_NAME: &str = "livejoin.mutations";

/// It needs no guard: `client_id` is random, and the rows contain only versions.
const STATEMENT: &str = "SELECT sequence, timeline, position FROM livejoin_mutations WHERE client_id = :client_id";

/// The result depends only on the partition count and the cluster version of `schema`, so a deploy keeps its views.
pub(crate) fn compile_mutation_query(schema: &Schema) -> Query {
    let schema = Schema {
        cluster_version: schema.cluster_version,
        partition_count: schema.partition_count,
        tables: vec![get_mutation_table().clone()],
        ..Schema::default()
    };
    let texts = split_queries(&format!("-- name: {MUTATION_QUERY_NAME}\n{STATEMENT}")).expect("the text is constant");
    let user_types = collect_enum_types(&schema);
    Query::compile(&schema.into(), &user_types, &texts[0]).expect("the statement is constant")
}
