//! The built-in query through which a client learns that its mutations have committed.

use livejoin_data::{Schema, get_mutation_table};

use crate::query::Query;
use crate::query_file::split_queries;
use crate::type_name::collect_enum_types;

/// It takes precedence over a query of the application with this name.
pub const MUTATION_QUERY_NAME: &str = "livejoin.mutations";

/// It needs no guard: `client_id` is random, and the rows contain only versions.
const STATEMENT: &str = "SELECT sequence, timeline, position FROM livejoin_mutations WHERE client_id = :client_id";

/// Bounds the statement's size. The ids of the timelines below all these forks count as lost.
const UPSTREAM_FORK_COUNT_MAX: usize = 32;

/// Returns the conditions that exclude the versions for which `Schema::is_lost_upstream` holds.
fn format_survival_conditions(schema: &Schema) -> String {
    let format_condition = |(index, (timeline, position))| match index {
        UPSTREAM_FORK_COUNT_MAX => format!(" AND timeline >= {timeline}"),
        _ => format!(" AND (timeline >= {timeline} OR position <= {position})"),
    };
    schema.upstream_forks.iter().rev().enumerate().take(UPSTREAM_FORK_COUNT_MAX + 1).map(format_condition).collect()
}

/// The result depends only on the partition count, the upstream forks and the cluster version of `schema`, so a deploy of
/// other queries keeps its views.
pub(crate) fn compile_mutation_query(schema: &Schema) -> Query {
    let conditions = if schema.cluster_version >= 13 { format_survival_conditions(schema) } else { String::new() };
    let schema = Schema {
        cluster_version: schema.cluster_version,
        partition_count: schema.partition_count,
        tables: vec![get_mutation_table().clone()],
        ..Schema::default()
    };
    let texts =
        split_queries(&format!("-- name: {MUTATION_QUERY_NAME}\n{STATEMENT}{conditions}")).expect("the text is valid");
    let user_types = collect_enum_types(&schema);
    Query::compile(&schema.into(), &user_types, &texts[0]).expect("the statement is valid")
}
