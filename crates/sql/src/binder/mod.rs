//! Resolves names and types, and translates a syntax tree into the logical form.
//!
//! A statement is bound twice. In the first pass a parameter takes the type that its first typed context gives it, so
//! `:status IS NULL OR status = :status` needs no cast. The rest become text, and the second pass uses these types.
//! [`parameter_types`] defines which context is the first.

mod aggregate;
mod claims;
mod clock;
mod collation;
mod definitions;
mod derivation;
mod domain_arrays;
mod expression;
mod from;
mod full_join;
mod functions;
mod later_columns;
mod name_resolution;
mod operator;
mod order;
mod overloads;
mod parameter_types;
mod query;
mod recursion;
mod refused_syntax;
mod scope;
mod select;
mod set_functions;
mod settings;
mod signature;
mod subquery;
mod syntax;
mod trace;
mod whole_row;
mod window;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::ops::RangeFrom;

use livejoin_data::{
    Collation, DataType, ForeignType, Schema, SettingsBinder, TypeError, UnsupportedObject, Value, coerce_implicitly,
    find_common_type, resolve_default,
};
use sqlparser::ast;
use sqlparser::tokenizer::{Location, Token, TokenWithSpan};

pub(crate) use self::claims::TokenProjection;
pub(crate) use self::clock::ClockUses;
pub(crate) use self::collation::COLLATION_MISMATCH_TEXT;
use self::collation::{CollationResolver, remove_markers};
pub(crate) use self::definitions::DEFINITION_LINE_MIN;
use self::expression::ExpressionBinder;
pub(crate) use self::name_resolution::UsedLookups;
use self::parameter_types::ClauseOrder;
use self::recursion::OpenCommonTable;
use self::refused_syntax::check_refused_syntax;
use self::scope::Scope;
use self::settings::{bind_block_settings, check_syntax_settings};
pub(crate) use self::syntax::flatten_chain;
pub(crate) use self::trace::Resolution;
use self::whole_row::WholeRows;
use crate::error::{Result, SqlError, bail};
use crate::limits::{NESTING_DEPTH_MAX, RELATION_COUNT_MAX, create_nesting_error};
use crate::parser::{parse_tokens, run_with_syntax_stack};
use crate::plan::{Scalar, SortKey, Variable, VariableInfo};
use crate::relation::{Block, Item, TableReference, VariableSet, Variables};
use crate::scalar::ScalarExt;
use crate::shapes::VALUE_PARAMETER_PREFIX;
use crate::tokens::Cursor;
use crate::type_name::UserTypes;

pub(crate) struct BoundStatement {
    pub cluster_version: u8,
    pub variables: Variables,
    pub block: Block,
    /// A copy of each table of `block` with the conditions of its policies, and of each view or function that restricts its
    /// owner's rows by a claim. Omits those that another of them contains.
    pub policy_blocks: Vec<Block>,
    pub columns: Vec<(String, Variable)>,
    pub order: Option<Vec<SortKey>>,
    /// A hash of the time zone rules that the statement reads, if any.
    pub settings_checksum: Option<u64>,
    /// The collations that the result depends on, except `C`.
    pub collations: BTreeSet<Collation>,
    pub clock: ClockUses,
    /// Those of the whole rows that the statement converts to JSON.
    pub field_names: Vec<String>,
    /// The partitioned tables after `ONLY`, of which the statement reads no row.
    pub empty_table_names: Vec<String>,
    /// The start of each table name that has no schema.
    pub unqualified_table_locations: BTreeSet<Location>,
    /// The number of operands that are rounded like the elements of an array of a domain.
    pub rounded_comparison_count: usize,
    /// What each name has resolved to, in the order of binding.
    pub trace: Vec<Resolution>,
    pub used_lookups: UsedLookups,
    /// See [`later_columns`].
    visible_column_counts: Vec<usize>,
    /// By the name of each parameter that holds a part of the token.
    pub token_projections: BTreeMap<String, TokenProjection>,
}

pub(crate) fn bind_statement(
    schema: &Schema,
    user_types: &UserTypes,
    tokens: &[TokenWithSpan],
) -> Result<BoundStatement> {
    bind_with_parameters(schema, user_types, tokens, collect_parameters(tokens)?)
}

