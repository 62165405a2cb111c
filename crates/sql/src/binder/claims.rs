//! Binds `current_setting` and `current_user` to the subscriber's token and role.
//!
//! A claim becomes a parameter that is a JSON object with only that member. So subscribers share a view if they agree on the
//! claims that it reads, and a new token changes no view. The whole token is a parameter only if an expression needs it.

use std::collections::BTreeMap;

use livejoin_data::{Bump, DataType, Datum, ExprKind, Function, resolve_cast, resolve_operator};
use serde_json::value::{RawValue, to_raw_value};

use super::{Binder, attach_location};
use crate::JsonObject;
use crate::error::{Result, bail};
use crate::plan::{Scalar, Variable, VariableInfo};
use crate::relation::Block;
use crate::scalar::ScalarExt;

const CLAIMS_SETTING: &str = "request.jwt.claims";

/// The part of the token that a parameter holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct TokenProjection {
    /// `None` for all claims.
    pub claim: Option<String>,
    /// Whether PostgreSQL fails without the claim.
    pub is_required: bool,
}

impl TokenProjection {
    /// Returns the parameter's value for a token with `claims`, or `None` if a required claim is absent or null.
    pub fn select_claims(&self, claims: &JsonObject) -> Option<Box<RawValue>> {
        let is_selected = |name: &String| self.claim.as_ref().is_none_or(|claim| claim == name);
        let members = BTreeMap::from_iter(claims.iter().filter(|(name, _)| is_selected(name)));
        let is_valid = !self.is_required || members.values().any(|value| value.get() != "null");
        is_valid.then(|| to_raw_value(&members).expect("every key is a string"))
    }
}

/// By the name of the parameter. The variable is no parameter until the statement is bound again.
pub(super) type TokenProjections = BTreeMap<String, (Variable, TokenProjection)>;

/// Returns the value of an expression without variables, as text. The inner `None` is NULL.
fn evaluate_constant(expression: &Scalar) -> Option<Option<String>> {
    expression.list_variables().is_empty().then_some(())?;
    let (text, arena) = (resolve_cast(expression.clone(), &DataType::Text).ok()?, Bump::new());
    let datum = text.evaluate(&|_: &Variable| Datum::Null, &arena).ok()?;
    Some(datum.as_str().map(str::to_owned))
}

impl Binder<'_> {
    fn read_token(&mut self, claim: Option<&str>, is_required: bool) -> Scalar {
        let name = claim.map_or(":jwt_ token".to_owned(), |claim| format!(":jwt_{claim} object"));
        let variables = &mut self.variables;
        let (variable, projection) = self.token_projections.entry(name).or_insert_with_key(|name| {
            let variable =
                variables.find_parameter(name).unwrap_or_else(|| variables.create_variable(name, DataType::Jsonb));
            (variable, TokenProjection { claim: claim.map(str::to_owned), is_required })
        });
        projection.is_required |= is_required;
        variables.build_reference(*variable)
    }

    /// Includes the claims that become parameters only when the statement is bound again.
    pub(super) fn is_parameter(&self, variable: Variable) -> bool {
        variable.get_index() < self.variables.parameter_count
            || self.token_projections.values().any(|(other, _)| *other == variable)
    }

    /// Returns the parameters that `block` reads and that the statement lacks.
    pub(super) fn list_token_parameters(&self, block: &Block) -> Vec<VariableInfo> {
        let free_variables = block.list_free_variables();
        let variables = self.token_projections.values().map(|(variable, _)| *variable);
        let is_missing =
            |it: &Variable| it.get_index() >= self.variables.parameter_count && free_variables.contains(it);
        variables.filter(is_missing).map(|variable| self.variables.get_info(variable).clone()).collect()
    }

    /// Returns `None` unless `name` is a function of the session, and the application has a subscriber role.
    pub(super) fn bind_session_function(&mut self, name: &str, arguments: &[Scalar]) -> Result<Option<Scalar>> {
        let (Some(subscriber), Some(role)) = (&self.schema.definitions.subscriber, self.inlining.context.current_role)
        else {
            return Ok(None);
        };
        let location = self.location;
        let constants: Option<Vec<_>> = arguments.iter().map(|argument| evaluate_constant(argument)?).collect();
        let value = match (name, constants.as_deref()) {
            ("current_user" | "current_role", Some([])) => {
                self.record_definition(role);
                Scalar::new_string(role)
            }
            ("current_setting", Some([setting, flag @ ..])) if flag.len() <= 1 => {
                let is_required = flag.first().is_none_or(|flag| flag != "true");
                let mut claims = subscriber.setting_claims.iter();
                match claims.find(|(name, _)| name.eq_ignore_ascii_case(setting)) {
                    Some((_, claim)) => {
                        self.record_definition((setting, claim));
                        let operands = vec![self.read_token(Some(claim), is_required), Scalar::new_string(claim)];
                        resolve_operator("->>", operands).map_err(attach_location(location))?
                    }
                    None if setting.eq_ignore_ascii_case(CLAIMS_SETTING) => self.read_token(None, false),
                    // Supabase's functions first try the settings of earlier releases of PostgREST.
                    None if !is_required && setting.starts_with("request.jwt.claim") => Scalar::new_null(),
                    None => bail!(
                        location,
                        "setting \"{setting}\" has no claim; name one in livejoin.toml, under [row_level_security]: \
                         settings = {{ \"{setting}\" = \"CLAIM\" }}"
                    ),
                }
            }
            ("current_setting", _) => bail!(location, "the arguments of current_setting must be constants"),
            _ => return Ok(None),
        };
        resolve_cast(value, &DataType::Text).map(Some).map_err(attach_location(location))
    }

    /// Narrows the `object` before `->` or `->>` to the claim `key`, if it is the token.
    pub(super) fn project_token(&mut self, object: &mut Scalar, key: &Scalar) {
        if matches!(key.data_type, DataType::Text | DataType::Unknown)
            && self.is_token(object)
            && let Some(Some(claim)) = evaluate_constant(key)
            && let Ok(projection) = resolve_cast(self.read_token(Some(&claim), false), &object.data_type)
        {
            *object = projection;
        }
    }

    /// Returns whether `expression` is the token as text or JSON, which is neither NULL nor empty.
    fn is_token(&self, expression: &Scalar) -> bool {
        let ExprKind::Call(function, arguments) = &expression.kind else {
            let mut projections = self.token_projections.values();
            return projections.any(|(variable, it)| it.claim.is_none() && expression.as_variable() == Some(*variable));
        };
        let is_lossless = matches!(expression.data_type, DataType::Text | DataType::Json | DataType::Jsonb);
        let source = match (function, &arguments[..]) {
            (Function::Cast, [source]) => Some(source),
            (Function::NullIf, [source, other]) if evaluate_constant(other) == Some(Some(String::new())) => {
                Some(source)
            }
            (Function::Coalesce, _) => arguments.iter().find(|argument| evaluate_constant(argument) != Some(None)),
            _ => None,
        };
        is_lossless && source.is_some_and(|source| self.is_token(source))
    }
}
