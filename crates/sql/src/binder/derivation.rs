//! Which collation an expression has, and how strongly.

use std::rc::Rc;

use livejoin_data::{
    CollationMarker, Collations, Column, DataType, Datum, ForeignType, Function, SessionSettings, TextCast,
};

use crate::plan::Scalar;

/// Where operands meet, a later variant overrides an earlier one.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) enum Derivation {
    /// The database's collation. Also stands for a type that has no collation.
    #[default]
    Default,
    /// The collation of a column.
    Implicit(Rc<str>),
    /// Two implicit collations. An error only where a collation is needed.
    ImplicitConflict(Rc<str>, Rc<str>),
    Explicit(Rc<str>),
    ExplicitConflict(Rc<str>, Rc<str>),
    /// The value is the text form of another type.
    Foreign(Rc<ForeignColumn>),
}

#[derive(Debug, PartialEq)]
pub(super) struct ForeignColumn {
    name: String,
    pub foreign_type: ForeignType,
    /// Why the stored text form differs from PostgreSQL's.
    setting_refusal: Option<String>,
    /// The derivation after a conversion to `text`.
    text_derivation: Derivation,
}

impl Derivation {
    pub fn from_column(column: &Column, settings: &SessionSettings) -> Self {
        let derivation = column.collation.as_deref().map_or(Self::Default, |name| Self::Implicit(normalize_name(name)));
        match column.foreign_type.clone() {
            Some(foreign_type) => Self::Foreign(Rc::new(ForeignColumn {
                name: column.name.clone(),
                setting_refusal: foreign_type.find_output_setting().and_then(|setting| {
                    let (name, value) = (setting.get_name(), settings.unsupported_values.get(&setting)?);
                    Some(format!(
                        "converting {} to text or JSON is not supported with the database's {name} \"{value}\"; \
                         select the column itself, or reset {name}",
                        foreign_type.name
                    ))
                }),
                foreign_type,
                text_derivation: derivation,
            })),
            None => derivation,
        }
    }

    pub fn merge_all(derivations: impl IntoIterator<Item = Self>) -> Self {
        let derivations: Vec<Self> = derivations.into_iter().collect();
        let merged = derivations.iter().cloned().map(Self::convert_to_text).fold(Self::Default, Self::merge_pair);
        match derivations.into_iter().find(|derivation| matches!(derivation, Self::Foreign(_))) {
            Some(Self::Foreign(column)) => Self::Foreign(Rc::new(ForeignColumn {
                name: column.name.clone(),
                foreign_type: column.foreign_type.clone(),
                setting_refusal: column.setting_refusal.clone(),
                text_derivation: merged,
            })),
            _ => merged,
        }
    }

    fn merge_pair(self, other: Self) -> Self {
        match (self, other) {
            (Self::Implicit(left), Self::Implicit(right)) if left != right => Self::ImplicitConflict(left, right),
            (Self::Explicit(left), Self::Explicit(right)) if left != right => Self::ExplicitConflict(left, right),
            (left, right) if left.get_strength() >= right.get_strength() => left,
            (_, right) => right,
        }
    }

    fn get_strength(&self) -> u8 {
        match self {
            Self::Default => 0,
            Self::Implicit(_) => 1,
            Self::ImplicitConflict(..) => 2,
            Self::Explicit(_) => 3,
            Self::ExplicitConflict(..) | Self::Foreign(_) => 4,
        }
    }

    /// Returns the derivation that a column with this one has for an enclosing query.
    pub fn into_implicit(self) -> Self {
        if let Self::Explicit(name) = self { Self::Implicit(name) } else { self }
    }

    pub fn convert_to_text(self) -> Self {
        if let Self::Foreign(column) = &self { column.text_derivation.clone() } else { self }
    }