/// The statement gets all `parameters`, in their order, and keeps the types that they have.
pub(crate) fn bind_with_parameters(
    schema: &Schema,
    user_types: &UserTypes,
    tokens: &[TokenWithSpan],
    parameters: Vec<VariableInfo>,
) -> Result<BoundStatement> {
    let cursor = Cursor::new(tokens);
    if !cursor.starts_with_any(&["select", "with", "values"]) && cursor.peek_token() != &Token::LParen {
        return Err(cursor.create_syntax_error("a SELECT statement"));
    }
    check_syntax_settings(tokens, &schema.settings)?;
    check_refused_syntax(tokens)?;
    run_with_syntax_stack(tokens, || {
        let statement = parse_tokens(tokens, |parser| parser.parse_query())?;
        let bind_with_names = |set_column_names| {
            let bind_in_order = |schema: &Schema, clause_order| {
                bind_syntax_tree(
                    schema,
                    user_types,
                    tokens,
                    &statement,
                    parameters.clone(),
                    clause_order,
                    set_column_names,
                )
            };
            // PostgreSQL refuses `SELECT cardinality(:ids) ... WHERE id = ANY(:ids)`, which only the other order can type.
            later_columns::bind_as_declared(schema, cursor.get_location(), |schema| {
                bind_in_order(schema, ClauseOrder::Postgres).or_else(|_| bind_in_order(schema, ClauseOrder::Evaluation))
            })
        };
        let bound = bind_with_names(SetColumnNames::Alias)?;
        if schema.cluster_version >= 13 || !schema.definitions.functions.iter().any(|it| it.returns_set) {
            return Ok(bound);
        }
        // Nodes of version 12 must agree on the result's names, and on the columns that it reads.
        let legacy = bind_with_names(SetColumnNames::Declared).ok().filter(|it| it.has_same_rows(&bound));
        legacy.ok_or_else(|| SqlError::new(cursor.get_location(), crate::UNFINALIZED_REFUSAL))
    })
}

/// The name of the column of `SELECT function() AS alias`, for a function that returns a `TABLE`.
#[derive(Clone, Copy, PartialEq, Eq)]
enum SetColumnNames {
    Alias,
    /// That of the function's signature, as at cluster version 12.
    Declared,
}

impl BoundStatement {
    fn has_same_rows(&self, other: &Self) -> bool {
        (&self.block, &self.order) == (&other.block, &other.order)
            && self.columns.iter().map(|it| it.1).eq(other.columns.iter().map(|it| it.1))
    }
}

fn bind_syntax_tree(
    schema: &Schema,
    user_types: &UserTypes,
    tokens: &[TokenWithSpan],
    statement: &ast::Query,
    mut parameters: Vec<VariableInfo>,
    clause_order: ClauseOrder,
    set_column_names: SetColumnNames,
) -> Result<BoundStatement> {
    let cursor = Cursor::new(tokens);
    let infer_types = |parameters: &[VariableInfo], clause_order: ClauseOrder| {
        let mut binder = Binder::new(schema, user_types, parameters.to_vec(), cursor.get_location());
        binder.clause_order = clause_order;
        binder.set_column_names = set_column_names;
        let query = binder.bind_query(statement, Scope::ROOT)?;
        binder.token_parameters = binder.list_token_parameters(&query.block);
        Ok::<_, SqlError>(binder)
    };
    let mut binder = infer_types(&parameters, clause_order)?;
    // PostgreSQL cannot type `:id` in `SELECT concat(:id) ... WHERE id = :id::bigint`, so `WHERE` goes first for it.
    if !binder.indeterminate_parameters.is_empty()
        && let Ok(other) = infer_types(&parameters, ClauseOrder::Evaluation)
    {
        for &parameter in &binder.indeterminate_parameters {
            parameters[parameter.get_index()] = other.variables.get_info(parameter).clone();
        }
        binder = infer_types(&parameters, clause_order)?;
    }

    let query_locations = binder.whole_rows.query_locations;
    let mut parameters = binder.variables.infos;
    parameters.truncate(binder.variables.parameter_count);
    parameters.extend(binder.token_parameters);
    parameters.sort_by_key(|parameter| parameter.name.starts_with(VALUE_PARAMETER_PREFIX));
    for parameter in parameters.iter_mut().filter(|parameter| parameter.data_type == DataType::Unknown) {
        parameter.data_type = DataType::Text;
    }
    let mut binder = Binder::new(schema, user_types, parameters, cursor.get_location());
    binder.whole_rows.query_locations = query_locations;
    binder.set_column_names = set_column_names;
    let mut query = binder.bind_query(statement, Scope::ROOT)?;
    let mut policy_blocks = std::mem::take(&mut binder.inlining.policy_blocks);
    for block in [&mut query.block].into_iter().chain(&mut policy_blocks) {
        remove_markers(block);
        bind_block_settings(block, &mut binder.settings).map_err(attach_location(cursor.get_location()))?;
        binder.clock.extract_block_bounds(block, &mut binder.variables);
    }
    for parameter in &binder.variables.infos[..binder.variables.parameter_count] {
        binder.settings.bind_parameter(&parameter.data_type);
    }
    let settings_checksum = binder.settings.compute_checksum();
    binder.check_domain_inputs(&query.block)?;

    let columns = rename_repeated_columns(query.columns.into_iter().map(|it| (it.name, it.variable)).collect());
    let is_parameter = |variable: &Variable| variable.get_index() < binder.variables.parameter_count;
    let projections = binder.token_projections.into_iter().filter(|(_, (variable, _))| is_parameter(variable));
    Ok(BoundStatement {
        cluster_version: schema.cluster_version,
        token_projections: projections.map(|(name, (_, projection))| (name[1..].to_owned(), projection)).collect(),
        trace: binder.trace,
        visible_column_counts: binder.inlining.later_columns.visible_counts,
        used_lookups: binder.used_lookups.into_inner(),
        variables: binder.variables,
        block: query.block,
        policy_blocks,
        columns,
        order: query.order,
        settings_checksum,
        collations: binder.collations.used_collations,
        clock: binder.clock,
        field_names: binder.whole_rows.field_names,
        empty_table_names: binder.empty_table_names,
        unqualified_table_locations: binder.unqualified_table_locations,
        rounded_comparison_count: binder.rounded_comparison_count,
    })
}

