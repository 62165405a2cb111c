//! One compiled query: its parameters, columns, plan and routing.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use livejoin_data::{
    Bump, CLOCK_INPUT, DataType, Datum, Dependency, EvaluationError, InputId, PartitionId, Row, Schema,
    SessionSettings, TableId, append_datum, get_partition, parse_json,
};
use livejoin_progress::ProtocolVersion;
use serde_json::value::RawValue;
use xxhash_rust::xxh3::xxh3_64;

use crate::binder::{BoundStatement, DEFINITION_LINE_MIN, TokenProjection, UsedLookups, bind_statement};
use crate::error::{Result, SqlError, abbreviate_text, format_suggestion};
use crate::fingerprint::{combine_fingerprints, compute_binding_hash, compute_fingerprint, compute_signature_hash};
use crate::guard::check_optional_claim;
use crate::limits::{GUARDED_ELEMENT_COUNT_MAX, PARAMETER_BYTES_MAX};
use crate::optimizer::{PartitionChoice, build_plan};
use crate::plan::{Plan, Scalar, Variable};
use crate::query_file::QueryText;
use crate::routing::assign_routings;
use crate::scalar::ScalarExt;
use crate::shapes::Shapes;
use crate::type_name::UserTypes;

const CLAIM_PREFIX: &str = "jwt_";

/// The views of a query without a partition value have at most this many partitions. Only the views of one partition
/// share intermediate results.
const SPREAD_PARTITION_COUNT_MAX: u64 = 256;

/// The members of a JSON object. The values are unparsed, so that numbers keep every digit.
pub type JsonObject = BTreeMap<String, Box<RawValue>>;

#[derive(Clone, Debug, PartialEq)]
pub struct Query {
    pub name: String,
    /// A hash of the name, the statement, the guard, and the columns, collations and time zones that it references.
    /// Comments, formatting, the case of keywords, the plan and unrelated schema changes do not affect it.
    pub fingerprint: u64,
    /// A hash of the query's name, and of the names and types of its parameters and result columns.
    pub signature_hash: u64,
    /// A hash of what the plan depends on and the fingerprint omits, since it changes no result: table ids, partitioning, routings,
    /// and PostgreSQL's `NOT NULL`, type modifiers and enum labels. When only this changes, engines build the views again, and no client is reset.
    /// It includes the trace of the binder at every cluster version, and never leaves the process.
    pub plan_revision: u64,
    /// In the order of the encoded parameter row.
    pub parameters: Vec<Parameter>,
    /// The JSON text of the default of each optional parameter or claim, by name.
    pub(crate) defaults: BTreeMap<String, String>,
    /// The names are unique.
    pub columns: Vec<ResultColumn>,
    /// A query of the same application that must return a row. It has no guard of its own.
    pub guard: Option<Arc<Query>>,
    /// The indexes of the guard's array parameters for each element of which it must return a row too.
    pub(crate) guard_array_indexes: Vec<usize>,
    /// With `shapes`, that of the empty shape.
    pub plan: Plan,
    /// Present if the query declares filters or orders.
    pub shapes: Option<Arc<Shapes>>,
    /// The expression over parameters whose partition the confined scans read. `None` if no scan can be confined.
    pub partition_value: Option<Scalar>,
    /// The objects of the upstream catalog that decide its result, without those of its guard. A table is among them only
    /// if a role's privileges apply to it.
    pub dependencies: BTreeSet<Dependency>,
    /// See `BoundStatement::unqualified_table_locations`.
    pub(crate) unqualified_table_locations: BTreeSet<sqlparser::tokenizer::Location>,
    /// See `BoundStatement::token_projections`.
    pub(crate) token_projections: BTreeMap<String, TokenProjection>,
    /// See [`UsedLookups::string_bodies`].
    pub(crate) string_bodies: BTreeSet<(usize, Vec<String>)>,
    partition_count: u32,
    cluster_version: ProtocolVersion,
    settings: Arc<SessionSettings>,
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
    #[error("parameter \"{name}\": {cause}")]
    InvalidShape { name: &'static str, cause: String },
    #[error(
        "with parameter \"{name}\", the parsed parameters take {byte_count} bytes and exceed the limit of \
         {PARAMETER_BYTES_MAX} bytes; a number such as 1e300 counts with all its digits"
    )]
    TooLarge { name: String, byte_count: usize },
    #[error(
        "with parameter \"{name}\", the guard has {element_count} distinct elements or combinations of elements to \
         check, which exceeds the limit of {GUARDED_ELEMENT_COUNT_MAX}"
    )]
    TooManyElements { name: String, element_count: usize },
}

impl Query {
    pub(crate) fn compile(schema: &Arc<Schema>, user_types: &UserTypes, text: &QueryText) -> Result<Self> {
        Self::compile_statement(schema, user_types, text).map_err(|error| match error.location.line {
            DEFINITION_LINE_MIN.. => SqlError { location: text.location, ..error },
            _ => error,
        })
    }

