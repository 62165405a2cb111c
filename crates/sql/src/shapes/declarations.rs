//! The lines `-- filter:` and `-- order:` of a query, and the statement that they give for one shape.

use sqlparser::ast::{BinaryOperator, Expr, OrderByKind, SetExpr, Value};
use sqlparser::tokenizer::{Location, Span, Token, TokenWithSpan};

use super::shape::{Condition, Operation, Shape};
use crate::binder::flatten_chain;
use crate::error::{Result, SqlError, bail};
use crate::parser::{parse_tokens, run_with_syntax_stack};
use crate::tokens::{format_token, tokenize_without_whitespace};

pub(super) const FILTER: &str = ":filter";
pub(super) const ORDER: &str = ":order";
const VALUE: &str = ":value";

/// Starts the name of a parameter with a value of a filter. No client's parameter has a space.
pub(crate) const VALUE_PARAMETER_PREFIX: &str = ":filter ";

#[derive(Clone, Debug)]
pub(crate) struct Field {
    pub name: String,
    location: Location,
    tokens: Vec<TokenWithSpan>,
}

/// A statement with its declared fields.
#[derive(Clone, Debug, Default)]
pub(crate) struct Template {
    pub filters: Vec<Field>,
    pub orders: Vec<Field>,
    tokens: Vec<TokenWithSpan>,
}

fn is_placeholder(token: &TokenWithSpan, name: &str) -> bool {
    matches!(&token.token, Token::Placeholder(other) if other == name)
}

impl Field {
    /// Parses `name = expression`, which ends `comment`. Returns `None` for prose.
    pub fn parse(comment: &str, location: Location) -> Option<Self> {
        let (name, expression) = comment.split_once(':')?.1.split_once('=')?;
        let name = name.trim();
        if name.is_empty() || !name.chars().all(|character| character.is_alphanumeric() || character == '_') {
            return None;
        }
        let column_offset = location.column + 1 + (comment.chars().count() - expression.chars().count()) as u64;
        let relocate = |it: Location| Location::new(location.line, it.column + column_offset);
        let mut tokens: Vec<TokenWithSpan> = Vec::new();
        for TokenWithSpan { token, span } in tokenize_without_whitespace(expression).unwrap_or_default() {
            let token = TokenWithSpan::new(token, Span::new(relocate(span.start), relocate(span.end)));
            crate::tokens::append_token(&mut tokens, token);
        }
        Some(Self { name: name.to_owned(), location, tokens })
    }

    /// Returns whether the field is a condition on `:value`, instead of an operand.
    pub fn is_predicate(&self) -> bool {
        self.tokens.iter().any(|token| is_placeholder(token, VALUE))
    }

    /// A field that is no whole expression could reach beyond its parentheses.
    fn check_syntax(&self, earlier_fields: &[Self]) -> Result<()> {
        let Self { name, location, tokens } = self;
        if ["and", "or", "not"].contains(&name.as_str()) || earlier_fields.iter().any(|other| other.name == *name) {
            bail!(*location, "field name \"{name}\" is reserved or already declared");
        }
        if tokens.is_empty() || tokens.iter().any(|token| is_placeholder(token, FILTER) || is_placeholder(token, ORDER))
        {
            bail!(*location, "field \"{name}\" needs one SQL expression on its line, without :filter and :order");
        }
        run_with_syntax_stack(tokens, || parse_tokens(tokens, |parser| parser.parse_expr()).map(drop))
    }
}

impl Template {
    /// Returns `None` unless `tokens` have the placeholder of a declared field. The declarations are then prose.
    pub fn new(tokens: &[TokenWithSpan], mut filters: Vec<Field>, mut orders: Vec<Field>) -> Result<Option<Self>> {
        for (fields, placeholder) in [(&mut filters, FILTER), (&mut orders, ORDER)] {
            fields.retain(|_| tokens.iter().any(|token| is_placeholder(token, placeholder)));
            (0..fields.len()).try_for_each(|index| fields[index].check_syntax(&fields[..index]))?;
        }
        let template = Self { filters, orders, tokens: tokens.to_vec() };
        if template.filters.is_empty() && template.orders.is_empty() {
            return Ok(None);
        }
        run_with_syntax_stack(tokens, || template.check_positions()).map(|()| Some(template))
    }

    fn check_positions(&self) -> Result<()> {
        let query = parse_tokens(&self.tokens, |parser| parser.parse_query())?;
        let is_named = |expression: &Expr, name: &str| matches!(expression, Expr::Value(it) if it.value == Value::Placeholder(name.to_owned()));
        let select = if let SetExpr::Select(select) = &*query.body { Some(select) } else { None };
        let conditions = select.and_then(|select| select.selection.as_ref());
        let conjuncts = conditions.map(|condition| flatten_chain(condition, &BinaryOperator::And)).unwrap_or_default();
        let keys = match query.order_by.as_ref().map(|order| &order.kind) {
            Some(OrderByKind::Expressions(keys)) if select.is_some() => &keys[..],
            _ => &[],
        };
        let has_order = keys.iter().any(|key| is_named(&key.expr, ORDER) && key.to_string() == ORDER);
        let has_filter = conjuncts.iter().any(|conjunct| is_named(conjunct, FILTER));
        let rules = [
            (&self.filters, FILTER, has_filter, "as a conjunct of the outermost WHERE"),
            (&self.orders, ORDER, has_order, "as a key of the outermost ORDER BY, without a direction"),
        ];
        for (_, name, is_placed, position) in rules.into_iter().filter(|(fields, ..)| !fields.is_empty()) {
            let uses = Vec::from_iter(self.tokens.iter().filter(|token| is_placeholder(token, name)));
            if !is_placed || uses.len() > 1 {
                return Err(SqlError::new(
                    uses[uses.len() - 1].span.start,
                    format!("{name} must occur once, {position}"),
                ));
            }
        }
        Ok(())
    }

