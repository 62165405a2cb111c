//! PostgreSQL binds the names of a view, a policy or a parsed function body when it is declared, and the binder against
//! the end of the file. Refuses the file if a name of such a definition could mean something else there.

use std::collections::BTreeSet;
use std::ops::Range;

use livejoin_data::{DataType, Definitions, FunctionDefinition, ViewDefinition, is_builtin_function, truncate_name};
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
    /// The first relation and function that each unqualified word found.
    pub objects: Vec<ObjectId>,
    pub types: Vec<(String, DataType)>,
    /// Each visible function that accepted the number of arguments of a call.
    pub overloads: BTreeSet<(Vec<String>, usize, ObjectId)>,
}

/// The columns that a statement appends to an existing table or view.
pub(super) struct AddedColumns {
    pub location: Location,
    pub relation: ObjectId,
    /// `None` if any name is possible.
    pub names: Option<BTreeSet<String>>,
}

/// The statements that can change what a definition means.
#[derive(Default)]
pub(super) struct Changes {
    pub added_columns: Vec<AddedColumns>,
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

    /// Records the columns that `view` may have in addition to those of `previous`, which it replaces.
    pub fn replace_view(&mut self, location: Location, previous: &ViewDefinition, view: &ViewDefinition) {
        let [previous_names, names] = [previous, view].map(|it| DefinitionText::new(&it.query).list_result_names());
        let previous_count = previous_names.map_or(0, |names| names.len());
        if names.as_ref().is_none_or(|names| names.len() > previous_count) {
            let listed_names = view.column_names.iter().skip(previous_count).map(|it| truncate_name(it).to_owned());
            let names =
                names.map(|names| names.into_iter().skip(previous_count).flatten().chain(listed_names).collect());
            self.added_columns.push(AddedColumns { location, relation: ObjectId::new_relation(&view.name), names });
        }
    }

    /// `policy_table` is in the scope of the text without being named.
    pub fn check_columns(&self, binding: &Binding, policy_table: Option<&ObjectId>, all: &Definitions) -> Result<()> {
        let Binding { location, text, .. } = binding;
        for added in self.added_columns.iter().filter(|it| binding.is_parsed && it.location > *location) {
            let name = &added.relation.name;
            // A function that returns the relation's row has its columns.
            let functions = all.functions.iter().filter(|it| DefinitionText::new(&it.return_type).has_name(name));
            for source in functions.map(|it| truncate_name(&it.name.name)).chain([name.as_str()]) {
                let is_in_scope = source == name && policy_table == Some(&added.relation);
                let line = added.location.line;
                if text.uses_all_columns(source, is_in_scope) {
                    bail!(
                        *location,
                        "this definition uses all columns of \"{source}\", but not those that line {line} adds; list \
                         its columns, or declare it after that line"
                    );
                }
                let captures_name = |names: &BTreeSet<String>| !names.is_disjoint(&text.list_unqualified_names());
                if text.has_name(source) && added.names.as_ref().is_none_or(captures_name) {
                    bail!(
                        *location,
                        "a name in this definition could refer to a column that line {line} adds to \"{source}\"; \
                         declare the definition after that line"
                    );
                }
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
