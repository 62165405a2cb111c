//! The views, SQL functions, policies and privileges of the upstream database. The binder inlines them from their text.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::names::ObjectName;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Definitions {
    pub views: Vec<ViewDefinition>,
    pub functions: Vec<FunctionDefinition>,
    /// Without it, no policy and no privilege is applied.
    pub subscriber: Option<Subscriber>,
    /// A role may read all of a relation that has no entry for it.
    pub restrictions: Vec<Restriction>,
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
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Policy {
    pub name: String,
    pub is_restrictive: bool,
    pub condition: String,
}

impl Definitions {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Returns `queries_sql` and the SQL of every definition, for a search for the names that the queries can depend on.
    pub fn append_texts(&self, queries_sql: &str) -> String {
        let mut texts = vec![queries_sql];
        texts.extend(self.views.iter().map(|view| view.query.as_str()));
        for function in self.functions.iter().filter(|function| function.problem.is_none()) {
            texts.extend([function.body.as_str(), &function.return_type]);
            for parameter in function.parameters.iter().chain(&function.columns) {
                texts.extend([&parameter.type_name].into_iter().chain(&parameter.default).map(String::as_str));
            }
        }
        let policies = self.restrictions.iter().flat_map(|restriction| restriction.policies.iter().flatten());
        texts.extend(policies.map(|policy| policy.condition.as_str()));
        texts.join("\n;\n")
    }

    pub fn find_restriction(&self, role: &str, relation: &ObjectName) -> Option<&Restriction> {
        let parts = [relation.get_schema_name().to_owned(), relation.name.clone()];
        self.restrictions.iter().find(|restriction| restriction.role == role && restriction.relation.is_named(&parts))
    }
}
