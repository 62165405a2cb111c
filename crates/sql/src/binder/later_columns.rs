//! Hides from a definition of `schema.sql` the columns that the file adds after it.
//!
//! The policies of a table are bound as one expression, so the location of a name tells which definition it belongs to.

use std::collections::BTreeMap;
use std::sync::Arc;

use livejoin_data::{ColumnAddition, Definitions, Schema, ViewDefinition};
use sqlparser::ast::{self, SelectItem, SetExpr};
use sqlparser::tokenizer::{Location, TokenWithSpan};

use super::definitions::{DEFINITION_LINE_BIT_COUNT, tokenize_definition};
use super::from::BoundFrom;
use super::scope::{NamedColumn, Scope};
use super::trace::Resolution;
use super::{Binder, BoundStatement};
use crate::error::{Result, bail};

/// Earlier nodes bind each definition against the end of the file.
const LATER_COLUMNS_VERSION: u8 = 13;

#[derive(Default)]
pub(super) struct LaterColumns {
    /// The `later_addition_count` of each definition, by the high bits of the lines of its tokens.
    addition_counts: BTreeMap<u64, usize>,
    /// The number of visible columns of each use of a relation that has further ones.
    pub visible_counts: Vec<usize>,
}

/// Returns the result of `bind` for `schema`. Only a statement that the hidden columns would change gets another fingerprint.
pub(super) fn bind_as_declared(
    schema: &Schema,
    location: Location,
    bind: impl Fn(&Schema) -> Result<BoundStatement>,
) -> Result<BoundStatement> {
    let mut bound = bind(schema)?;
    if bound.visible_column_counts.is_empty() {
        return Ok(bound);
    }
    let definitions = Arc::new(Definitions { column_additions: Vec::new(), ..Definitions::clone(&schema.definitions) });
    let other = bind(&Schema { definitions, ..schema.clone() });
    if !other.is_ok_and(|other| other.has_same_rows(&bound) && other.columns == bound.columns) {
        if schema.cluster_version < LATER_COLUMNS_VERSION {
            bail!(
                location,
                "the previous release shows one of its definitions a column that schema.sql adds later; run \
                 `livejoin finalize-upgrade`"
            );
        }
        bound.trace.push(Resolution::Definition(format!("{:?}", bound.visible_column_counts)));
    }
    Ok(bound)
}

impl<'a> Binder<'a> {
    /// Returns `tokens`, which are those of a definition with this `later_addition_count`, at lines that identify it.
    pub(super) fn register_definition(
        &mut self,
        mut tokens: Vec<TokenWithSpan>,
        later_addition_count: usize,
    ) -> Vec<TokenWithSpan> {
        for token in &mut tokens {
            token.span.start.line += (later_addition_count as u64) << DEFINITION_LINE_BIT_COUNT;
            token.span.end.line += (later_addition_count as u64) << DEFINITION_LINE_BIT_COUNT;
        }
        let key = tokens.first().map(|token| token.span.start.line >> DEFINITION_LINE_BIT_COUNT);
        self.inlining.later_columns.addition_counts.extend(key.map(|key| (key, later_addition_count)));
        tokens
    }

    fn list_later_additions(&self, location: Location) -> &'a [ColumnAddition] {
        let additions = &self.schema.definitions.column_additions;
        let count = self.inlining.later_columns.addition_counts.get(&(location.line >> DEFINITION_LINE_BIT_COUNT));
        &additions[additions.len().saturating_sub(count.copied().unwrap_or(0))..]
    }

    /// `from` has the rows of the table `table_key`, and is named at `location`. As in PostgreSQL, its whole row keeps all columns.
    pub(super) fn hide_table_columns(&mut self, table_key: &str, from: &mut BoundFrom, location: Location) {
        let additions = self.list_later_additions(location);
        let is_later = |column: &NamedColumn| {
            additions.iter().any(|it| matches!(it, ColumnAddition::Table { key, column_names } if key == table_key && column_names.contains(&column.name)))
        };
        let columns = from.namespace.columns.iter().filter(|column| !is_later(column)).cloned().collect();
        self.replace_columns(from, columns);
    }

    /// `from` has the rows of `view`, and is named at `location`.
    pub(super) fn hide_view_columns(
        &mut self,
        view: &ViewDefinition,
        from: &mut BoundFrom,
        location: Location,
    ) -> Result<()> {
        let previous = self.list_later_additions(location).iter().find_map(|addition| match addition {
            ColumnAddition::View(previous)
                if previous.name.is_named(&[view.name.get_schema_name().to_owned(), view.name.name.clone()]) =>
            {
                Some(previous)
            }
            _ => None,
        });
        let Some(previous) = previous else { return Ok(()) };
        let column_count = self.count_view_columns(previous, location)?;
        if column_count < from.namespace.columns.len() && self.whole_rows.query_locations.contains(&location) {
            bail!(
                location,
                "the whole row of view \"{}\" is not supported before that view gets further columns",
                view.name.key
            );
        }
        let columns = from.namespace.columns.iter().take(column_count).cloned().collect();
        self.replace_columns(from, columns);
        Ok(())
    }

    fn replace_columns(&mut self, from: &mut BoundFrom, columns: Vec<NamedColumn>) {
        if columns.len() < from.namespace.columns.len() {
            self.inlining.later_columns.visible_counts.push(columns.len());
            from.namespace.relations[0].columns.clone_from(&columns);
            from.namespace.columns = columns;
        }
    }

    /// A separate binder expands the wildcards of the replaced `view`, without a role, since no row of it is read.
    fn count_view_columns(&mut self, view: &ViewDefinition, location: Location) -> Result<usize> {
        let mut binder = Binder::new(self.schema, self.user_types, Vec::new(), location);
        (binder.depth, binder.inlining.definition_count) = (self.depth, self.inlining.definition_count);
        binder.inlining.context.current_role = None;
        let tokens = binder.register_definition(tokenize_definition(&view.query)?, view.later_addition_count);
        let count_columns = |binder: &mut Self, query: Box<ast::Query>| match &*query.body {
            SetExpr::Select(select)
                if !select
                    .projection
                    .iter()
                    .any(|it| matches!(it, SelectItem::Wildcard(_) | SelectItem::QualifiedWildcard(..))) =>
            {
                Ok(select.projection.len())
            }
            _ => Ok(binder.bind_query(&query, Scope::ROOT)?.columns.len()),
        };
        let (description, context) =
            (format!("the earlier view \"{}\"", view.name.key), binder.create_parsed_context(None));
        let column_count = binder.inline_definition(description, context, |binder| {
            binder.parse_definition(&tokens, |parser| parser.parse_query(), count_columns)
        });
        self.inlining.definition_count = binder.inlining.definition_count;
        column_count
    }
}
