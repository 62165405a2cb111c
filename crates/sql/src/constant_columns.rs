//! Decides whether the columns of a result can hold a stored value.

use crate::plan::{Node, Operator, Plan, Variable};
use crate::scalar::ScalarExt;

/// Returns whether every selected column is an expression over literals and parameters.
pub(crate) fn selects_only_constants(plan: &Plan) -> bool {
    plan.output.iter().all(|&variable| is_constant(plan, variable))
}

fn is_constant(plan: &Plan, variable: Variable) -> bool {
    plan.parameters.contains(&variable) || defines_constant(plan, &plan.root, variable)
}

fn defines_constant(plan: &Plan, node: &Node, variable: Variable) -> bool {
    match &node.operator {
        Operator::Map { columns, .. } if let Some((_, scalar)) = columns.iter().find(|it| it.0 == variable) => {
            scalar.list_variables().iter().all(|input| plan.parameters.contains(input))
        }
        Operator::UnionAll { branches, outputs } if let Some(index) = outputs.iter().position(|&it| it == variable) => {
            branches.iter().all(|(_, columns)| is_constant(plan, columns[index]))
        }
        _ => node.list_inputs().into_iter().any(|input| defines_constant(plan, input, variable)),
    }
}

#[cfg(test)]
mod tests {
    use crate::{Application, ApplicationSource};

    #[test]
    fn hide_a_guard_that_selects_a_stored_value() {
        let schema_sql = "CREATE TABLE teams (id bigint PRIMARY KEY, api_key text);".to_owned();
        let queries_sql = "-- name: teams\nSELECT id FROM teams;".to_owned();
        let source = ApplicationSource { schema_sql, queries_sql, config_toml: None };
        let schema = Application::compile(&source, None).unwrap().get_schema().clone();
        for (guard, is_hidden) in [
            ("SELECT 1 AS found FROM teams", false),
            ("SELECT DISTINCT true AS found, :jwt_sub AS subject FROM teams LIMIT 1", false),
            ("SELECT 1 AS found FROM teams WHERE id = 1 UNION SELECT 2 FROM teams WHERE id = 2", false),
            ("SELECT 1 AS found FROM teams HAVING count(*) > 1", false),
            ("SELECT * FROM teams", true),
            ("SELECT 1 AS found, left(api_key, 4) AS prefix FROM teams", true),
            ("SELECT max(api_key) AS found FROM teams HAVING count(*) > 1", true),
            ("SELECT 'a' AS found FROM teams UNION ALL SELECT api_key FROM teams", true),
        ] {
            // The guarded query does not compile, as after a migration.
            let queries =
                format!("-- name: guard\n{guard};\n-- name: guarded\n-- allow: guard\nSELECT dropped FROM teams;");
            let application = Application::compile_each_query(schema.clone(), &queries).unwrap();
            assert_eq!(application.is_guard_only(application.get_query("guard").unwrap()), is_hidden, "{guard}");
        }
    }
}
