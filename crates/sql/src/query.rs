//! One compiled query: its parameters, columns, plan and routing.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use livejoin_data::{
    Bump, DataType, Datum, EvaluationError, InputId, PartitionId, Row, Schema, TableId, append_datum, get_partition,
    parse_json_value,
};
use sqlparser::tokenizer::{Location, Token};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use crate::binder::{BoundStatement, bind_statement};
use crate::error::{Result, abbreviate_text, bail, format_suggestion};
use crate::optimizer::build_plan;
use crate::plan::{Plan, Scalar, Variable};
use crate::query_file::QueryText;
use crate::tokens::fold_identifier;
use crate::type_name::UserTypes;

const CLAIM_PREFIX: &str = "jwt_";

pub type JsonObject = serde_json::Map<String, serde_json::Value>;

#[derive(Clone, Debug, PartialEq)]
pub struct Query {
    pub name: String,
    /// A hash of the name, the statement, the guard, and the definitions of the columns that the plan reads.
    /// Comments, formatting, the case of keywords and unrelated schema changes do not affect it.
    pub fingerprint: u64,
    /// In the order of the encoded parameter row.
    pub parameters: Vec<Parameter>,
    /// The names are unique.
    pub columns: Vec<ResultColumn>,
    /// A query of the same application that must return a row. It has no guard of its own.
    pub guard: Option<Arc<Query>>,
    pub plan: Plan,
    /// The expression over parameters whose partition the confined scans read. `None` if no scan is confined.
    pub partition_value: Option<Scalar>,
    partition_count: u32,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Parameter {
    /// Without the colon.
    pub name: String,
    pub data_type: DataType,
    /// The token's claim that supplies the value, or `None` if the client does.
    pub claim: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ResultColumn {
    pub name: String,
    pub data_type: DataType,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ParameterError {
    #[error("parameter \"{name}\" of type {data_type} is missing")]
    Missing { name: String, data_type: DataType },
    #[error("the token has no claim \"{claim}\", which query \"{query}\" needs")]
    MissingClaim { query: String, claim: String },
    #[error("query \"{query}\" has no parameter \"{name}\"{suggestion}")]
    Unknown { query: String, name: String, suggestion: String },
    #[error("parameter \"{name}\" cannot be set by a client: names that start with \"jwt_\" are bound from the token")]
    Reserved { name: String },
    #[error("parameter \"{name}\": {cause}")]
    InvalidValue { name: String, cause: EvaluationError },
}

impl Query {
    pub(crate) fn compile(schema: &Schema, user_types: &UserTypes, text: &QueryText) -> Result<Self> {
        let BoundStatement { variables, block, columns, order } = bind_statement(schema, user_types, &text.tokens)?;
        let (names, output): (Vec<String>, Vec<Variable>) = columns.into_iter().unzip();
        let (plan, partition_value) = build_plan(schema, variables, block, output, order);
        let build_parameter = |variable: &Variable| {
            let name = plan.variables[variable.get_index()].name.trim_start_matches(':').to_owned();
            // The prefix is matched in any case, so that `:JWT_sub` cannot become a client's parameter.
            let claim = has_claim_prefix(&name).then(|| name[CLAIM_PREFIX.len()..].to_owned());
            Parameter { name, data_type: plan.get_type(*variable).clone(), claim }
        };
        let build_column =
            |(name, variable): (String, &Variable)| ResultColumn { name, data_type: plan.get_type(*variable).clone() };
        let mut query = Self {
            name: text.name.clone(),
            fingerprint: 0,
            parameters: plan.parameters.iter().map(build_parameter).collect(),
            columns: names.into_iter().zip(&plan.output).map(build_column).collect(),
            guard: None,
            plan,
            partition_value,
            partition_count: schema.partition_count,
        };
        query.fingerprint = query.compute_fingerprint(schema, text);
        Ok(query)
    }

    pub(crate) fn attach_guard(mut self, guard: Self, location: Location) -> Result<Self> {
        if guard.plan.root.is_never_empty() {
            bail!(
                location,
                "guard query \"{}\" always returns a row, so it would allow everyone; put its condition in WHERE",
                guard.name
            );
        }
        // With different types, one text could pass the guard as one value and reach the query as another.
        for Parameter { name, data_type, .. } in guard.parameters.iter().filter(|parameter| parameter.claim.is_none()) {
            if let Some(Parameter { data_type: own_type, .. }) = self.parameters.iter().find(|own| own.name == *name)
                && own_type != data_type
                && !(own_type.is_integer() && data_type.is_integer() || own_type.is_string() && data_type.is_string())
            {
                bail!(location, "parameter \"{name}\" has type {own_type} here, but {data_type} in the guard");
            }
        }
        self.fingerprint = xxh3_64([self.fingerprint, guard.fingerprint].map(u64::to_le_bytes).as_flattened());
        self.guard = Some(Arc::new(guard));
        Ok(self)
    }

    fn compute_fingerprint(&self, schema: &Schema, text: &QueryText) -> u64 {
        let mut hasher = Xxh3::new();
        let mut add_field = |field: &str| {
            hasher.update(&(field.len() as u64).to_le_bytes());
            hasher.update(field.as_bytes());
        };
        let format_type = |data_type| serde_json::to_string::<DataType>(data_type).expect("a type has no map");
        add_field(&self.name);
        add_field(&self.partition_count.to_string());
        for token in &text.tokens {
            add_field(&match &token.token {
                Token::Word(word) => format!("\"{}", fold_identifier(&word.value, word.quote_style)),
                other => other.to_string(),
            });
        }
        self.parameters.iter().for_each(|parameter| add_field(&format_type(&parameter.data_type)));
        self.columns
            .iter()
            .for_each(|column| add_field(&format!("{} {}", column.name, format_type(&column.data_type))));
        for (table_id, indexes) in self.list_used_columns() {
            let table = schema.get_table(table_id).expect("the plan was built from this schema");
            add_field(&format!("{} {:?} {:?}", table_id.0, table.primary_key, table.partition_column));
            for index in indexes {
                let column = &table.columns[index];
                add_field(&format!("{index} {} {}", format_type(&column.data_type), column.is_nullable));
            }
        }
        hasher.digest()
    }

    /// Returns whether the query has `ORDER BY`.
    pub fn is_ordered(&self) -> bool {
        self.plan.order.is_some()
    }

    /// Returns the encoded parameter row, from the client's `params` and the verified token's `claims`.
    ///
    /// `params` may also name the parameters of the guard. Their values are checked by [`Self::bind_guard_parameters`].
    pub fn bind_parameters(&self, params: &JsonObject, claims: &JsonObject) -> Result<Vec<u8>, ParameterError> {
        let parameters = self.parameters.iter().chain(self.guard.iter().flat_map(|guard| &guard.parameters));
        let client_names =
            parameters.filter(|parameter| parameter.claim.is_none()).map(|parameter| parameter.name.as_str());
        match params.keys().find(|name| !client_names.clone().any(|client_name| client_name == *name)) {
            None => self.encode_parameters(params, claims),
            Some(name) if has_claim_prefix(name) => Err(ParameterError::Reserved { name: abbreviate_text(name) }),
            Some(name) => Err(ParameterError::Unknown {
                query: self.name.clone(),
                name: abbreviate_text(name),
                suggestion: format_suggestion(name, client_names),
            }),
        }
    }

    /// Returns the guard's encoded parameter row for the same arguments, or `None` without a guard.
    pub fn bind_guard_parameters(
        &self,
        params: &JsonObject,
        claims: &JsonObject,
    ) -> Result<Option<Vec<u8>>, ParameterError> {
        self.guard.as_ref().map(|guard| guard.encode_parameters(params, claims)).transpose()
    }

    fn encode_parameters(&self, params: &JsonObject, claims: &JsonObject) -> Result<Vec<u8>, ParameterError> {
        let (mut row, arena) = (Vec::new(), Bump::new());
        for Parameter { name, data_type, claim } in &self.parameters {
            let json = match claim {
                Some(claim) => claims
                    .get(claim)
                    .ok_or_else(|| ParameterError::MissingClaim { query: self.name.clone(), claim: claim.clone() }),
                None => params
                    .get(name)
                    .ok_or_else(|| ParameterError::Missing { name: name.clone(), data_type: data_type.clone() }),
            }?;
            let datum = parse_json_value(json, data_type, &arena)
                .map_err(|cause| ParameterError::InvalidValue { name: name.clone(), cause })?;
            append_datum(&mut row, datum);
        }
        Ok(row)
    }

    /// Returns the partition that routes the view with the encoded `parameters`, and that its confined scans read.
    ///
    /// All views of a query without a confined scan have one partition, which depends on the query's name.
    pub fn get_partition(&self, parameters: &[u8]) -> PartitionId {
        let Some(value) = &self.partition_value else {
            return get_partition(Datum::from(self.name.as_str()), self.partition_count);
        };
        let arena = Bump::new();
        // If the expression fails here, it fails in each confined scan too, whichever partition that reads.
        let datum = value.evaluate(&|variable: &Variable| Row::new(parameters).get(variable.get_index()), &arena);
        get_partition(datum.unwrap_or(Datum::Null), self.partition_count)
    }

    /// Returns the distinct inputs that a view of `partition` reads, ascending. The guard's are not included.
    pub fn get_inputs(&self, partition: PartitionId) -> Vec<InputId> {
        Vec::from_iter(self.plan.list_scans().iter().map(|scan| scan.get_input(partition)).collect::<BTreeSet<_>>())
    }

    /// Returns the tables that the plan scans, each with the indexes of the columns that it reads or looks up.
    pub fn list_used_columns(&self) -> BTreeMap<TableId, BTreeSet<usize>> {
        let mut tables: BTreeMap<TableId, BTreeSet<usize>> = BTreeMap::new();
        for scan in self.plan.list_scans() {
            let indexes = scan.key.iter().map(|(index, _)| *index).chain(scan.columns.iter().map(|(index, _)| *index));
            tables.entry(scan.table).or_default().extend(indexes);
        }
        tables
    }
}

fn has_claim_prefix(name: &str) -> bool {
    name.get(..CLAIM_PREFIX.len()).is_some_and(|prefix| prefix.eq_ignore_ascii_case(CLAIM_PREFIX))
}