/// Appends to each repetition of a name the lowest suffix from `_2` on that gives a name which no other column has.
fn rename_repeated_columns(mut columns: Vec<(String, Variable)>) -> Vec<(String, Variable)> {
    let mut used_names = BTreeSet::from_iter(columns.iter().map(|(name, _)| name.clone()));
    let mut next_numbers: BTreeMap<String, RangeFrom<usize>> = BTreeMap::new();
    for (name, _) in &mut columns {
        let Some(numbers) = next_numbers.get_mut(name) else {
            next_numbers.insert(name.clone(), 2..);
            continue;
        };
        let new_name = numbers.map(|number| format!("{name}_{number}")).find(|it| used_names.insert(it.clone()));
        *name = new_name.expect("the numbers are unbounded");
    }
    columns
}

/// Returns the value of a column's default, or `None` if only the primary database can evaluate it.
pub(crate) fn evaluate_default(
    tokens: &[TokenWithSpan],
    data_type: &DataType,
    user_types: &UserTypes,
) -> Result<Option<Value>> {
    let location = Cursor::new(tokens).get_location();
    run_with_syntax_stack(tokens, || {
        let expression = match parse_tokens(tokens, |parser| parser.parse_expr()) {
            Err(_) if is_delimited_expression(Cursor::new(tokens)) => return Ok(None),
            result => result?,
        };
        let schema = Schema::default();
        let mut binder = Binder::new(&schema, user_types, Vec::new(), location);
        let default = ExpressionBinder::new(&mut binder, Scope::ROOT, "DEFAULT").bind_expression(&expression);
        let (Ok(default), None) = (default, binder.clock.now) else { return Ok(None) };
        let is_typed = default.data_type != DataType::Unknown;
        match resolve_default(default, data_type) {
            // PostgreSQL raises this error only when an insert uses the default.
            Err(TypeError::InvalidLiteral(_)) if is_typed => Ok(None),
            result => result.map(Some).map_err(attach_location(location)),
        }
    })
}

/// Returns whether the tokens are one parenthesized expression, call, array or `CASE`, possibly with a cast. `pg_dump`
/// writes all syntax that the parser lacks in that form, whereas a missing comma after a default leaves further tokens.
fn is_delimited_expression(mut cursor: Cursor<'_>) -> bool {
    let is_start = |rest: Cursor<'_>| {
        matches!(rest.peek_token(), Token::LParen | Token::LBracket) || rest.starts_with_any(&["case"])
    };
    if !is_start(cursor) && (cursor.read_name_parts().is_err() || !is_start(cursor)) {
        return false;
    }
    cursor.read_expression_until(|_| true);
    cursor.is_empty() || cursor.peek_token() == &Token::DoubleColon
}

/// Returns the parameters in order of first appearance, without types.
fn collect_parameters(tokens: &[TokenWithSpan]) -> Result<Vec<VariableInfo>> {
    let mut parameters: Vec<VariableInfo> = Vec::new();
    for token in tokens {
        let Token::Placeholder(name) = &token.token else { continue };
        if !name.starts_with(':') {
            bail!(token.span.start, "parameter {name} needs a name; write it as :name");
        }
        if parameters.iter().all(|parameter| parameter.name != *name) {
            parameters.push(VariableInfo { name: name.clone(), data_type: DataType::Unknown });
        }
    }
    Ok(parameters)
}

