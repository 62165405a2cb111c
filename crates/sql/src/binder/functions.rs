//! Inlines the calls of user-defined SQL functions.

use livejoin_data::{FunctionDefinition, resolve_case};
use sqlparser::ast::{
    self, Expr, FunctionArg, FunctionArgExpr, FunctionArguments, Ident, SelectItem, SetExpr, TableFactor,
};
use sqlparser::tokenizer::{Token, TokenWithSpan};

use super::Binder;
use super::definitions::{Context, tokenize_definition};
use super::derivation::Derivation;
use super::expression::ExpressionBinder;
use super::from::BoundFrom;
use super::scope::{NamedColumn, NamedRelation, Scope, get_name};
use super::signature::ResultShape;
use super::syntax::{list_name_parts, strip_parentheses};
use crate::error::{Result, bail};
use crate::plan::Scalar;
use crate::relation::{Block, Item};
use crate::tokens::{Cursor, is_parsed_body};

/// The values of the parameters of the enclosing function.
#[derive(Clone)]
pub(super) struct Arguments {
    function_name: String,
    values: Vec<(String, Scalar)>,
}

pub(super) struct FunctionCall<'a> {
    function: &'a FunctionDefinition,
    arguments: Arguments,
    /// That of the explicit arguments together.
    input_collation: Derivation,
}

impl Arguments {
    /// `identifiers` are a parameter's name, optionally after that of its function.
    pub fn find_named(&self, identifiers: &[&Ident]) -> Option<Scalar> {
        let name = match identifiers {
            [name] => get_name(name),
            [function, name] if get_name(function) == self.function_name => get_name(name),
            _ => return None,
        };
        self.values.iter().find(|(other, _)| *other == name).map(|(_, value)| value.clone())
    }

    /// `placeholder` has the form `$1`.
    pub fn find_numbered(&self, placeholder: &str) -> Option<Scalar> {
        let number: usize = placeholder.strip_prefix('$')?.parse().ok()?;
        self.values.get(number.checked_sub(1)?).map(|(_, value)| value.clone())
    }

    fn build_null_test(&self) -> Scalar {
        let tests = self.values.iter().map(|(_, value)| Scalar::new_is_null(value.clone()));
        Scalar::new_or(tests.chain([Scalar::new_boolean(false)]).collect())
    }
}

/// Returns the only expression of a query that has no other clause.
pub(super) fn as_plain_expression(query: &ast::Query) -> Option<&Expr> {
    let SetExpr::Select(select) = &*query.body else { return None };
    let [item @ (SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. })] = &select.projection[..]
    else {
        return None;
    };
    (select.from.is_empty() && query.to_string() == format!("SELECT {item}")).then_some(expr)
}

/// Returns the arguments of `call`, unless it has a clause of an aggregate or a window function.
fn list_plain_arguments(call: &ast::Function) -> Option<&[FunctionArg]> {
    let FunctionArguments::List(list) = &call.args else { return None };
    let has_modifier = call.over.is_some() || call.filter.is_some() || !call.within_group.is_empty();
    (!has_modifier && list.duplicate_treatment.is_none() && list.clauses.is_empty()).then_some(&list.args)
}

/// Returns the body of `function` as a query.
fn tokenize_body(function: &FunctionDefinition) -> Result<Vec<TokenWithSpan>> {
    let tokens = tokenize_definition(&function.body)?;
    let mut cursor = Cursor::new(&tokens);
    let is_atomic = cursor.consume_keywords("begin atomic");
    let mut statement = cursor.read_until(|rest| rest.peek_token() == &Token::SemiColon);
    while cursor.consume_token(&Token::SemiColon) || is_atomic && cursor.consume_keywords("end") {}
    if !cursor.is_empty() || !statement.starts_with_any(&["select", "with", "values", "return"]) {
        bail!(cursor.get_location(), "its body must be one SELECT statement or one RETURN");
    }
    let mut tokens = statement.tokens.to_vec();
    if statement.consume_keywords("return") {
        tokens[0].token = Token::make_keyword("SELECT");
    }
    Ok(tokens)
}

