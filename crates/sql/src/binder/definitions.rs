//! Inlines views and policies, and tracks the role as which a definition reads.
//!
//! A policy becomes a condition of the table's own block. An error is raised only for a row that no condition rejects, so no
//! expression of the query fails on a row that a policy rejects. `optimizer/policy_check.rs` handles a policy that fails.

use std::collections::{BTreeMap, BTreeSet};

use livejoin_data::{ObjectName, Policy, Restriction, ViewDefinition};
use sqlparser::ast::{self, BinaryOperator, Expr};
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::{Location, TokenWithSpan};
use xxhash_rust::xxh3::xxh3_64;

use super::Binder;
use super::from::BoundFrom;
use super::functions::Arguments;
use super::later_columns::LaterColumns;
use super::refused_syntax::check_refused_syntax;
use super::scope::{NamedColumn, NamedRelation, Scope};
use super::settings::check_syntax_settings;
use crate::error::{Result, SqlError, bail};
use crate::limits::INLINED_DEFINITION_COUNT_MAX;
use crate::parser::{parse_tokens, run_with_syntax_stack};
use crate::plan::{Scalar, Variable};
use crate::relation::Block;
use crate::tokens::tokenize_without_whitespace;

/// The tokens of a definition have lines from here on, so that no map by location confuses them with those of the query.
pub(crate) const DEFINITION_LINE_MIN: u64 = 1 << 32;
/// The low bits of such a line count the lines of the definition.
pub(super) const DEFINITION_LINE_BIT_COUNT: u32 = 20;

/// The first cluster version whose plans have a policy check.
const POLICY_CHECK_VERSION: u8 = 13;

/// What the text that is being bound may read, and how its names resolve.
#[derive(Clone, Default)]
pub(super) struct Context<'a> {
    /// `current_user`. `None` if the application has no subscriber role.
    pub current_role: Option<&'a str>,
    /// The owner of the innermost enclosing `SECURITY DEFINER` function, also without a subscriber role.
    pub definer: Option<&'a str>,
    /// The owner of the enclosing view, whose policies and privileges apply instead of those of `current_role`.
    pub view_owner: Option<&'a str>,
    /// The setting of the innermost enclosing function that has one.
    pub search_path: Option<&'a str>,
    /// Whether PostgreSQL resolved the names of the text when it was created, so that `search_path` applies only to the
    /// string bodies of the functions that it calls.
    pub is_parsed: bool,
    pub arguments: Option<Arguments>,
}

#[derive(Default)]
pub(super) struct Inlining<'a> {
    pub context: Context<'a>,
    /// The descriptions of the definitions that enclose the current construct, each with its reading role.
    open_definitions: Vec<(String, Option<&'a str>)>,
    is_in_policy: bool,
    pub definition_count: usize,
    pub later_columns: LaterColumns,
    /// See `BoundStatement::policy_blocks`.
    pub policy_blocks: Vec<Block>,
    /// The columns that the reading role lacks the privilege for, each with its error.
    pub denied_columns: Vec<(Variable, String)>,
    /// See [`Binder::add_undeclared_columns`]. Each has its error, and `*` skips it.
    pub undeclared_columns: BTreeMap<Variable, String>,
    /// The start of each `SELECT *` within `EXISTS`, which reads no column, but needs the privileges for all.
    pub unread_wildcard_locations: BTreeSet<Location>,
}

impl Inlining<'_> {
    pub fn is_in_definition(&self) -> bool {
        !self.open_definitions.is_empty()
    }
}

impl<'a> Context<'a> {
    fn get_reading_role(&self) -> Option<&'a str> {
        self.current_role.map(|role| self.view_owner.unwrap_or(role))
    }

    pub fn is_query_text(&self) -> bool {
        !self.is_parsed && self.arguments.is_none()
    }
}

/// Returns the tokens of the definition `text`.
pub(super) fn tokenize_definition(text: &str) -> Result<Vec<TokenWithSpan>> {
    let line_offset =
        (xxh3_64(text.as_bytes()) >> 1 | DEFINITION_LINE_MIN) >> DEFINITION_LINE_BIT_COUNT << DEFINITION_LINE_BIT_COUNT;
    let mut tokens = tokenize_without_whitespace(text)?;
    for token in &mut tokens {
        token.span.start.line += line_offset;
        token.span.end.line += line_offset;
    }
    Ok(tokens)
}

