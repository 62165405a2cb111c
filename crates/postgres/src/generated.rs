//! Generated columns. Logical replication omits them, so the source computes them from the other columns.

use std::sync::Arc;

use livejoin_data::{Expr, Schema, Table, resolve_cast};
use livejoin_sql::{Application, Node, Operator, Variable};

use crate::catalog::CatalogTable;
use crate::connection::quote_identifier;

/// The calls, as `pg_get_expr` prints them, whose result may depend on the collation. Ours is always `C`.
const COLLATED_CALLS: [&str; 10] =
    ["lower(", "upper(", "initcap(", "~~*", " < ", " <= ", " > ", " >= ", "LEAST(", "GREATEST("];

/// Compiles `sql`, the generation expression of the column at `index`, over the column indexes of `table`.
pub(crate) fn compile_generation_expression(
    schema: &Arc<Schema>,
    (table, upstream): (&Table, &CatalogTable),
    index: usize,
    sql: &str,
) -> Result<Expr<usize>, String> {
    let query_sql = format!("-- name: generated\nSELECT {sql} AS value FROM {};", quote_identifier(&table.name));
    let application = Application::compile_queries(schema.clone(), &query_sql).map_err(|error| error.to_string())?;
    let plan = &application.list_queries()[0].plan;
    let expression = resolve_variable(&plan.root, plan.output[0], table);
    let mut has_c_collation = true;
    expression.visit_columns(&mut |&index, _| has_c_collation &= upstream.get_column(index).has_c_collation);
    if !has_c_collation && COLLATED_CALLS.iter().any(|call| sql.contains(call)) {
        return Err(format!("{sql} may depend on a collation other than C"));
    }
    resolve_cast(expression, &table.columns[index].data_type).map_err(|error| error.to_string())
}

/// Expands `variable` to an expression over the columns of `table`.
fn resolve_variable(node: &Node, variable: Variable, table: &Table) -> Expr<usize> {
    match &node.operator {
        Operator::Map { input, columns } => match columns.iter().find(|(output, _)| *output == variable) {
            Some((_, scalar)) => scalar.substitute_columns(&mut |&inner, _| resolve_variable(input, inner, table)),
            None => resolve_variable(input, variable, table),
        },
        Operator::Scan(scan) => {
            let (index, _) = scan.columns.iter().find(|(_, output)| *output == variable).expect("the scan defines it");
            Expr::new_column(*index, table.columns[*index].data_type.clone())
        }
        _ => unreachable!("PostgreSQL allows no aggregate or subquery in a generation expression"),
    }
}
