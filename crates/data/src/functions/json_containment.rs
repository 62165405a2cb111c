//! `@>` on jsonb.
//!
//! Keys and scalar elements are looked up. Each object or array that is an element of an array is compared with every
//! candidate, within a [`WorkBudget`].

use std::borrow::Cow;
use std::collections::BTreeSet;

use super::work_budget::{PASS_COUNT_MAX, WorkBudget};
use crate::Expr;
use crate::datum::{Datum, decode_utf8};
use crate::error::Result;
use crate::jsonb::JsonNode;
use crate::numeric::trim_scale;

/// The right operand, parsed once.
enum Content<'a> {
    Scalar(&'a [u8]),
    Array { scalars: BTreeSet<&'a [u8]>, collections: Vec<Content<'a>> },
    Object(Vec<(Cow<'a, str>, Content<'a>)>),
}

/// Returns a text that is equal for equal scalars, or `None` for an array or object. `text` is in jsonb's output form.
fn normalize_scalar(text: &str) -> Option<&[u8]> {
    match text.as_bytes() {
        [b'[' | b'{', ..] => None,
        string @ [b'"', ..] => Some(string),
        other => Some(trim_scale(other)),
    }
}

impl<'a> Content<'a> {
    fn parse(text: &'a str) -> Self {
        normalize_scalar(text).map(Self::Scalar).unwrap_or_else(|| match JsonNode::from_valid(text) {
            JsonNode::Array(elements) => {
                let collections = elements.iter().copied().filter(|element| normalize_scalar(element).is_none());
                Self::Array {
                    scalars: elements.iter().copied().filter_map(normalize_scalar).collect(),
                    collections: collections.map(Self::parse).collect(),
                }
            }
            JsonNode::Object(members) => {
                Self::Object(members.into_iter().map(|(key, value)| (key, Self::parse(value))).collect())
            }
            scalar => unreachable!("{scalar:?} is normalized"),
        })
    }

    fn is_contained_in(&self, container: &str, budget: &mut WorkBudget) -> Result<bool> {
        if let Self::Scalar(scalar) = self {
            return Ok(normalize_scalar(container) == Some(scalar));
        }
        match (self, JsonNode::from_valid(container)) {
            (Self::Array { scalars, collections }, JsonNode::Array(mut elements)) => {
                let found_scalars = elements.iter().copied().filter_map(normalize_scalar);
                let found_scalars: BTreeSet<_> = found_scalars.filter(|scalar| scalars.contains(scalar)).collect();
                if found_scalars.len() < scalars.len() {
                    return Ok(false);
                }
                elements.retain(|element| normalize_scalar(element).is_none());
                for collection in collections {
                    if !collection.is_contained_in_any(&elements, budget)? {
                        return Ok(false);
                    }
                }
                Ok(true)
            }
            (Self::Object(contents), JsonNode::Object(members)) => {
                for (key, content) in contents {
                    // The keys of jsonb sort by length and then by bytes.
                    let index = members.binary_search_by_key(&(key.len(), key), |(other, _)| (other.len(), other));
                    if !index.map_or(Ok(false), |index| content.is_contained_in(members[index].1, budget))? {
                        return Ok(false);
                    }
                }
                Ok(true)
            }
            _ => Ok(false),
        }
    }

    fn is_contained_in_any(&self, elements: &[&str], budget: &mut WorkBudget) -> Result<bool> {
        for element in elements {
            budget.spend(element.len())?;
            if self.is_contained_in(element, budget)? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

pub(super) fn contains_document(container: &str, content: &str) -> Result<bool> {
    let content = match Content::parse(content) {
        // Only at the top level does an array contain a scalar.
        Content::Scalar(scalar) if container.starts_with('[') => {
            Content::Array { scalars: [scalar].into(), collections: Vec::new() }
        }
        content => content,
    };
    let cause = "the contained jsonb value has too many objects or arrays inside arrays";
    content.is_contained_in(container, &mut WorkBudget::new(container.len(), cause))
}

/// Returns whether the call of `operator` is a containment test that may exceed its budget. Each object or array of the
/// content takes at most one pass over the container.
pub(crate) fn may_exceed_containment_budget<C>(operator: &str, arguments: &[Expr<C>]) -> bool {
    let (("@>", [_, content]) | ("<@", [content, _])) = (operator, arguments) else { return false };
    match content.as_literal() {
        Some(Datum::Jsonb(text)) => decode_utf8(text).matches(['[', '{']).count() > PASS_COUNT_MAX,
        _ => content.data_type == crate::DataType::Jsonb,
    }
}