    fn compile_statement(schema: &Arc<Schema>, user_types: &UserTypes, text: &QueryText) -> Result<Self> {
        text.error.clone().map_or(Ok(()), Err)?;
        let statement = bind_statement(schema, user_types, &text.tokens)?;
        text.defaults.iter().try_for_each(|declaration| check_optional_claim(&statement, declaration))?;
        let fingerprint = compute_fingerprint(schema, text, &statement);
        let binding_hash = compute_binding_hash(schema, text, &statement);
        let signature_hash = compute_signature_hash(text, &statement);
        let UsedLookups { dependencies, string_bodies } = statement.used_lookups.clone();
        let token_projections = statement.token_projections.clone();
        let unqualified_table_locations = statement.unqualified_table_locations.clone();
        let names = Vec::from_iter(statement.columns.iter().map(|(name, _)| name.clone()));
        let (shapes, statement) = match &text.template {
            Some(template) => Shapes::new(schema, user_types, template, &statement).map(|it| (Some(it.0), it.1))?,
            None => (None, statement),
        };
        let (plan, partition_value) = plan_statement(schema, statement, PartitionChoice::Best)?;
        let parameter_count = plan.parameters.len() - usize::from(shapes.is_some());
        let build_parameter = |variable: &Variable| {
            let name = plan.variables[variable.get_index()].name.trim_start_matches(':').to_owned();
            // The prefix is matched in any case, so that `:JWT_sub` cannot become a client's parameter.
            let claim = match token_projections.get(&name) {
                Some(projection) => Some(projection.claim.clone().unwrap_or_else(|| "*".to_owned())),
                None => has_claim_prefix(&name).then(|| name[CLAIM_PREFIX.len()..].to_owned()),
            };
            Parameter { name, data_type: plan.get_type(*variable).clone(), claim }
        };
        let build_column =
            |(name, variable): (String, &Variable)| ResultColumn { name, data_type: plan.get_type(*variable).clone() };
        let mut query = Self {
            name: text.name.clone(),
            fingerprint,
            signature_hash,
            plan_revision: 0,
            parameters: plan.parameters[..parameter_count].iter().map(build_parameter).collect(),
            columns: names.into_iter().zip(&plan.output).map(build_column).collect(),
            defaults: BTreeMap::new(),
            guard: None,
            guard_array_indexes: Vec::new(),
            plan,
            shapes: shapes.map(Arc::new),
            partition_value,
            dependencies,
            unqualified_table_locations,
            token_projections,
            string_bodies,
            partition_count: schema.partition_count,
            cluster_version: schema.cluster_version,
            settings: schema.settings.clone(),
        };
        text.defaults.iter().try_for_each(|declaration| query.add_default(declaration))?;
        query.plan_revision = query.compute_plan_revision(schema, binding_hash);
        Ok(query)
    }

    /// Only for [`crate::guard::apply_guard`], which checks the pair.
    pub(crate) fn attach_guard(mut self, guard: Self) -> Self {
        self.fingerprint = combine_fingerprints(self.fingerprint, guard.fingerprint);
        self.guard = Some(Arc::new(guard));
        self
    }

    /// Returns whether the views of `previous`, which has the same fingerprint, can keep running for this query.
    ///
    /// Within a cluster version the plans are not compared: a column that no query reads renumbers their variables.
    pub fn has_same_plan(&self, previous: &Self) -> bool {
        self.plan_revision == previous.plan_revision
            && (self.cluster_version == previous.cluster_version
                || self.list_plans().eq(previous.list_plans()) && self.partition_value == previous.partition_value)
    }

    fn compute_plan_revision(&self, schema: &Schema, binding_hash: u64) -> u64 {
        let mut columns = Vec::new();
        for (table_id, indexes) in self.list_used_columns() {
            let table = schema.get_table(table_id).expect("the plan was built from this schema");
            let used_columns = indexes.into_iter().map(|index| (index, &table.columns[index]));
            columns.extend(
                used_columns.map(|(index, it)| {
                    (table_id, index, &it.data_type, it.is_nullable, table.may_be_unreadable(index))
                }),
            );
        }
        let partition_parameters = self.partition_value.iter().flat_map(Scalar::list_variables);
        let partition_parameters = Vec::from_iter(partition_parameters.map(Variable::get_index));
        xxh3_64(
            &serde_json::to_vec(&(binding_hash, columns, partition_parameters, self.get_inputs(PartitionId(0))))
                .expect("a type has no map"),
        )
    }

    /// Lists `dependencies`, and those of the guard.
    pub fn list_dependencies(&self) -> impl Iterator<Item = &Dependency> {
        self.dependencies.iter().chain(self.guard.iter().flat_map(|guard| &guard.dependencies))
    }

    /// Returns whether the query has `ORDER BY`, or inherits an order from its inputs.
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
        let shape_names = self.shapes.iter().flat_map(|shapes| shapes.list_parameter_names());
        let client_names = client_names.chain(shape_names.map(|name| name as &str));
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

    pub(crate) fn encode_parameters(
        &self,
        params: &JsonObject,
        claims: &JsonObject,
    ) -> Result<Vec<u8>, ParameterError> {
        let mut row = self.encode_values(self.parameters.iter(), params, claims)?;
        self.shapes.iter().try_for_each(|shapes| shapes.append_shape(self, params, &mut row))?;
        Ok(row)
    }