fn attach_location<E: Display>(location: Location) -> impl Fn(E) -> SqlError {
    move |error| SqlError::new(location, error)
}

/// Converts `values` to their common type.
fn unify_types(construct: &str, values: Vec<Scalar>) -> Result<Vec<Scalar>, TypeError> {
    let data_type = find_common_type(construct, values.iter().map(|value| &value.data_type))?;
    values.into_iter().map(|value| coerce_implicitly(value, &data_type)).collect()
}

struct Binder<'a> {
    schema: &'a Schema,
    user_types: &'a UserTypes,
    settings: SettingsBinder,
    variables: Variables,
    collations: CollationResolver<'a>,
    clock: ClockUses,
    whole_rows: WholeRows,
    inlining: definitions::Inlining<'a>,
    trace: Vec<Resolution>,
    used_lookups: RefCell<UsedLookups>,
    token_projections: claims::TokenProjections,
    /// The result of `list_token_parameters`, after a pass that infers types.
    token_parameters: Vec<VariableInfo>,
    clause_order: ClauseOrder,
    /// Types that apply at the end of the current query, unless another context has typed the parameter by then.
    postponed_types: Vec<(Variable, DataType)>,
    /// The parameters whose first use is an argument that accepts any type.
    indeterminate_parameters: VariableSet,
    /// The column name of each scalar subquery, by its location.
    subquery_names: BTreeMap<Location, String>,
    /// NOT NULL columns that no outer join has extended so far.
    non_null_variables: VariableSet,
    /// The columns of queries that have `ORDER BY`, and those that are computed from them.
    sorted_columns: VariableSet,
    /// The aggregates that have an order, and the values that are computed from one. Only their elements are sorted.
    sorted_collections: VariableSet,
    set_column_names: SetColumnNames,
    domain_arrays: domain_arrays::DomainArrays,
    rounded_comparison_count: usize,
    empty_table_names: Vec<String>,
    unqualified_table_locations: BTreeSet<Location>,
    table_references: Vec<TableReference>,
    /// Columns that take part in name resolution, but that no item defines.
    unsupported_columns: BTreeMap<Variable, &'a UnsupportedObject>,
    /// The columns of tables that are stored in their text form.
    foreign_columns: BTreeMap<Variable, &'a ForeignType>,
    /// The `WITH` queries that were bound, by the location of their names.
    used_common_tables: BTreeSet<Location>,
    /// The queries of `WITH RECURSIVE` whose definitions enclose the current construct, outermost first.
    open_common_tables: Vec<OpenCommonTable>,
    /// The start of the innermost construct that has a location, for errors in those that have none.
    location: Location,
    depth: usize,
    relation_count: usize,
}

impl<'a> Binder<'a> {
    fn new(schema: &'a Schema, user_types: &'a UserTypes, parameters: Vec<VariableInfo>, location: Location) -> Self {
        let mut inlining = definitions::Inlining::default();
        inlining.context.current_role = schema.definitions.subscriber.as_ref().map(|subscriber| &*subscriber.role);
        Self {
            inlining,
            trace: Vec::new(),
            used_lookups: RefCell::default(),
            token_projections: BTreeMap::new(),
            token_parameters: Vec::new(),
            schema,
            user_types,
            settings: SettingsBinder::new(schema.settings.clone()),
            variables: Variables {
                parameter_count: parameters.len(),
                infos: parameters,
                policy_variables: VariableSet::new(),
            },
            collations: CollationResolver::new(&schema.collations),
            clock: ClockUses::default(),
            whole_rows: WholeRows::default(),
            clause_order: ClauseOrder::Evaluation,
            postponed_types: Vec::new(),
            indeterminate_parameters: VariableSet::new(),
            subquery_names: BTreeMap::new(),
            non_null_variables: VariableSet::new(),
            sorted_columns: VariableSet::new(),
            sorted_collections: VariableSet::new(),
            set_column_names: SetColumnNames::Alias,
            empty_table_names: Vec::new(),
            unqualified_table_locations: BTreeSet::new(),
            domain_arrays: domain_arrays::DomainArrays::default(),
            rounded_comparison_count: 0,
            table_references: Vec::new(),
            unsupported_columns: BTreeMap::new(),
            foreign_columns: BTreeMap::new(),
            used_common_tables: BTreeSet::new(),
            open_common_tables: Vec::new(),
            location,
            depth: 0,
            relation_count: 0,
        }
    }