    /// Returns the texts of the declarations that a fingerprint covers.
    pub fn list_normalized_tokens(&self) -> impl Iterator<Item = String> {
        let fields = self.filters.iter().map(|it| (FILTER, it)).chain(self.orders.iter().map(|it| (ORDER, it)));
        fields.flat_map(|(kind, Field { name, tokens, .. })| {
            [format!("{kind} {name}")].into_iter().chain(tokens.iter().map(|token| format_token(&token.token)))
        })
    }

    /// Returns the shape that has each field once. Its statement has all tables, columns and parameters.
    pub(super) fn build_complete_shape(&self) -> Shape {
        let conjuncts = (0..self.filters.len()).map(|field| Condition::Test(field, Operation::Eq));
        Shape { conjuncts: conjuncts.collect(), order: (0..self.orders.len()).map(|field| (field, false)).collect() }
    }

    pub fn build_complete_tokens(&self) -> Vec<TokenWithSpan> {
        self.build_tokens(&self.build_complete_shape(), None)
    }

    /// Only the conjunct with `driver_index` is visible to the optimizer. The others are tested row by row.
    pub(super) fn build_tokens(&self, shape: &Shape, driver_index: Option<usize>) -> Vec<TokenWithSpan> {
        let mut writer = TokenWriter { template: self, tokens: Vec::new(), span: Span::empty(), value_count: 0 };
        let mut tokens = self.tokens.iter().peekable();
        while let Some(token) = tokens.next() {
            writer.span = token.span;
            if is_placeholder(token, FILTER) && !self.filters.is_empty() {
                writer.write_filter(&shape.conjuncts, driver_index);
            } else if !is_placeholder(token, ORDER) || self.orders.is_empty() {
                writer.tokens.push(token.clone());
            } else if !shape.order.is_empty() {
                writer.write_order(&shape.order);
            } else if tokens.next_if(|token| token.token == Token::Comma).is_none() {
                writer.write_sql("NULL::boolean");
            }
        }
        writer.tokens
    }
}

struct TokenWriter<'a> {
    template: &'a Template,
    tokens: Vec<TokenWithSpan>,
    /// That of the tokens that no declaration has.
    span: Span,
    value_count: usize,
}

impl TokenWriter<'_> {
    fn write_sql(&mut self, sql: &str) {
        let tokens = tokenize_without_whitespace(sql).expect("the text is a constant");
        self.tokens.extend(tokens.into_iter().map(|token| TokenWithSpan::new(token.token, self.span)));
    }

    fn write_order(&mut self, order: &[(usize, bool)]) {
        for &(field, is_descending) in order {
            self.write_sql("(");
            self.tokens.extend_from_slice(&self.template.orders[field].tokens);
            self.write_sql(if is_descending { ") DESC," } else { ")," });
        }
        self.tokens.pop();
    }

    fn write_filter(&mut self, conjuncts: &[Condition], driver_index: Option<usize>) {
        self.write_sql(if conjuncts.is_empty() { "true" } else { "" });
        for (index, conjunct) in conjuncts.iter().enumerate() {
            let is_driver = driver_index == Some(index);
            self.write_sql(if index > 0 { "AND" } else { "" });
            self.write_sql(if is_driver { "(" } else { "coalesce(" });
            self.write_condition(conjunct);
            // The optimizer reads `coalesce(x, false)` as `x`.
            self.write_sql(if is_driver { ")" } else { ", false, false)" });
        }
    }

    fn write_condition(&mut self, condition: &Condition) {
        self.write_sql("(");
        match condition {
            Condition::Test(field, operation) => self.write_test(&self.template.filters[*field], *operation),
            Condition::Not(operand) => {
                self.write_sql("NOT");
                self.write_condition(operand);
            }
            Condition::And(operands) | Condition::Or(operands) => {
                let is_conjunction = matches!(condition, Condition::And(_));
                self.write_sql(if is_conjunction { "true" } else { "false" });
                for operand in operands {
                    self.write_sql(if is_conjunction { "AND" } else { "OR" });
                    self.write_condition(operand);
                }
            }
        }
        self.write_sql(")");
    }

    fn write_test(&mut self, field: &Field, operation: Operation) {
        let value = Token::Placeholder(format!("{VALUE_PARAMETER_PREFIX}{}", self.value_count));
        let value = TokenWithSpan::new(value, field.tokens[0].span);
        self.value_count += 1;
        if field.is_predicate() {
            let substitute = |token| if is_placeholder(token, VALUE) { &value } else { token };
            return self.tokens.extend(field.tokens.iter().map(substitute).cloned());
        }
        let outer_span = std::mem::replace(&mut self.span, value.span);
        self.write_sql("((");
        self.tokens.extend_from_slice(&field.tokens);
        self.write_sql(operation.get_sql());
        self.tokens.push(value);
        self.write_sql(")");
        self.span = outer_span;
    }
}