impl<'a> Binder<'a> {
    /// Runs `bind` in `context`. Its error names `description`, and has the current location.
    pub(super) fn inline_definition<T>(
        &mut self,
        description: String,
        context: Context<'a>,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let (location, key) = (self.location, (description.clone(), context.get_reading_role()));
        if self.inlining.open_definitions.contains(&key) {
            bail!(location, "infinite recursion in {description}");
        }
        self.inlining.definition_count += 1;
        if self.inlining.definition_count > INLINED_DEFINITION_COUNT_MAX {
            bail!(
                location,
                "the query exceeds the limit of {INLINED_DEFINITION_COUNT_MAX} views, functions and policies"
            );
        }
        self.inlining.open_definitions.push(key);
        let outer_context = std::mem::replace(&mut self.inlining.context, context);
        let result = self.bind_nested(location, bind);
        self.inlining.context = outer_context;
        self.inlining.open_definitions.pop();
        result.map_err(|error| SqlError::new(location, format!("in {description}: {}", error.message)))
    }

    /// Passes the syntax tree of `tokens` to `bind`.
    pub(super) fn parse_definition<S, T>(
        &mut self,
        tokens: &[TokenWithSpan],
        parse: impl FnOnce(&mut Parser<'_>) -> Result<S, ParserError>,
        bind: impl FnOnce(&mut Self, S) -> Result<T>,
    ) -> Result<T> {
        check_syntax_settings(tokens, &self.schema.settings)?;
        check_refused_syntax(tokens)?;
        run_with_syntax_stack(tokens, || bind(self, parse_tokens(tokens, parse)?))
    }

    pub(super) fn bind_view(&mut self, view: &'a ViewDefinition, relation_name: String) -> Result<BoundFrom> {
        let (ViewDefinition { name, column_names, query, owner, later_addition_count }, location) =
            (view, self.location);
        self.record_definition((column_names, query));
        if let Some(problem) = self.schema.definitions.find_relation_problem(name, None) {
            bail!(self.location, "view \"{}\" is not supported: {problem}", name.key);
        }
        let (context, block_count) = (self.create_parsed_context(owner.as_deref()), self.inlining.policy_blocks.len());
        let query = self.inline_definition(format!("view \"{}\"", name.key), context, |binder| {
            let bind = |binder: &mut Self, query: Box<ast::Query>| binder.bind_query(&query, Scope::ROOT);
            let tokens = binder.register_definition(tokenize_definition(query)?, *later_addition_count);
            binder.parse_definition(&tokens, |parser| parser.parse_query(), bind)
        })?;
        if owner.is_some() {
            self.record_owner_block(&query.block, block_count);
        }
        let mut from = BoundFrom::from(query);
        for (column, name) in from.namespace.columns.iter_mut().zip(column_names) {
            column.name.clone_from(name);
        }
        let (columns, table_key) = (from.namespace.columns.clone(), Some(name.key.clone()));
        from.namespace.relations.push(NamedRelation {
            name: relation_name,
            table_key,
            columns,
            source: Default::default(),
        });
        self.apply_restriction(name, &mut from)?;
        self.hide_view_columns(view, &mut from, location)?;
        Ok(from)
    }

    /// `block` is a view or a function that reads as its owner. Its conditions on claims hide rows as a policy does.
    /// It replaces the `policy_blocks` from index `block_count` on, which it contains, and which its conditions can skip.
    pub(super) fn record_owner_block(&mut self, block: &Block, block_count: usize) {
        if self.schema.cluster_version >= POLICY_CHECK_VERSION
            && self.inlining.context.current_role.is_some()
            && block.list_free_variables().into_iter().any(|variable| self.variables.is_claim(variable))
        {
            self.inlining.policy_blocks.splice(block_count.., [block.clone()]);
        }
    }

    /// Applies the policies and privileges of the reading role to `from`, which has all rows of `relation`.
    pub(super) fn apply_restriction(&mut self, relation: &ObjectName, from: &mut BoundFrom) -> Result<()> {
        let Some(role) = self.inlining.context.get_reading_role() else { return Ok(()) };
        self.record_role(role)?;
        let Some(Restriction { readable_columns, policies, replaced_policies, lacks_schema_usage, .. }) =
            self.schema.definitions.find_restriction(role, relation)
        else {
            if self.get_lookups().is_some() {
                bail!(self.location, "the privileges of role \"{role}\" on \"{}\" were not read", relation.key);
            }
            return Ok(());
        };
        if readable_columns.as_ref().is_some_and(Vec::is_empty)
            || *lacks_schema_usage && !self.inlining.context.is_parsed
        {
            bail!(self.location, "permission denied: role \"{role}\" may not read \"{}\"", relation.key);
        }
        // No condition of a query can restrict the rows that a policy reads.
        let is_replacement_ignored = self.inlining.is_in_policy && !self.has_legacy_resolution();
        if let Some(policies) = policies.as_ref().or(replaced_policies.as_ref().filter(|_| is_replacement_ignored)) {
            self.record_definition((
                &relation.key,
                Vec::from_iter(policies.iter().map(|it| (it.is_restrictive, &it.condition))),
            ));
            let context = self.create_parsed_context(self.inlining.context.view_owner);
            let description = format!("the policies of table \"{}\"", relation.key);
            let first_index = self.variables.infos.len() as u32;
            let block_count = self.inlining.policy_blocks.len();
            let was_in_policy = std::mem::replace(&mut self.inlining.is_in_policy, true);
            let result = self.inline_definition(description, context, |it| it.bind_policies(policies, relation, from));
            self.inlining.is_in_policy = was_in_policy;
            result?;
            if self.schema.cluster_version >= POLICY_CHECK_VERSION {
                self.inlining.policy_blocks.splice(block_count.., [from.block.clone()]);
            }
            self.variables.policy_variables.extend((first_index..self.variables.infos.len() as u32).map(Variable));
        }
        let is_denied = |name: &String| readable_columns.as_ref().is_some_and(|names| !names.contains(name));
        for column in from.namespace.columns.iter().filter(|column| is_denied(&column.name)) {
            let message = format!(
                "permission denied: role \"{role}\" may not read column \"{}\" of \"{}\"",
                column.name, relation.key
            );
            self.inlining.denied_columns.push((column.variable, message));
        }
        Ok(())
    }

    /// A row must pass one permissive policy and all restrictive ones.
    fn bind_policies(&mut self, policies: &[Policy], table: &ObjectName, from: &mut BoundFrom) -> Result<()> {
        if policies.iter().all(|policy| policy.is_restrictive) {
            from.block.add_predicate(Scalar::new_boolean(false));
            return Ok(());
        }
        for Policy { name, .. } in policies {
            if let Some(problem) = self.schema.definitions.find_relation_problem(table, Some(name)) {
                bail!(self.location, "policy \"{name}\" is not supported: {problem}");
            }
        }
        let mut namespace = from.namespace.clone();
        namespace.relations[0].name.clone_from(&table.name);
        let scope = Scope::ROOT.nest_namespace(&namespace);
        let token_lists: Vec<_> = policies
            .iter()
            .map(|it| Ok(self.register_definition(tokenize_definition(&it.condition)?, it.later_addition_count)))
            .collect::<Result<_>>()?;
        run_with_syntax_stack(&token_lists.concat(), || {
            let mut alternatives = Vec::new();
            for (policy, tokens) in policies.iter().zip(&token_lists) {
                let condition = self.parse_definition(tokens, |parser| parser.parse_expr(), |_, it| Ok(it))?;
                match policy.is_restrictive {
                    true => self.bind_condition(&condition, "policies", scope, &mut from.block)?,
                    false => alternatives.push(condition),
                }
            }
            let join =
                |left, right| Expr::BinaryOp { left: Box::new(left), op: BinaryOperator::Or, right: Box::new(right) };
            let condition = alternatives.into_iter().reduce(join).expect("a policy is permissive");
            self.bind_condition(&condition, "policies", scope, &mut from.block)
        })
    }

    /// `columns` are those of the `FROM` clause of the `SELECT` at `location`.
    pub(super) fn check_unread_wildcard(&self, columns: &[NamedColumn], location: Location) -> Result<()> {
        if self.has_legacy_resolution() || !self.inlining.unread_wildcard_locations.contains(&location) {
            return Ok(());
        }
        columns.iter().try_for_each(|column| self.check_column_privilege(column.variable, location))
    }

    pub(super) fn check_column_privilege(&self, column: Variable, location: Location) -> Result<()> {
        match self.inlining.denied_columns.iter().find(|(variable, _)| *variable == column) {
            Some((_, message)) => Err(SqlError::new(location, message)),
            None => Ok(()),
        }
    }
}