    /// Returns the derivation of a call of `function` whose arguments together have this one.
    pub fn derive_result(self, function: &Function, result_type: &DataType) -> Self {
        match function {
            _ if !result_type.is_collatable() => Self::Default,
            Function::Collate(CollationMarker::Explicit(name)) => Self::Explicit(normalize_name(name)),
            Function::Collate(CollationMarker::Implicit(names)) => {
                Self::merge_all(names.iter().map(|name| Self::Implicit(normalize_name(name))))
            }
            Function::Case | Function::Coalesce => self,
            Function::Configured(function) if function.keeps_foreign_type() => self,
            _ => self.convert_to_text(),
        }
    }

    /// Returns the marker whose result has this derivation, or for a foreign type that of its text.
    pub fn build_marker(&self) -> CollationMarker {
        let build_implicit = |names: &[&str]| CollationMarker::Implicit(names.iter().map(|&it| it.into()).collect());
        match self {
            Self::Default => build_implicit(&[]),
            Self::Implicit(name) => build_implicit(&[name]),
            Self::ImplicitConflict(left, right) | Self::ExplicitConflict(left, right) => build_implicit(&[left, right]),
            Self::Explicit(name) => CollationMarker::Explicit((**name).into()),
            Self::Foreign(column) => column.text_derivation.build_marker(),
        }
    }

    pub fn check_explicit_conflict(&self) -> Result<(), String> {
        match self {
            Self::ExplicitConflict(left, right) => {
                Err(format!("collation mismatch between explicit collations \"{left}\" and \"{right}\""))
            }
            _ => Ok(()),
        }
    }

    /// Returns the name of the collation, or why `operation` has none.
    pub fn get_name(&self, operation: &str) -> Result<&str, String> {
        match self {
            Self::Default => Ok(Collations::DEFAULT_NAME),
            Self::Implicit(name) | Self::Explicit(name) => Ok(name),
            Self::ImplicitConflict(left, right) | Self::ExplicitConflict(left, right) => Err(format!(
                "could not determine whether to use collation \"{left}\" or \"{right}\" for {operation}; add COLLATE"
            )),
            Self::Foreign(column) => Err(column.describe_refusal(operation)),
        }
    }
}

fn normalize_name(name: &str) -> Rc<str> {
    if Collations::is_c_name(name) { "C".into() } else { name.into() }
}

impl ForeignColumn {
    /// Fails unless the value's text form is the one that PostgreSQL puts into text or JSON.
    pub fn check_text_form(&self) -> Result<(), String> {
        self.setting_refusal.clone().map_or(Ok(()), Err)
    }

    /// Returns whether a value with `derivation` has the type and the collation of this column.
    pub fn is_interchangeable_with(&self, derivation: &Derivation) -> bool {
        matches!(derivation, Derivation::Foreign(other)
            if other.foreign_type == self.foreign_type && other.text_derivation == self.text_derivation)
    }

    pub fn is_citext(&self) -> bool {
        self.foreign_type.name.rsplit('.').next() == Some("citext")
    }

    /// Returns whether PostgreSQL would select among `values` without converting any. Conditions are ignored.
    pub fn is_type_of_all(&self, values: &[Scalar], derivations: &[Derivation]) -> bool {
        values.iter().zip(derivations).all(|(value, derivation)| match derivation {
            Derivation::Foreign(other) => other.foreign_type == self.foreign_type,
            _ => value.data_type == DataType::Boolean || value.as_literal() == Some(Datum::Null),
        })
    }

    pub fn describe_refusal(&self, operation: &str) -> String {
        let Self { name, foreign_type, .. } = self;
        let rewrite = match foreign_type.text_cast {
            _ if self.is_citext() => {
                format!("to ignore case, write lower({name}) = lower(:value), and to use the exact text, {name}::text")
            }
            TextCast::Other => "add a text column that PostgreSQL fills, and use that".to_owned(),
            _ => format!("to use it as text, write {name}::text"),
        };
        format!(
            "{operation} is not supported for column \"{name}\": it has type {} and is only read as text; {rewrite}",
            foreign_type.name
        )
    }
}