    pub(crate) fn encode_values<'a>(
        &self,
        parameters: impl Iterator<Item = &'a Parameter>,
        params: &JsonObject,
        claims: &JsonObject,
    ) -> Result<Vec<u8>, ParameterError> {
        let mut row = Vec::new();
        for Parameter { name, data_type, claim } in parameters {
            let projected = self.token_projections.get(name).map(|projection| projection.select_claims(claims));
            let json = match &projected {
                Some(object) => object.as_ref(),
                None => claim.as_ref().map_or_else(|| params.get(name), |claim| claims.get(claim)),
            };
            let json = json.map(Box::as_ref).or_else(|| self.get_default(name)).ok_or_else(|| match claim {
                Some(claim) => ParameterError::MissingClaim { query: self.name.clone(), claim: claim.clone() },
                None => ParameterError::Missing { name: name.clone(), data_type: data_type.clone() },
            })?;
            self.append_value(&mut row, name, data_type, json)?;
        }
        Ok(row)
    }

    /// Appends the value `json` of the parameter `name` to `row`.
    pub(crate) fn append_value(
        &self,
        row: &mut Vec<u8>,
        name: &str,
        data_type: &DataType,
        json: &RawValue,
    ) -> Result<(), ParameterError> {
        let arena = Bump::new();
        let datum = self
            .settings
            .parse_parameter(data_type, |data_type| parse_json(json, data_type, &arena), &arena)
            .map_err(|cause| ParameterError::InvalidValue { name: name.to_owned(), cause })?;
        append_datum(row, datum);
        match row.len() > PARAMETER_BYTES_MAX {
            true => Err(ParameterError::TooLarge { name: name.to_owned(), byte_count: row.len() }),
            false => Ok(()),
        }
    }

    /// Returns the partition that routes the view with the encoded `parameters`, and that its confined scans read.
    ///
    /// Without a partition value, it is a hash of the query's name and of `parameters`.
    pub fn get_partition(&self, parameters: &[u8]) -> PartitionId {
        let Some(value) = &self.partition_value else {
            let first = get_partition(Datum::from(self.name.as_str()), self.partition_count);
            let offset = (xxh3_64(parameters) % SPREAD_PARTITION_COUNT_MAX) as u32;
            return PartitionId((first.0 + offset) % self.partition_count);
        };
        let arena = Bump::new();
        // If the expression fails here, it fails in each confined scan too, whichever partition that reads.
        let datum = value.evaluate(&|variable: &Variable| Row::new(parameters).get(variable.get_index()), &arena);
        get_partition(datum.unwrap_or(Datum::Null), self.partition_count)
    }

    /// Returns the partition of the query's only view, if it has no parameter and no partition value.
    pub fn find_only_partition(&self) -> Option<PartitionId> {
        (self.plan.parameters.is_empty() && self.partition_value.is_none()).then(|| self.get_partition(&[]))
    }

    /// Returns whether a scan reads only the view's partition.
    pub fn has_confined_scan(&self) -> bool {
        self.list_scans().any(|scan| scan.is_confined)
    }

    /// Returns the distinct inputs that a view of `partition` reads, ascending. The guard's are not included.
    pub fn get_inputs(&self, partition: PartitionId) -> Vec<InputId> {
        let inputs = self.list_scans().map(|scan| scan.get_input(partition));
        Vec::from_iter(inputs.chain(self.reads_clock().then_some(CLOCK_INPUT)).collect::<BTreeSet<_>>())
    }

    /// Returns the claim that the partition value depends on, if any.
    pub fn find_confining_claim(&self) -> Option<&str> {
        let variables = self.partition_value.as_ref()?.list_variables();
        variables.into_iter().find_map(|variable| self.parameters[variable.get_index()].claim.as_deref())
    }

    /// Returns the tables that the plan scans, each with the indexes of the columns that it reads or looks up.
    pub fn list_used_columns(&self) -> BTreeMap<TableId, BTreeSet<usize>> {
        let mut tables: BTreeMap<TableId, BTreeSet<usize>> = BTreeMap::new();
        for scan in self.list_scans() {
            tables.entry(scan.get_source_table()).or_default().extend(scan.list_used_columns());
        }
        tables
    }
}

/// Returns the plan of `statement`, and its [`Query::partition_value`].
pub(crate) fn plan_statement(
    schema: &Schema,
    mut statement: BoundStatement,
    choice: PartitionChoice<'_>,
) -> Result<(Plan, Option<Scalar>)> {
    let (mut plan, partition_value) = build_plan(schema, &mut statement, choice);
    statement.clock.check_plan(&plan)?;
    plan.iter_roots_mut().for_each(|root| assign_routings(root, schema));
    Ok((plan, partition_value))
}

pub(crate) fn has_claim_prefix(name: &str) -> bool {
    name.get(..CLAIM_PREFIX.len()).is_some_and(|prefix| prefix.eq_ignore_ascii_case(CLAIM_PREFIX))
}
