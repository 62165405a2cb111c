//! PostgreSQL binds the names of a view, a policy or a parsed function body when it is declared, and the binder against
//! the end of the file. The binder hides later columns itself. This refuses the file if another name could mean something else.

use std::collections::BTreeSet;
use std::ops::Range;

use livejoin_data::{ColumnAddition, DataType, FunctionDefinition, is_builtin_function};
use sqlparser::tokenizer::Location;

use super::objects::{NameScope, ObjectId};
use super::skipped::{Effect, SkippedStatement};
use super::text::DefinitionText;
use crate::error::{Result, bail};

/// What a definition's names referred to when it was declared.
pub(super) struct Binding {
    pub location: Location,
    pub text: DefinitionText,
    /// False for a string body, whose names PostgreSQL resolves at each call.
    pub is_parsed: bool,
    /// The number of column additions before it.
    pub addition_count: usize,
    /// The first relation and function that each unqualified word found.
    pub objects: Vec<ObjectId>,
    pub types: Vec<(String, DataType)>,
    /// Each visible function that accepted the number of arguments of a call.
    pub overloads: BTreeSet<(Vec<String>, usize, ObjectId)>,
}

/// The statements that can change what a definition means.
#[derive(Default)]
pub(super) struct Changes {
    pub column_additions: Vec<ColumnAddition>,
    pub skipped_statements: Vec<SkippedStatement>,
    /// The part of the file that `pg_dump` wrote. It prints each name so that it is unambiguous in the whole database.
    pub dump_range: Option<Range<Location>>,
}

pub(super) fn accepts_argument_count(function: &FunctionDefinition, argument_count: usize) -> bool {
    let required_count = function.parameters.iter().filter(|parameter| parameter.default.is_none()).count();
    required_count <= argument_count && (function.is_variadic || argument_count <= function.parameters.len())
}

impl Changes {
    pub fn is_in_dump(&self, location: Location) -> bool {
        self.dump_range.as_ref().is_some_and(|range| range.contains(&location))
    }

    /// Returns the number of column additions that follow the definition of `binding`, if they are invisible to it.
    pub fn count_later_additions(&self, binding: &Binding) -> usize {
        if binding.is_parsed { self.column_additions.len() - binding.addition_count } else { 0 }
    }

    /// Fails if the text of a query could use an operator of the file, or one of `functions` instead of a built-in one.
    pub fn check_query(
        &self,
        text: &DefinitionText,
        functions: &[&FunctionDefinition],
        location: Location,
    ) -> Result<()> {
        for statement in &self.skipped_statements {
            if let Effect::Operator(symbol) = &statement.effect
                && (text.has_symbol(symbol) || text.has_implicit_operator(symbol))
            {
                let line = statement.location.line;
                bail!(
                    location,
                    "this query could use the operator {symbol} at line {line} of schema.sql, which is not supported"
                );
            }
        }
        for function in functions.iter().filter(|it| is_builtin_function(&it.name.name) && text.has_name(&it.name.name))
        {
            let name = &function.name.name;
            let can_call = |(parts, count): &(Vec<String>, usize)| {
                parts.len() == 1 && function.name.is_named(parts) && accepts_argument_count(function, *count)
            };
            if text.list_calls().iter().any(can_call) {
                bail!(location, "function {name} is both built-in and user-defined; qualify it with its schema");
            }
        }
        Ok(())
    }

    /// `is_declared` tells whether the file has a relation or function of a name.
    pub fn check_skipped_statements(&self, binding: &Binding, is_declared: impl Fn(&str) -> bool) -> Result<()> {
        let (text, is_printed) = (&binding.text, binding.is_parsed && self.is_in_dump(binding.location));
        for SkippedStatement { location, effect } in &self.skipped_statements {
            let subject = match effect {
                _ if binding.is_parsed && *location > binding.location => continue,
                Effect::Name(name)
                    if !is_printed
                        && (is_builtin_function(name) || is_declared(name))
                        && text.list_unqualified_names().contains(name) =>
                {
                    format!("object \"{name}\"")
                }
                Effect::Operator(symbol)
                    if text.has_implicit_operator(symbol)
                        || text.has_symbol(symbol) && (!is_printed || text.has_name("operator")) =>
                {
                    format!("operator {symbol}")
                }
                Effect::Cast => "cast".to_owned(),
                Effect::ExplicitCast(name) if text.has_symbol("::") || text.has_name("cast") || text.has_name(name) => {
                    "cast".to_owned()
                }
                Effect::Connection if *location < binding.location => {
                    bail!(*location, "\\connect is not supported between objects; remove it")
                }
                _ => continue,
            };
            let line = binding.location.line;
            bail!(
                *location,
                "this user-defined {subject} is not supported, and the definition at line {line} could use it"
            );
        }
        Ok(())
    }
}

impl Binding {
    pub fn check_types(&self, scope: NameScope<'_>) -> Result<()> {
        match self.types.iter().find(|(name, data_type)| scope.user_types.get(name).is_some_and(|it| it != data_type)) {
            Some((name, _)) => bail!(self.location, "at the end of the file \"{name}\" is another type; qualify it"),
            None => Ok(()),
        }
    }

    /// `functions` are those of the end of the file, as the binder sees them, each with the location of its declaration.
    pub fn check_calls(
        &self,
        functions: &[(&ObjectId, &FunctionDefinition, Location)],
        changes: &Changes,
    ) -> Result<()> {
        let is_printed = changes.is_in_dump(self.location);
        for (parts, argument_count) in self.text.list_calls().into_iter().filter(|_| self.is_parsed) {
            let name = parts.last().expect("a name has a part");
            let mut named = Vec::from_iter(functions.iter().filter(|(id, _, _)| id.name == *name));
            named.retain(|(_, function, _)| accepts_argument_count(function, argument_count));
            let is_builtin = parts.len() == 1 && is_builtin_function(name);
            let has_candidate = named.iter().any(|(_, function, _)| function.name.is_named(&parts));
            for (id, function, location) in named {
                let was_candidate = self.overloads.contains(&(parts.clone(), argument_count, (*id).clone()));
                if is_builtin && !is_printed && (was_candidate || id.schema_name == "pg_catalog") {
                    bail!(
                        self.location,
                        "function {name} is both built-in and user-defined; qualify it with its schema"
                    );
                }
                let is_exempt = is_builtin || !has_candidate || is_printed && changes.is_in_dump(*location);
                if !is_exempt && was_candidate != function.name.is_named(&parts) {
                    bail!(
                        self.location,
                        "at the end of the file this call of {name} has other overloads, such as that at line {}; \
                         qualify it, and declare this definition after them",
                        location.line
                    );
                }
            }
        }
        Ok(())
    }
}
