//! Identifies the schemas, relations and functions of `schema.sql`, and finds them under its current search path.

use livejoin_data::{FunctionDefinition, FunctionParameter, ObjectName, truncate_name};
use sqlparser::tokenizer::Token;

use super::functions::read_parameters;
use super::names::DeclaredNames;
use crate::error::{Result, bail};
use crate::names::parse_name;
use crate::tokens::Cursor;
use crate::type_name::{UserTypes, parse_type_name};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum ObjectKind {
    Schema,
    /// A table or a view.
    Relation,
    Function,
}

impl ObjectKind {
    pub fn get_needed_privilege(self) -> &'static str {
        match self {
            Self::Schema => "usage",
            Self::Relation => "select",
            Self::Function => "execute",
        }
    }
}

/// The same for every spelling of the object's name.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct ObjectId {
    pub kind: ObjectKind,
    pub schema_name: String,
    pub name: String,
    parameter_types: Vec<String>,
}

impl ObjectId {
    pub fn new_schema(name: &str) -> Self {
        let name = truncate_name(name).to_owned();
        Self { kind: ObjectKind::Schema, schema_name: name.clone(), name, parameter_types: Vec::new() }
    }

    pub fn new_relation(name: &ObjectName) -> Self {
        let schema = Self::new_schema(name.get_schema_name());
        Self { kind: ObjectKind::Relation, name: truncate_name(&name.name).to_owned(), ..schema }
    }

    pub fn new_function(function: &FunctionDefinition, user_types: &UserTypes) -> Self {
        let parameter_types = normalize_types(&function.parameters, user_types);
        Self { kind: ObjectKind::Function, parameter_types, ..Self::new_relation(&function.name) }
    }
}

fn normalize_types(parameters: &[FunctionParameter], user_types: &UserTypes) -> Vec<String> {
    // A modifier, as in `vector(1536)`, is no part of a signature.
    let parse_base_name = |text: &str| {
        parse_name(text.split_once('(').filter(|_| text.ends_with(')')).map_or(text, |it| it.0.trim_end()))
    };
    let normalize_type = |text: &String| match (parse_base_name(text), parse_type_name(text, &UserTypes::new())) {
        (_, Ok(data_type)) => data_type.strip_modifiers().to_string(),
        // A domain is another type than its base type.
        (Some(parts), _) => parts.last().cloned().unwrap_or_default(),
        (None, _) => parse_type_name(text, user_types).map_or_else(|_| text.to_lowercase(), |it| it.to_string()),
    };
    parameters.iter().map(|parameter| normalize_type(&parameter.type_name)).collect()
}

/// The names in which a statement is resolved.
#[derive(Clone, Copy)]
pub(super) struct NameScope<'a> {
    pub names: &'a DeclaredNames,
    pub user_types: &'a UserTypes,
}

impl NameScope<'_> {
    /// Returns whether `parts` names a type of the file or of an extension that no supported value has or is converted to.
    pub fn is_foreign_type(self, parts: &[String]) -> bool {
        let is_declared = self.names.names.types.iter().any(|it| it.is_named(parts));
        (is_declared || parts.len() > 1 && parts[0] != "pg_catalog") && !self.user_types.contains_key(&parts.join("."))
    }

    /// Returns those of `objects` that `parts` can refer to, in the order of the search path.
    pub fn list_named<'o>(
        self,
        objects: impl Iterator<Item = &'o ObjectId>,
        kind: ObjectKind,
        parts: &[String],
    ) -> Vec<&'o ObjectId> {
        let (schema_names, name) = match parts {
            [.., schema_name, name] => (vec![schema_name.as_str()], name),
            [name] => (self.names.list_searched_schemas(), name),
            [] => return Vec::new(),
        };
        let find_rank = |object: &ObjectId| schema_names.iter().position(|it| truncate_name(it) == object.schema_name);
        let named = objects.filter(|object| object.kind == kind && object.name == truncate_name(name));
        let mut named = Vec::from_iter(named.filter(|object| find_rank(object).is_some()));
        named.sort_by_key(|object| find_rank(object));
        named
    }

    /// Reads the name of one of `objects`, which for a function may have its parameters. Every schema is taken to exist.
    pub fn read_object<'o>(
        self,
        objects: impl Iterator<Item = &'o ObjectId>,
        kind: ObjectKind,
        cursor: &mut Cursor<'_>,
    ) -> Result<Option<ObjectId>> {
        if kind == ObjectKind::Schema {
            return Ok(Some(ObjectId::new_schema(&cursor.read_identifier()?)));
        }
        let mut named = self.list_named(objects, kind, &cursor.read_name_parts()?);
        if kind == ObjectKind::Function && cursor.peek_token() == &Token::LParen {
            let (location, mut signature) = (cursor.get_location(), FunctionDefinition::default());
            read_parameters(cursor, &mut signature)?;
            let types = normalize_types(&signature.parameters, self.user_types);
            let is_spelling_unknown = signature.parameters.iter().any(|it| it.type_name.contains('%'));
            if is_spelling_unknown && !named.is_empty() {
                bail!(location, "%TYPE is not supported here; write the type's name");
            }
            // Only the spellings of a supported type are known.
            let is_supported = |text: &str| parse_type_name(text, self.user_types).is_ok();
            let may_match = |function: &&ObjectId| {
                let mut pairs = function.parameter_types.iter().zip(&types);
                function.parameter_types.len() == types.len()
                    && pairs.all(|(left, right)| left == right || !is_supported(left) || !is_supported(right))
            };
            let is_ambiguous = named.iter().any(may_match);
            named.retain(|function| function.parameter_types == types);
            if named.is_empty() && is_ambiguous {
                bail!(
                    location,
                    "no function has the parameters ({}); spell them as CREATE FUNCTION does",
                    types.join(", ")
                );
            }
        }
        Ok(named.first().copied().cloned())
    }
}
