//! `-- default: :name = literal`, which makes a parameter or claim optional.
//!
//! A default is kept as the JSON that a client would send for it, and is bound by the same code. So an omitted value and an
//! equal explicit one share a view, and no plan or fingerprint depends on a default.

use std::collections::{BTreeMap, BTreeSet};

use livejoin_data::{Bump, DataType, Datum, Row, escape_reserved_keys};
use serde_json::value::{RawValue, to_raw_value};
use sqlparser::tokenizer::{Location, Token, Whitespace};

use crate::error::{Result, SqlError, abbreviate_text, bail, format_suggestion};
use crate::plan::Operator;
use crate::query::{Parameter, Query};
use crate::scalar::ScalarExt;
use crate::tokens::{get_string_value, is_keyword, tokenize_text};

pub(crate) struct DefaultDeclaration {
    /// Without the colon.
    pub name: String,
    pub location: Location,
    literal: Literal,
}

enum Literal {
    Null,
    Boolean(bool),
    Number(String),
    String(String),
}

impl DefaultDeclaration {
    /// Parses the `text` after `-- default:`.
    pub fn parse(text: &str, location: Location) -> Result<Self> {
        let is_space = |token: &Token| {
            matches!(token, Token::Whitespace(Whitespace::Space | Whitespace::Tab | Whitespace::Newline))
        };
        let parse_assignment = || {
            let (name, value) = text.trim().strip_prefix(':')?.split_once('=')?;
            let tokens = tokenize_text(value).ok()?.into_iter().map(|token| token.token);
            let literal = Literal::parse(&Vec::from_iter(tokens.filter(|token| !is_space(token))))?;
            Some(Self { name: name.trim_end().trim_matches('"').to_owned(), location, literal })
        };
        parse_assignment().ok_or_else(|| {
            let message = format!(
                "expected \"-- default: :name = value\" with one number, string in single quotes, TRUE, FALSE or NULL, \
                 found \"{}\"",
                abbreviate_text(text.trim())
            );
            SqlError::new(location, message)
        })
    }
}

impl Literal {
    fn parse(tokens: &[Token]) -> Option<Self> {
        Some(match tokens {
            [Token::Number(digits, false)] | [Token::Plus, Token::Number(digits, false)] => {
                Self::Number(digits.clone())
            }
            [Token::Minus, Token::Number(digits, false)] => Self::Number(format!("-{digits}")),
            [token] if is_keyword(token, "null") => Self::Null,
            [token] if is_keyword(token, "true") => Self::Boolean(true),
            [token] if is_keyword(token, "false") => Self::Boolean(false),
            [token] => Self::String(get_string_value(token)?.to_owned()),
            _ => return None,
        })
    }

    fn convert_to_json(&self, data_type: &DataType) -> Result<Box<RawValue>, String> {
        let is_json = matches!(data_type, DataType::Json | DataType::Jsonb);
        let json = match self {
            Self::Null => to_raw_value(&()),
            Self::Boolean(value) => to_raw_value(value),
            Self::String(text) if is_json && text.trim() == "null" => {
                return Err("a parameter cannot be the JSON value null; write NULL".to_owned());
            }
            Self::Number(text) | Self::String(text) if is_json => {
                RawValue::from_string(escape_reserved_keys(text).into_owned())
            }
            // SQL has numbers such as `.5` and `007`, which JSON can only pass as strings.
            Self::Number(text) => RawValue::from_string(text.clone()).or_else(|_| to_raw_value(text)),
            Self::String(text) => to_raw_value(text),
        };
        json.map_err(|error| format!("invalid JSON: {error}"))
    }
}

impl Query {
    /// Returns the JSON value that the parameter or claim `name` has if it is omitted, or `None` if it is required.
    pub fn get_default(&self, name: &str) -> Option<&RawValue> {
        self.defaults.get(name).map(|json| serde_json::from_str(json).expect("set_default has stored JSON"))
    }

    /// Returns the names of the parameters whose defaults make a `LIMIT` or an `OFFSET` negative.
    pub(crate) fn list_negative_defaults(&self) -> BTreeSet<&str> {
        let is_optional = |parameter: &Parameter| self.defaults.contains_key(&parameter.name);
        let optional_parameters = self.parameters.iter().filter(|parameter| is_optional(parameter));
        let row = self.encode_values(optional_parameters, &Default::default(), &Default::default());
        let row = row.expect("set_default has encoded them");
        let variables = self.plan.parameters.iter().zip(&self.parameters).filter(|(_, it)| is_optional(it));
        let defaults =
            BTreeMap::from_iter(variables.enumerate().map(|(index, (variable, parameter))| {
                (*variable, (parameter.name.as_str(), Row::new(&row).get(index)))
            }));
        let (mut names, mut nodes) = (BTreeSet::new(), vec![&self.plan.root]);
        while let Some(node) = nodes.pop() {
            nodes.extend(node.list_inputs());
            let bounds = match &node.operator {
                Operator::TopK { limit, offset, .. } => [limit.as_ref(), offset.as_ref()],
                Operator::Window { window, .. } => [window.limit.as_ref().map(|limit| &limit.count), None],
                _ => continue,
            };
            for bound in bounds.into_iter().flatten() {
                let (variables, arena) = (bound.list_variables(), Bump::new());
                if variables.iter().all(|variable| defaults.contains_key(variable))
                    && let Ok(Datum::Integer(..0)) = bound.evaluate(&|variable| defaults[variable].1, &arena)
                {
                    names.extend(variables.iter().map(|variable| defaults[variable].0));
                }
            }
        }
        names
    }

    pub(crate) fn add_default(&mut self, declaration: &DefaultDeclaration) -> Result<()> {
        let DefaultDeclaration { name, location, literal } = declaration;
        let Some(parameter) = self.parameters.iter().find(|parameter| parameter.name == *name) else {
            let suggestion = format_suggestion(name, self.parameters.iter().map(|parameter| parameter.name.as_str()));
            bail!(*location, "query \"{}\" has no parameter \"{}\"{suggestion}", self.name, abbreviate_text(name));
        };
        if self.defaults.contains_key(name) {
            bail!(*location, "parameter \"{name}\" already has a default");
        }
        if parameter.claim.is_some() && !matches!(literal, Literal::Null) {
            bail!(*location, "the default of claim \":{name}\" can only be NULL");
        }
        match literal.convert_to_json(&parameter.data_type) {
            Ok(json) => self.set_default(name, &json, *location),
            Err(cause) => bail!(*location, "invalid default of parameter \"{name}\": {cause}"),
        }
    }

    /// Fails at `location` unless `json` is a valid value of the parameter `name`.
    pub(crate) fn set_default(&mut self, name: &str, json: &RawValue, location: Location) -> Result<()> {
        self.defaults.insert(name.to_owned(), json.get().to_owned());
        let optional_parameters = self.parameters.iter().filter(|it| self.defaults.contains_key(&it.name));
        match self.encode_values(optional_parameters, &Default::default(), &Default::default()) {
            Ok(_) => Ok(()),
            Err(error) => bail!(location, "invalid default in query \"{}\": {error}", self.name),
        }
    }
}