impl<'a> Binder<'a> {
    /// Passes the body of `call` to `bind`, with its arguments in scope.
    fn bind_function_body<T>(
        &mut self,
        call: &FunctionCall<'a>,
        bind: impl FnOnce(&mut Self, &ast::Query) -> Result<T>,
    ) -> Result<T> {
        let function = call.function;
        let name = &function.name.key;
        if let Some(problem) = &function.problem {
            bail!(self.location, "function {name} is not supported: {problem}");
        }
        let context = Context { arguments: Some(call.arguments.clone()), ..self.create_body_context(function)? };
        self.record_definition(FunctionDefinition {
            denied_roles: Vec::new(),
            roles_without_usage: Vec::new(),
            later_addition_count: 0,
            owner: None,
            ..function.clone()
        });
        let type_names = Vec::from_iter(function.parameters.iter().map(|parameter| parameter.type_name.as_str()));
        self.inline_definition(format!("function {name}({})", type_names.join(", ")), context, |binder| {
            let bind = |binder: &mut Self, query: Box<ast::Query>| bind(binder, &query);
            let tokens = binder.register_definition(tokenize_body(function)?, function.later_addition_count);
            binder.parse_definition(&tokens, |parser| parser.parse_query(), bind)
        })
    }

    /// Returns `None` unless `factor` calls a user-defined function.
    pub(super) fn bind_function_factor<'f>(
        &mut self,
        factor: &'f TableFactor,
        lateral_scope: Scope<'_>,
    ) -> Result<Option<(BoundFrom, &'f Option<ast::TableAlias>)>> {
        let (name, arguments, alias) = match factor {
            TableFactor::Table { name, args: Some(list), alias, with_ordinality: false, sample: None, .. } => {
                (name, &list.args, alias)
            }
            TableFactor::Function { name, args, alias, with_ordinality: false, .. } => (name, args, alias),
            _ => return Ok(None),
        };
        let functions = self.list_functions(name)?;
        let Some(function) = functions.first() else { return Ok(None) };
        let relation_name = alias.as_ref().map_or_else(|| function.name.name.clone(), |alias| get_name(&alias.name));
        let location = self.location;
        let mut binder = ExpressionBinder::new(self, lateral_scope, "functions in FROM");
        let call = binder.resolve_call(&functions, arguments)?;
        let block = Block { items: binder.items, predicates: Vec::new() };
        self.location = location;
        Ok(Some((self.bind_function_rows(&call, block, relation_name)?, alias)))
    }

    /// Rewrites `SELECT function(...)` as `SELECT * FROM function(...)`, if the function returns a set.
    pub(super) fn rewrite_set_selection(&self, query: &ast::Query) -> Result<Option<ast::Query>> {
        let Some(Expr::Function(call)) = as_plain_expression(query) else { return Ok(None) };
        let (name, Some(arguments)) = (&call.name, list_plain_arguments(call)) else { return Ok(None) };
        let functions = self.list_functions(name)?;
        // A row would be one composite value here, and several columns in `FROM`.
        if functions.is_empty() || !functions.iter().all(|it| it.returns_set && !self.returns_row(it)) {
            return Ok(None);
        }
        let mut query = query.clone();
        let SetExpr::Select(select) = &mut *query.body else { unreachable!("a plain expression has a SELECT") };
        let column_name = match select.projection.remove(0) {
            SelectItem::ExprWithAlias { alias, .. } => alias,
            _ => list_name_parts(name).last().expect("list_functions has read the name").clone(),
        };
        let column = ast::TableAliasColumnDef { name: column_name.clone(), data_type: None };
        let columns = Vec::from_iter((self.set_column_names == super::SetColumnNames::Alias).then_some(column));
        let alias = Some(ast::TableAlias { explicit: true, name: column_name, columns, at: None });
        let (name, args) = (name.clone(), arguments.to_vec());
        let relation = TableFactor::Function { lateral: false, name, args, with_ordinality: false, alias };
        select.from.push(ast::TableWithJoins { relation, joins: Vec::new() });
        select.projection.push(SelectItem::Wildcard(Default::default()));
        Ok(Some(query))
    }

    /// `block` has the subqueries of the arguments of `call`.
    fn bind_function_rows(
        &mut self,
        call: &FunctionCall<'a>,
        mut block: Block,
        relation_name: String,
    ) -> Result<BoundFrom> {
        let (function, location) = (call.function, self.location);
        if !function.returns_set {
            bail!(location, "function {} returns no set; call it in the select list", function.name.key);
        }
        let (declared_columns, is_value) = match self.resolve_result_shape(function, &call.input_collation)? {
            ResultShape::Value(result) => (vec![result], true),
            ResultShape::Row(columns) => (columns, false),
        };
        let block_count = self.inlining.policy_blocks.len();
        let mut from =
            BoundFrom::from(self.bind_function_body(call, |binder, query| binder.bind_query(query, Scope::ROOT))?);
        if from.namespace.columns.len() != declared_columns.len() {
            let (name, count) = (&function.name.key, from.namespace.columns.len());
            bail!(location, "function {name} selects {count} columns, but declares {}", declared_columns.len());
        }
        if function.owner.is_some() {
            self.record_owner_block(&from.block, block_count);
        }
        block.append(std::mem::take(&mut from.block));
        if function.is_strict {
            block.add_predicate(Scalar::new_not(call.arguments.build_null_test()));
        }
        let may_be_inlined = !function.is_strict && function.owner.is_none() && function.search_path.is_none();
        for (column, result) in from.namespace.columns.iter_mut().zip(declared_columns) {
            let body_collation = self.collations.get_derivation(column.variable).convert_to_text();
            let value = self.convert_result(self.variables.build_reference(column.variable), &result)?;
            let name = result.name.unwrap_or_else(|| relation_name.clone());
            *column = NamedColumn { variable: self.define_column(&mut block, &name, value), name };
            self.collations.make_implicit(column.variable);
            if may_be_inlined && self.collations.get_derivation(column.variable).convert_to_text() != body_collation {
                self.collations.unsortable_columns.insert(column.variable);
            }
        }
        let columns = from.namespace.columns.clone();
        let source = self.define_function_source(&columns, is_value);
        from.namespace.relations.push(NamedRelation { name: relation_name, table_key: None, columns, source });
        if let Some(table) = self.find_result_table(function) {
            self.hide_table_columns(&table.name, &mut from, location);
        }
        Ok(BoundFrom { block, ..from })
    }
}

