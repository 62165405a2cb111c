//! The json and jsonb types. Both are stored as text, jsonb in PostgreSQL's output form, so output is a copy and a
//! member of a value is a slice of it. An operation parses only the levels that it descends through.

use std::borrow::Cow;
use std::fmt;

use serde::Deserialize;
use serde::de::{Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;

use crate::datum::decode_utf8;
use crate::error::Result;
use crate::json::append_json_string;
use crate::text::check_value_size;
use crate::{EvaluationError, numeric};

/// The maximum nesting depth of a json or jsonb value. Bounds the recursion of every operation.
pub const JSON_DEPTH_MAX: usize = 100;

/// Stored rows can have an empty array or object at one more level.
const STORED_DEPTH_MAX: usize = JSON_DEPTH_MAX + 1;

pub(crate) type Member<'a> = (Cow<'a, str>, &'a str);

/// The top level of a JSON value. Children are unparsed text.
#[derive(Debug)]
pub(crate) enum JsonNode<'a> {
    Null,
    Boolean(bool),
    Number(&'a str),
    String(Cow<'a, str>),
    Array(Vec<&'a str>),
    Object(Vec<Member<'a>>),
}

#[derive(Deserialize)]
struct BorrowedString<'a>(#[serde(borrow)] Cow<'a, str>);

struct MembersVisitor;

impl<'a> Visitor<'a> for MembersVisitor {
    type Value = Vec<Member<'a>>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'a>>(self, mut map: A) -> Result<Self::Value, A::Error> {
        let mut members = Vec::new();
        while let Some((BorrowedString(key), value)) = map.next_entry::<_, &RawValue>()? {
            members.push((key, value.get()));
        }
        Ok(members)
    }
}

fn convert_syntax_error(error: serde_json::Error) -> EvaluationError {
    EvaluationError::InvalidInput(format!("invalid input syntax for type json: {error}").into())
}

impl<'a> JsonNode<'a> {
    /// Parses syntactically valid JSON. Fails on an unpaired surrogate escape.
    pub fn parse(text: &'a str) -> Result<Self> {
        let text = text.trim_ascii();
        let node = match text.as_bytes().first() {
            Some(b'n') => Ok(Self::Null),
            Some(&first @ (b't' | b'f')) => Ok(Self::Boolean(first == b't')),
            Some(b'"') if !text.contains('\\') => Ok(Self::String(text[1..text.len() - 1].into())),
            Some(b'"') => serde_json::from_str(text).map(|BorrowedString(string)| Self::String(string)),
            Some(b'[') => serde_json::from_str(text)
                .map(|elements: Vec<&RawValue>| Self::Array(elements.into_iter().map(RawValue::get).collect())),
            Some(b'{') => serde_json::Deserializer::from_str(text).deserialize_map(MembersVisitor).map(Self::Object),
            _ => Ok(Self::Number(text)),
        };
        node.map_err(convert_syntax_error)
    }

    /// Parses the text of a json or jsonb value, or of one of its children.
    pub fn from_valid(text: &'a str) -> Self {
        Self::parse(text).expect("JSON values are validated on input")
    }

    pub fn get_type_name(&self) -> &'static str {
        match self {
            Self::Null => "null",
            Self::Boolean(_) => "boolean",
            Self::Number(_) => "number",
            Self::String(_) => "string",
            Self::Array(_) => "array",
            Self::Object(_) => "object",
        }
    }
}

/// Accepts as json exactly the text that is valid as jsonb.
pub(crate) fn validate_json(text: &str) -> Result<()> {
    canonicalize_jsonb(text).map(drop)
}

pub(crate) fn is_canonical(text: &str) -> bool {
    canonicalize_within_depth(text, STORED_DEPTH_MAX).is_ok_and(|canonical| canonical == text.as_bytes())
}

/// Converts any JSON text to the output form of jsonb.
pub(crate) fn canonicalize_jsonb(text: &str) -> Result<Vec<u8>> {
    canonicalize_within_depth(text, JSON_DEPTH_MAX)
}

fn canonicalize_within_depth(text: &str, depth_max: usize) -> Result<Vec<u8>> {
    let value: &RawValue = serde_json::from_str(text).map_err(convert_syntax_error)?;
    let mut writer = CanonicalWriter { output: Vec::with_capacity(text.len()), trims_scales: false, depth_max };
    writer.append_value(value.get(), 0)?;
    Ok(writer.output)
}

/// Returns the canonical one among equal jsonb values.
pub(crate) fn trim_number_scales(text: &[u8]) -> Vec<u8> {
    let mut writer =
        CanonicalWriter { output: Vec::with_capacity(text.len()), trims_scales: true, depth_max: STORED_DEPTH_MAX };
    writer.append_value(decode_utf8(text), 0).expect("JSON values are validated on input");
    writer.output
}

struct CanonicalWriter {
    output: Vec<u8>,
    trims_scales: bool,
    /// The number of arrays and objects that may be nested.
    depth_max: usize,
}

impl CanonicalWriter {
    fn append_value(&mut self, text: &str, depth: usize) -> Result<()> {
        if depth >= self.depth_max && text.trim_ascii_start().starts_with(['[', '{']) {
            return Err(EvaluationError::OutOfRange(format!("JSON nesting exceeds {JSON_DEPTH_MAX} levels").into()));
        }
        match JsonNode::parse(text)? {
            JsonNode::Null | JsonNode::Boolean(_) => self.output.extend_from_slice(text.as_bytes()),
            JsonNode::Number(number) => {
                let number = numeric::canonicalize_numeric(number)?.into_bytes();
                self.output.extend_from_slice(if self.trims_scales { numeric::trim_scale(&number) } else { &number });
            }
            JsonNode::String(string) => self.append_string(&string)?,
            JsonNode::Array(elements) => {
                self.output.push(b'[');
                for (index, element) in elements.into_iter().enumerate() {
                    self.output.extend_from_slice(if index > 0 { b", " } else { b"" });
                    self.append_value(element, depth + 1)?;
                }
                self.output.push(b']');
            }
            JsonNode::Object(members) => self.append_object(members, depth)?,
        }
        check_value_size(self.output.len())
    }

    /// Keys sort by length and then by bytes. The last of duplicate keys wins.
    fn append_object(&mut self, mut members: Vec<Member<'_>>, depth: usize) -> Result<()> {
        members.reverse();
        members.sort_by(|(left, _), (right, _)| (left.len(), left).cmp(&(right.len(), right)));
        self.output.push(b'{');
        for (index, duplicates) in members.chunk_by(|(left, _), (right, _)| left == right).enumerate() {
            self.output.extend_from_slice(if index > 0 { b", " } else { b"" });
            self.append_string(&duplicates[0].0)?;
            self.output.extend_from_slice(b": ");
            let start = self.output.len();
            // Overwritten values are validated too, because a json value keeps them.
            for (_, value) in duplicates.iter().rev() {
                self.output.truncate(start);
                self.append_value(value, depth + 1)?;
            }
        }
        self.output.push(b'}');
        Ok(())
    }

    fn append_string(&mut self, string: &str) -> Result<()> {
        if string.contains('\0') {
            return Err(EvaluationError::InvalidInput("unsupported Unicode escape sequence: \\u0000".into()));
        }
        append_json_string(&mut self.output, string.as_bytes());
        Ok(())
    }
}
