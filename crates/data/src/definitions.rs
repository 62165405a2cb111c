//! The views, SQL functions, policies and privileges of the upstream database. The binder inlines them from their text.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::name_lookups::NameLookups;
use crate::names::ObjectName;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Definitions {
    pub views: Vec<ViewDefinition>,
    pub functions: Vec<FunctionDefinition>,
    /// Without it, no policy and no privilege is applied.
    pub subscriber: Option<Subscriber>,
    /// With `lookups`, each role has an entry for each relation. Otherwise a missing entry permits everything.
    pub restrictions: Vec<Restriction>,
    /// `None` if the definitions are those of `schema.sql`, or were stored by a source of protocol version 12.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lookups: Option<NameLookups>,
    /// Why the text of a view, or of the policies of a table, cannot be inlined.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub relation_problems: Vec<RelationProblem>,
    /// The statements of `schema.sql` that append columns after a definition, in their order.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub column_additions: Vec<ColumnAddition>,
}

/// PostgreSQL binds a view, a policy or a parsed body when it is declared. So the last `later_addition_count` of these are
/// invisible to it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ColumnAddition {
    Table {
        key: String,
        column_names: Vec<String>,
    },
    /// The view had this definition before it was replaced.
    View(ViewDefinition),
}

fn is_zero(count: &usize) -> bool {
    *count == 0
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelationProblem {
    pub relation: ObjectName,
    /// `None` for a view.
    pub policy_name: Option<String>,
    pub problem: String,
}

/// The role whose results clients get.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subscriber {
    pub role: String,
    /// By the name of a setting: the claim that `current_setting` returns for it.
    pub setting_claims: BTreeMap<String, String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ViewDefinition {
    pub name: ObjectName,
    /// Replace the names of the first columns of `query`.
    pub column_names: Vec<String>,
    pub query: String,
    /// The role as which the view reads its relations. `None` with `security_invoker`.
    pub owner: Option<String>,
    /// See [`ColumnAddition`].
    #[serde(default, skip_serializing_if = "is_zero")]
    pub later_addition_count: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FunctionDefinition {
    pub name: ObjectName,
    pub parameters: Vec<FunctionParameter>,
    /// The `OUT` or `TABLE` columns. Without any, the function returns `return_type`.
    pub columns: Vec<FunctionParameter>,
    /// A type, or the table or view whose rows the function returns.
    pub return_type: String,
    pub returns_set: bool,
    pub is_strict: bool,
    /// A query, `RETURN expression`, or `BEGIN ATOMIC ... END` around either.
    pub body: String,
    /// Why the function cannot be inlined, such as its language.
    pub problem: Option<String>,
    /// The owner of a `SECURITY DEFINER` function.
    pub owner: Option<String>,
    /// The value of its clause `SET search_path`.
    pub search_path: Option<String>,
    /// The roles that lack `EXECUTE`.
    pub denied_roles: Vec<String>,
    /// The roles that `schema.sql` gives no `USAGE` on the function's schema.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub roles_without_usage: Vec<String>,
    /// Such a function has a `problem`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_variadic: bool,
    /// See [`ColumnAddition`].
    #[serde(default, skip_serializing_if = "is_zero")]
    pub later_addition_count: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FunctionParameter {
    /// Empty if it has none.
    pub name: String,
    pub type_name: String,
    pub default: Option<String>,
}

/// What limits one role's reads of one table or view.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restriction {
    pub role: String,
    pub relation: ObjectName,
    /// It matters only where PostgreSQL looks the name up, which is not in a view or a policy.
    pub lacks_schema_usage: bool,
    /// `None` if the role may read all columns.
    pub readable_columns: Option<Vec<String>>,
    /// The policies for `SELECT` that apply to the role. `None` if row level security does not.
    pub policies: Option<Vec<Policy>>,
    /// Holds `policies` for a table of `replaced_by_queries`. They apply only where a policy reads that table.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replaced_policies: Option<Vec<Policy>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Policy {
    pub name: String,
    pub is_restrictive: bool,
    pub condition: String,
    /// See [`ColumnAddition`].
    #[serde(default, skip_serializing_if = "is_zero")]
    pub later_addition_count: usize,
}

impl Definitions {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Returns `queries_sql` and the SQL of every definition, for a search for the names that the queries can depend on.
    pub fn append_texts(&self, queries_sql: &str) -> String {
        [vec![queries_sql], self.list_texts()].concat().join("\n;\n")
    }

    /// Returns each piece of SQL that the binder may read.
    pub fn list_texts(&self) -> Vec<&str> {
        let mut texts = Vec::from_iter(self.views.iter().map(|view| view.query.as_str()));
        for function in self.functions.iter().filter(|function| function.problem.is_none()) {
            texts.extend([function.body.as_str(), &function.return_type]);
            for parameter in function.parameters.iter().chain(&function.columns) {
                texts.extend([&parameter.type_name].into_iter().chain(&parameter.default).map(String::as_str));
            }
        }
        // The signature of an overload that cannot be inlined still takes part in the choice.
        let signatures = self.functions.iter().filter(|it| it.problem.is_some()).flat_map(|it| &it.parameters);
        texts.extend(signatures.map(|parameter| parameter.type_name.as_str()));
        let policies =
            self.restrictions.iter().flat_map(|it| it.policies.iter().chain(&it.replaced_policies).flatten());
        texts.extend(policies.map(|policy| policy.condition.as_str()));
        texts
    }

    /// Returns the schemas in which the queries' own unqualified names are found. It is empty without `lookups`.
    pub fn list_query_schemas(&self) -> Vec<String> {
        let Some(lookups) = &self.lookups else { return Vec::new() };
        let role = self.subscriber.as_ref().map_or(&lookups.source_role, |subscriber| &subscriber.role);
        lookups.list_searched_schemas(&lookups.search_path, role).expect("the source looks up each schema of its path")
    }

    /// Returns why the view `relation`, or else its policy `policy_name`, cannot be inlined.
    pub fn find_relation_problem(&self, relation: &ObjectName, policy_name: Option<&str>) -> Option<&str> {
        let mut problems = self.relation_problems.iter().filter(|it| it.policy_name.as_deref() == policy_name);
        Some(&problems.find(|it| it.relation.is_named(&relation.list_qualified_parts()))?.problem)
    }

    pub fn find_restriction(&self, role: &str, relation: &ObjectName) -> Option<&Restriction> {
        let parts = relation.list_qualified_parts();
        self.restrictions.iter().find(|restriction| restriction.role == role && restriction.relation.is_named(&parts))
    }
}