    /// Runs `bind` one nesting level deeper, at `location`.
    fn bind_nested<T>(&mut self, location: Location, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let outer_location = self.enter_level(location)?;
        let result = bind(self)?;
        self.leave_level(outer_location);
        Ok(result)
    }

    /// Returns the location to pass to [`Self::leave_level`].
    fn enter_level(&mut self, location: Location) -> Result<Location> {
        self.depth += 1;
        if self.depth > NESTING_DEPTH_MAX {
            return Err(create_nesting_error(location));
        }
        Ok(std::mem::replace(&mut self.location, location))
    }

    fn leave_level(&mut self, outer_location: Location) {
        self.depth -= 1;
        self.location = outer_location;
    }

    fn count_relation(&mut self, location: Location) -> Result<()> {
        self.relation_count += 1;
        if self.relation_count > RELATION_COUNT_MAX {
            bail!(
                location,
                "the query exceeds the limit of {RELATION_COUNT_MAX} table references, SELECT blocks and windows"
            );
        }
        Ok(())
    }

    /// Returns a reference to a column that a name or `*` at `location` resolved to.
    fn read_column(&mut self, variable: Variable, location: Location) -> Result<Scalar> {
        if let Some(column) = self.unsupported_columns.get(&variable) {
            return Err(SqlError::new(location, column));
        }
        if let Some(message) = self.inlining.undeclared_columns.get(&variable) {
            return Err(SqlError::new(location, message));
        }
        self.check_column_privilege(variable, location)?;
        let reference = self.variables.build_reference(variable);
        Ok(match self.foreign_columns.get(&variable) {
            Some(foreign_type) => self.settings.bind_foreign_column(reference, foreign_type),
            None => reference,
        })
    }

    /// Assigns the types that resolution inferred in `expression` to the parameters that have none yet.
    fn record_parameter_types(&mut self, expression: &Scalar) {
        self.record_polymorphic_arguments(expression);
        expression.visit_columns(&mut |variable, data_type| {
            let info = &mut self.variables.infos[variable.get_index()];
            if info.data_type == DataType::Unknown {
                info.data_type = data_type.clone();
            }
        });
    }

    /// Returns a column of `block` with the value of `expression`. An untyped value becomes text.
    ///
    /// A reference to an outer column is copied, because an outer join must be able to replace it by NULL.
    fn define_column(&mut self, block: &mut Block, name: &str, mut expression: Scalar) -> Variable {
        if let Some(variable) = expression.as_variable()
            && block.items.iter().any(|item| item.list_outputs().contains(&variable))
        {
            return variable;
        }
        if expression.data_type == DataType::Unknown {
            expression.data_type = DataType::Text;
        }
        let variable = self.variables.create_variable(name, expression.data_type.clone());
        self.collations.define_computed_column(variable, &expression);
        self.inherit_sorting(variable, &expression);
        block.items.push(Item::Map(variable, expression));
        variable
    }

    /// Returns `expression` with the collation of each call, or refuses a call that cannot be reproduced.
    fn assign_collations(&mut self, mut expression: Scalar, location: Location) -> Result<Scalar> {
        self.collations.assign_collations(&mut expression).map_err(attach_location(location))?;
        Ok(expression)
    }

    /// Returns the key that sorts `column` in ascending order.
    fn build_ascending_key(&mut self, column: Variable, clause: &str, location: Location) -> Result<SortKey> {
        self.check_comparable(column, clause, location)?;
        if self.collations.unsortable_columns.contains(&column) {
            let name = &self.variables.get_info(column).name;
            bail!(
                location,
                "in {clause}, column \"{name}\" has one collation in its function's body and another in that function's \
                 result, and PostgreSQL's plan decides which applies; add COLLATE"
            );
        }
        let derivation = self.collations.get_derivation(column);
        let collation = (self.collations)
            .resolve_order(&derivation, &self.variables.get_info(column).data_type, clause)
            .map_err(attach_location(location))?;
        Ok(SortKey { column, is_descending: false, is_nulls_first: false, collation })
    }

    /// Checks that `variable` can be grouped or sorted by `clause`.
    fn check_comparable(&self, variable: Variable, clause: &str, location: Location) -> Result<()> {
        let data_type = &self.variables.get_info(variable).data_type;
        if !data_type.is_comparable() {
            bail!(location, "{clause} cannot compare values of type {data_type}; use jsonb");
        }
        self.collations
            .check_equality(&self.collations.get_derivation(variable), clause)
            .map_err(attach_location(location))
    }
}
