//! The TypeScript types of JSON values that a query builds from objects and aggregates.

use livejoin_data::{DataType, Datum, ExprKind, Function};
use livejoin_sql::Scalar;

use super::inference::ValueFacts;
use super::{append_null, format_key, format_value_type};

/// The functions whose arguments are pairs of a key and a value. The binder expands a whole row into such pairs.
const OBJECT_CONSTRUCTORS: [&str; 3] = ["json_build_object", "jsonb_build_object", "row_to_json"];

/// What is known about a JSON value unless it is SQL's NULL. An index refers to `JsonTypes`.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum JsonType {
    /// It is always SQL's NULL.
    Null,
    EmptyArray,
    Array(usize),
    Object(usize),
    #[default]
    Any,
}

impl JsonType {
    pub fn from_literal(datum: Datum<'_>, data_type: &DataType) -> Self {
        let mut text = Vec::new();
        match (datum, data_type) {
            (Datum::Null, _) => return Self::Null,
            (_, DataType::Json | DataType::Jsonb) => livejoin_data::append_text(&mut text, datum),
            _ => {}
        }
        if text == b"[]" { Self::EmptyArray } else { Self::Any }
    }

    /// Returns the type of a value that has either type.
    pub fn unify(self, other: Self) -> Self {
        match (self, other) {
            (Self::Null, unified) | (unified, Self::Null) => unified,
            (Self::EmptyArray, array @ Self::Array(_)) | (array @ Self::Array(_), Self::EmptyArray) => array,
            _ if self == other => self,
            _ => Self::Any,
        }
    }
}

/// Distinct TypeScript types.
#[derive(Default)]
pub struct JsonTypes(Vec<String>);

impl JsonTypes {
    /// Returns the type of a value that is not NULL, if `facts` say more than `data_type`.
    pub fn format_facts(&self, data_type: &DataType, facts: ValueFacts) -> Option<String> {
        match (data_type, facts.json_type) {
            (DataType::Json | DataType::Jsonb, JsonType::Array(index) | JsonType::Object(index)) => {
                Some(self.0[index].clone())
            }
            (DataType::BigInt, _) if facts.is_safe_integer => Some("number".to_owned()),
            _ => None,
        }
    }

    pub fn add_array(&mut self, element_type: &DataType, element: ValueFacts) -> JsonType {
        JsonType::Array(self.add_type(format!("readonly ({})[]", self.format_member(element_type, element))))
    }

    /// Returns `None` unless the call builds an object or converts a value. An object has a type only if its keys are distinct constants.
    pub fn infer_call(
        &mut self,
        function: &Function,
        arguments: &[Scalar],
        facts: &[ValueFacts],
    ) -> Option<ValueFacts> {
        let name = match function {
            Function::Builtin(builtin) => builtin.get_name(),
            Function::Configured(configured) => configured.get_name(),
            _ => return None,
        };
        if let ("to_json" | "to_jsonb", [facts]) = (name, facts) {
            return Some(ValueFacts { is_safe_integer: false, ..*facts });
        }
        OBJECT_CONSTRUCTORS.contains(&name).then_some(())?;
        let object = ValueFacts { is_not_null: true, ..ValueFacts::default() };
        let (mut keys, mut members) = (Vec::new(), Vec::new());
        for (pair, facts) in arguments.chunks_exact(2).zip(facts.chunks_exact(2)) {
            let Some(key) = read_text_literal(&pair[0]).filter(|key| !keys.contains(key)) else {
                return Some(object);
            };
            keys.push(key);
            members.push(format!("readonly {}: {}", format_key(key), self.format_member(&pair[1].data_type, facts[1])));
        }
        Some(ValueFacts {
            json_type: JsonType::Object(self.add_type(format!("{{ {} }}", members.join("; ")))),
            ..object
        })
    }

    fn format_member(&self, data_type: &DataType, facts: ValueFacts) -> String {
        append_null(
            self.format_facts(data_type, facts).unwrap_or_else(|| format_converted_type(data_type)),
            !facts.is_not_null,
        )
    }

    fn add_type(&mut self, text: String) -> usize {
        self.0.iter().position(|existing| *existing == text).unwrap_or_else(|| {
            self.0.push(text);
            self.0.len() - 1
        })
    }
}

/// Returns the type of `to_json` of a value. It differs from a column's in that a `numeric` is a JSON number, and that
/// `jsonb` prints a large float with all its digits.
fn format_converted_type(data_type: &DataType) -> String {
    match data_type {
        DataType::Numeric(_) | DataType::Real | DataType::Double => "livejoin.JsonNumber | livejoin.Float".to_owned(),
        DataType::Array(element_type) => format!("readonly ({} | null)[]", format_converted_type(element_type)),
        _ => format_value_type(data_type),
    }
}

fn read_text_literal(expression: &Scalar) -> Option<&str> {
    let ExprKind::Literal(value) = &expression.kind else { return None };
    match (value.as_datum(), &expression.data_type) {
        (Datum::Text(bytes), DataType::Text | DataType::Unknown) => str::from_utf8(bytes).ok(),
        _ => None,
    }
}
