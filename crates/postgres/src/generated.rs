//! Generated columns. Logical replication omits them, so the source computes them from the other columns.

use std::collections::BTreeMap;
use std::sync::Arc;

use livejoin_data::{DataType, Expr, Schema, SettingsBinder, Table, resolve_cast};
use livejoin_sql::{Application, Node, Operator, Variable};
use serde::Deserialize;

use crate::catalog::CatalogTable;
use crate::interval_modifier::IntervalModifier;

const CASE_FUNCTIONS: [&str; 5] = ["lower", "upper", "initcap", "texticlike", "texticnlike"];
/// The ends of the names of the calls that order their arguments.
const ORDER_SUFFIXES: [&str; 5] = ["_lt", "_le", "_gt", "_ge", "MINMAXEXPR"];

/// A generation expression, as `generation.sql` describes it.
#[derive(Clone, Debug, Deserialize)]
pub(crate) struct Generation {
    /// `None` if the table was locked, as for `partition_expressions`.
    expression: Option<String>,
    /// Otherwise PostgreSQL computes the value when it is read.
    pub is_stored: bool,
    /// From PostgreSQL 16 on, they can differ from `expression`.
    partition_expressions: Vec<Option<String>>,
    calls: Vec<Call>,
    /// Whether the table was locked, so that `expression` is missing or from an earlier catalog.
    #[serde(skip)]
    pub is_locked: bool,
}

/// The generation expressions of the stored tables, by the ids of their catalog rows in the table and its partitions.
pub(crate) type KnownExpressions = BTreeMap<String, String>;

#[derive(Clone, Debug, Deserialize)]
struct Call {
    /// The name of the function, or the tag of a node that has none.
    name: String,
    is_built_in: bool,
    has_c_collation: bool,
    has_deterministic_collation: bool,
}

impl Generation {
    pub fn get_expression(&self) -> &str {
        self.expression.as_deref().unwrap_or_default()
    }

    /// Takes `known_expression` for the expressions that a lock has hidden.
    pub fn restore_expression(&mut self, known_expression: Option<&String>) {
        self.is_locked = !self.is_complete();
        if self.is_locked {
            self.expression = known_expression.cloned();
            self.partition_expressions.clear();
        }
    }

    fn is_complete(&self) -> bool {
        self.expression.is_some() && self.partition_expressions.iter().all(Option::is_some)
    }

    /// Returns why PostgreSQL's value could differ from ours, which uses built-in functions and collation `C`.
    /// The binder refuses what depends on the encoding.
    fn find_problem(&self) -> Option<String> {
        if !self.is_complete() {
            return Some("another session has locked the table".to_owned());
        }
        let Self { partition_expressions, calls, .. } = self;
        let expression = self.get_expression();
        if let Some(other) = partition_expressions.iter().flatten().find(|other| *other != expression) {
            return Some(format!("a partition has another expression, {other}, than {expression}"));
        }
        calls.iter().find_map(|call| {
            let name = call.name.as_str();
            let is_ordering = ORDER_SUFFIXES.iter().any(|suffix| name.ends_with(suffix));
            let is_collated = is_ordering || CASE_FUNCTIONS.contains(&name) || !call.has_deterministic_collation;
            if !call.is_built_in {
                Some(format!("{expression} calls {name}, a user-defined function or operator"))
            } else if is_collated && !call.has_c_collation {
                Some(format!("{expression} may depend on a collation other than C"))
            } else {
                None
            }
        })
    }
}

/// Compiles the generation expression of the column at `index`, over the column indexes of `table`.
pub(crate) fn compile_generation_expression(
    schema: &Arc<Schema>,
    (table, upstream): (&Table, &CatalogTable),
    index: usize,
    generation: &Generation,
) -> Result<Expr<usize>, String> {
    generation.find_problem().map_or(Ok(()), Err)?;
    let sql = generation.get_expression();
    let query_sql = format!("-- name: generated\nSELECT {sql} AS value FROM {};", upstream.qualified_name);
    // The value depends on no policy or privilege of the subscribers.
    let schema = &Schema { definitions: Arc::default(), ..Schema::clone(schema) };
    let application = Application::compile_queries(schema.clone(), &query_sql).map_err(|error| error.message)?;
    let plan = &application.list_queries()[0].plan;
    let expression = resolve_variable(&plan.root, plan.output[0], table);
    let mut columns = vec![upstream.get_column(index)];
    expression.visit_columns(&mut |&index, _| columns.push(upstream.get_column(index)));
    // PostgreSQL applies the casts and operators of the real type.
    if let Some(column) = columns.iter().find(|column| column.data_type.resolve_type().is_none()) {
        return Err(format!("column \"{}\" of type {} is only read as text", column.name, column.data_type.name));
    }
    let data_type = &upstream.get_column(index).data_type;
    if data_type.is_array && IntervalModifier::parse_type(data_type).is_some() {
        return Err(format!("the conversion to {}[] is not supported", data_type.name));
    }
    let column_type = &table.columns[index].data_type;
    let cast_type = if has_length_limit(column_type) { &column_type.strip_modifiers() } else { column_type };
    let mut expression = resolve_cast(expression, cast_type).map_err(|error| error.to_string())?;
    if generation.is_stored && expression.has_float_output() {
        return Err(format!(
            "{sql} converts a floating-point number to text, which depends on extra_float_digits in the session that \
             writes the row; cast the number to numeric first, or convert it in the query"
        ));
    }
    SettingsBinder::new(schema.settings.clone()).bind_expression(&mut expression).map_err(|error| error.to_string())?;
    Ok(expression)
}

/// Returns whether an assignment to `data_type` fails for a string that a cast would truncate.
pub(crate) fn has_length_limit(data_type: &DataType) -> bool {
    matches!(data_type.get_element_type().unwrap_or(data_type), DataType::Varchar(Some(_)))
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