impl<'a> ExpressionBinder<'_, 'a> {
    /// Binds `arguments`, and selects the overload among `functions` that accepts them.
    pub(super) fn resolve_call(
        &mut self,
        functions: &[&'a FunctionDefinition],
        arguments: &[FunctionArg],
    ) -> Result<FunctionCall<'a>> {
        let (location, name) = (self.binder.location, &functions[0].name);
        let mut values = Vec::new();
        for argument in arguments {
            let (label, expression) = match argument {
                FunctionArg::Unnamed(FunctionArgExpr::Expr(expression)) => (None, expression),
                FunctionArg::Named { name, arg: FunctionArgExpr::Expr(expression), .. }
                | FunctionArg::ExprNamed {
                    name: Expr::Identifier(name), arg: FunctionArgExpr::Expr(expression), ..
                } => (Some(get_name(name)), expression),
                _ => bail!(location, "* is not supported in a call of function {}", name.key),
            };
            values.push((label, self.bind_expression(expression)?));
        }
        let (function, assigned) = self.binder.select_overload(functions, &values, location)?;
        let input_collation = self.binder.derive_input_collation(assigned.iter().flatten())?;
        // PostgreSQL analyzes a body that is no string when it creates the function, and so without the call's collation.
        let parameter_collation = match input_collation.clone().into_implicit() {
            derivation @ Derivation::Implicit(_) if !is_parsed_body(&function.body) => derivation,
            _ => Derivation::Default,
        };
        let mut arguments = Arguments { function_name: name.name.clone(), values: Vec::new() };
        for (parameter, value) in function.parameters.iter().zip(assigned).filter(|_| function.problem.is_none()) {
            let value = match value {
                Some(value) => value,
                None => self.bind_default(parameter.default.as_deref().expect("assign_arguments has checked it"))?,
            };
            let value = self.binder.convert_argument(value, &parameter.type_name, &parameter_collation)?;
            arguments.values.push((parameter.name.clone(), value));
        }
        Ok(FunctionCall { function, arguments, input_collation })
    }

    fn bind_default(&mut self, text: &str) -> Result<Scalar> {
        let context = self.binder.create_parsed_context(None);
        let mut block = Block::default();
        let value = self.binder.inline_definition(format!("the default {text}"), context, |binder| {
            let bind = |binder: &mut Binder<'a>, it: Expr| binder.bind_value(&it, "DEFAULT", Scope::ROOT, &mut block);
            binder.parse_definition(&tokenize_definition(text)?, |parser| parser.parse_expr(), bind)
        })?;
        self.items.append(&mut block.items);
        Ok(value)
    }

    /// Returns `None` unless `call` names a user-defined function.
    pub(super) fn resolve_user_function(&mut self, call: &ast::Function) -> Result<Option<FunctionCall<'a>>> {
        let functions = self.binder.list_functions(&call.name)?;
        if functions.is_empty() || !matches!(call.args, FunctionArguments::List(_)) {
            return Ok(None);
        }
        let Some(arguments) = list_plain_arguments(call) else {
            bail!(self.binder.location, "user-defined aggregates and window functions are not supported");
        };
        self.resolve_call(&functions, arguments).map(Some)
    }

    /// The value is that of the first row, or NULL.
    pub(super) fn bind_function_value(&mut self, call: &FunctionCall<'a>) -> Result<Scalar> {
        let (function, mut block) = (call.function, Block::default());
        if function.problem.is_none() && (function.returns_set || function.columns.len() > 1) {
            bail!(self.binder.location, "function {} returns rows; call it in FROM", function.name.key);
        }
        let value = self.binder.bind_function_body(call, |binder, query| {
            let value = match as_plain_expression(query) {
                Some(expression) => binder.bind_value(expression, "function bodies", Scope::ROOT, &mut block)?,
                None => {
                    let query = binder.bind_query(query, Scope::ROOT)?;
                    let mut binder = ExpressionBinder::new(binder, Scope::ROOT, "function bodies");
                    let column = binder.get_only_column(&query)?;
                    binder.binder.sorted_columns.remove(&column);
                    let input = query.block.take_first_row(query.order.unwrap_or_default());
                    binder.add_subquery(Item::MaxOneRow(input).into());
                    block.items = binder.items;
                    binder.binder.variables.build_reference(column)
                }
            };
            match binder.resolve_result_shape(function, &call.input_collation)? {
                ResultShape::Value(result) => binder.convert_result(value, &result),
                ResultShape::Row(_) => bail!(binder.location, "it returns a row, which is not supported"),
            }
        })?;
        self.items.append(&mut block.items);
        if !function.is_strict || function.parameters.is_empty() {
            return Ok(value);
        }
        self.check_resolved(resolve_case(vec![(Scalar::new_not(call.arguments.build_null_test()), value)], None))
    }

    /// Binds a conjunct that calls a function. Its body's conjuncts become those of `block`, so that `EXISTS` can drive a join.
    pub(super) fn bind_function_condition(&mut self, conjunct: &Expr, block: &mut Block) -> Result<bool> {
        let Expr::Function(syntax) = conjunct else { return Ok(false) };
        self.binder.location = self.get_location(conjunct);
        let Some(call) = &self.resolve_user_function(syntax)? else { return Ok(false) };
        let function = call.function;
        let is_bound = !function.returns_set
            && self.binder.bind_function_body(call, |binder, query| {
                let expression = as_plain_expression(query).map(strip_parentheses);
                let Some(expression @ (Expr::Exists { .. } | Expr::In { .. })) = expression else { return Ok(false) };
                block.items.append(&mut self.items);
                if function.is_strict {
                    block.add_predicate(Scalar::new_not(call.arguments.build_null_test()));
                }
                binder.bind_condition(expression, "function bodies", Scope::ROOT, block).map(|()| true)
            })?;
        // The caller binds the arguments again.
        self.items.clear();
        Ok(is_bound)
    }
}
