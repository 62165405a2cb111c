//! The json and jsonb types. Both are stored as text, jsonb in PostgreSQL's output form, so output is a copy and a
//! member of a value is a slice of it. An operation parses only the levels that it descends through.

use std::borrow::Cow;

use serde::de::IgnoredAny;

use crate::datum::decode_utf8;
use crate::error::Result;
use crate::json::append_json_string;
use crate::text::{VALUE_BYTES_MAX, check_value_size};
use crate::{EvaluationError, numeric};

/// The maximum nesting depth of a json or jsonb value. Bounds the recursion of every operation.
pub const JSON_DEPTH_MAX: usize = 100;

/// Stored rows can have an empty array or object at one more level.
const STORED_DEPTH_MAX: usize = JSON_DEPTH_MAX + 1;

const NUL_ESCAPE: &str = r"\u0000";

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

/// Returns the elements of a syntactically valid array, or the keys and values of an object in alternation.
///
/// `RawValue` is unsuitable, because it refuses an object whose first key is `$serde_json::private::RawValue`.
fn split_children(container: &str) -> serde_json::Result<Vec<&str>> {
    let mut children = Vec::new();
    let mut rest = container[1..container.len() - 1].trim_ascii_start();
    while !rest.is_empty() {
        let mut values = serde_json::Deserializer::from_str(rest).into_iter::<IgnoredAny>();
        values.next().transpose()?;
        let (child, suffix) = rest.split_at(values.byte_offset());
        children.push(child);
        rest = suffix.trim_ascii_start().trim_start_matches([',', ':']).trim_ascii_start();
    }
    Ok(children)
}

fn parse_string(text: &str) -> serde_json::Result<Cow<'_, str>> {
    if !text.contains('\\') {
        return Ok(text[1..text.len() - 1].into());
    }
    serde_json::from_str::<String>(text).map(Cow::Owned)
}

fn parse_members(object: &str) -> serde_json::Result<Vec<Member<'_>>> {
    split_children(object)?.chunks_exact(2).map(|member| Ok((parse_string(member[0])?, member[1]))).collect()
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
            Some(b'"') => parse_string(text).map(Self::String),
            Some(b'[') => split_children(text).map(Self::Array),
            Some(b'{') => parse_members(text).map(Self::Object),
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

/// Accepts as json the text that is valid as jsonb, apart from `\u0000`.
pub(crate) fn validate_json(text: &str) -> Result<()> {
    canonicalize_jsonb(&replace_nul_escapes(text)).map(drop)
}

/// Also replaces the characters `u0000` after an escaped backslash, which changes neither the validity nor the size.
fn replace_nul_escapes(text: &str) -> Cow<'_, str> {
    if text.contains(NUL_ESCAPE) { text.replace(NUL_ESCAPE, r"\u0001").into() } else { text.into() }
}

/// Fails if valid JSON has a string with `\u0000`, as PostgreSQL does whenever it decodes the strings of a json value.
pub(crate) fn check_nul_escapes(text: &str) -> Result<()> {
    let count_backslashes = |end: usize| end - text[..end].trim_end_matches('\\').len();
    if text.match_indices(NUL_ESCAPE).any(|(offset, _)| count_backslashes(offset) % 2 == 0) {
        return Err(create_nul_error());
    }
    Ok(())
}

fn create_nul_error() -> EvaluationError {
    EvaluationError::InvalidInput(format!("unsupported Unicode escape sequence: {NUL_ESCAPE}").into())
}

pub(crate) fn is_canonical(text: &str) -> bool {
    canonicalize_within_depth(text, STORED_DEPTH_MAX, VALUE_BYTES_MAX)
        .is_ok_and(|canonical| canonical == text.as_bytes())
}

/// Converts any JSON text to the output form of jsonb.
pub(crate) fn canonicalize_jsonb(text: &str) -> Result<Vec<u8>> {
    canonicalize_within_depth(text, JSON_DEPTH_MAX, VALUE_BYTES_MAX)
}

/// As `validate_json`, for `text` of any size. Spaces and expanded exponents may at most double it.
pub(crate) fn validate_large_json(text: &str) -> Result<()> {
    canonicalize_within_depth(&replace_nul_escapes(text), JSON_DEPTH_MAX, 2 * text.len()).map(drop)
}

fn canonicalize_within_depth(text: &str, depth_max: usize, bytes_max: usize) -> Result<Vec<u8>> {
    serde_json::from_str::<IgnoredAny>(text).map_err(convert_syntax_error)?;
    let mut writer =
        CanonicalWriter { output: Vec::with_capacity(text.len()), trims_scales: false, bytes_max, depth_max };
    writer.append_value(text.trim_ascii(), 0)?;
    Ok(writer.output)
}

/// Returns the canonical one among equal jsonb values.
pub(crate) fn trim_number_scales(text: &[u8]) -> Vec<u8> {
    let mut writer = CanonicalWriter {
        output: Vec::with_capacity(text.len()),
        trims_scales: true,
        bytes_max: usize::MAX,
        depth_max: STORED_DEPTH_MAX,
    };
    writer.append_value(decode_utf8(text), 0).expect("JSON values are validated on input");
    writer.output
}

struct CanonicalWriter {
    output: Vec<u8>,
    trims_scales: bool,
    /// Raises the limit of `output` above `VALUE_BYTES_MAX`.
    bytes_max: usize,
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
        if self.output.len() > self.bytes_max { check_value_size(self.output.len()) } else { Ok(()) }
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
            return Err(create_nul_error());
        }
        append_json_string(&mut self.output, string.as_bytes());
        Ok(())
    }
}
