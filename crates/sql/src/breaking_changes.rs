//! Decides whether a deploy can end subscriptions: whether it refuses a request that the previous application accepts.
//!
//! Other result columns end no subscription, since a reset carries them. A stricter guard ends those that it is meant to end.

use std::collections::BTreeSet;
use std::fmt;

use livejoin_data::DataType;

use crate::FilterField;
use crate::application::Application;
use crate::query::{Parameter, Query};

/// Never empty.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub struct BreakingChanges(Vec<BreakingChange>);

#[derive(Clone, Debug, PartialEq, Eq)]
struct BreakingChange {
    query_name: String,
    /// Continues a sentence whose subject is the query.
    description: String,
}

impl BreakingChanges {
    /// The code of a writer's refusal.
    pub const ERROR_CODE: &str = "breaking_change";

    pub fn list_query_names(&self) -> Vec<String> {
        self.0.iter().map(|change| change.query_name.clone()).collect()
    }
}

/// One line of introduction, and one line per change.
impl fmt::Display for BreakingChanges {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("these changes would end subscriptions, so they need --allow-breaking:")?;
        self.0.iter().try_for_each(|it| write!(formatter, "\n  query \"{}\" {}", it.query_name, it.description))
    }
}

impl Application {
    /// Fails unless this application binds every request that `previous` binds.
    pub fn check_compatibility(&self, previous: &Self) -> Result<(), BreakingChanges> {
        let mut changes = Vec::new();
        let all_previous_inputs = Vec::from_iter(previous.list_queries().iter().flat_map(|query| list_inputs(query)));
        for previous_query in previous.list_queries() {
            let descriptions = match self.get_query(&previous_query.name) {
                Ok(query) => describe_changes(previous_query, query, &all_previous_inputs),
                Err(_) => vec!["is removed".to_owned()],
            };
            // A query and its guard can have the same change.
            for description in BTreeSet::from_iter(descriptions) {
                changes.push(BreakingChange { query_name: previous_query.name.clone(), description });
            }
        }
        if changes.is_empty() { Ok(()) } else { Err(BreakingChanges(changes)) }
    }
}

/// A parameter or claim of a query or of its guard. A request has to satisfy every input of one name.
struct Input<'a> {
    parameter: &'a Parameter,
    is_required: bool,
}

impl Input<'_> {
    fn format_name(&self) -> String {
        match &self.parameter.claim {
            Some(claim) => format!("claim \"{claim}\""),
            None => format!("parameter \"{}\"", self.parameter.name),
        }
    }
}

fn list_inputs(query: &Query) -> Vec<Input<'_>> {
    let inputs = [query].into_iter().chain(query.guard.as_deref()).flat_map(|query| {
        let is_listed = |it: &&Parameter| query.token_projections.get(&it.name).is_none_or(|it| it.is_required);
        query
            .parameters
            .iter()
            .filter(is_listed)
            .map(|it| Input { parameter: it, is_required: query.get_default(&it.name).is_none() })
    });
    inputs.collect()
}

/// `all_previous_inputs` are those of all previous queries.
fn describe_changes(previous: &Query, next: &Query, all_previous_inputs: &[Input<'_>]) -> Vec<String> {
    let (previous_inputs, next_inputs) = (list_inputs(previous), list_inputs(next));
    let mut descriptions = Vec::new();
    // A token may have unused claims, but an unknown parameter is refused.
    for name in previous_inputs.iter().filter(|input| input.parameter.claim.is_none()).map(Input::format_name) {
        if next_inputs.iter().all(|input| input.format_name() != name) {
            descriptions.push(format!("no longer has {name}"));
        }
    }
    for input in &next_inputs {
        let (name, next_type) = (input.format_name(), &input.parameter.data_type);
        let predecessors = Vec::from_iter(previous_inputs.iter().filter(|it| it.format_name() == name));
        if input.is_required && predecessors.is_empty() {
            descriptions.push(format!("has the new {name} without \"-- default:\""));
        } else if input.is_required && predecessors.iter().all(|it| !it.is_required) {
            descriptions.push(format!("no longer has a default for {name}"));
        }
        // Tokens already carry a claim that any query reads, with a value of that query's type.
        let is_new_optional_claim = predecessors.is_empty() && !input.is_required && input.parameter.claim.is_some();
        let typed_inputs = if is_new_optional_claim { all_previous_inputs } else { &previous_inputs };
        let typed_inputs = typed_inputs.iter().filter(|it| it.format_name() == name);
        let mut previous_types = typed_inputs.map(|it| &it.parameter.data_type);
        if let Some(previous_type) = previous_types.clone().next()
            && !previous_types.any(|previous_type| accepts_all_values(next_type, previous_type))
        {
            descriptions.push(match previous_type.to_string() == next_type.to_string() {
                true => format!("accepts fewer labels of type {next_type} for {name}"),
                false => format!("changes the type of {name} from {previous_type} to {next_type}"),
            });
        }
    }
    let previous_names = list_negative_defaults(previous);
    for name in list_negative_defaults(next).difference(&previous_names) {
        descriptions.push(format!("has a default for parameter \"{name}\" that makes a LIMIT or OFFSET negative"));
    }
    descriptions.extend(describe_field_changes(previous, next));
    descriptions
}

fn list_negative_defaults(query: &Query) -> BTreeSet<&str> {
    [query].into_iter().chain(query.guard.as_deref()).flat_map(Query::list_negative_defaults).collect()
}

fn describe_field_changes(previous: &Query, next: &Query) -> Vec<String> {
    let Some(shapes) = &previous.shapes else { return Vec::new() };
    let is_filter_kept = |field: &&FilterField| {
        next.shapes.iter().flat_map(|it| &it.filter_fields).any(|it| {
            (&it.name, it.is_predicate) == (&field.name, field.is_predicate)
                && accepts_all_values(&it.data_type, &field.data_type)
        })
    };
    let is_order_kept = |name: &&str| next.shapes.iter().flat_map(|it| it.list_order_fields()).any(|it| it == *name);
    let filters = shapes.filter_fields.iter().filter(|field| !is_filter_kept(field));
    let filters =
        filters.map(|field| format!("no longer has the filter \"{}\" of type {}", field.name, field.data_type));
    let orders = shapes.list_order_fields().filter(|name| !is_order_kept(name));
    filters.chain(orders.map(|name| format!("no longer has the order \"{name}\""))).collect()
}

/// Returns whether `next` accepts every JSON value that `previous` accepts. A string type accepts no JSON number.
fn accepts_all_values(next: &DataType, previous: &DataType) -> bool {
    use DataType::*;
    match (previous, next) {
        (Array(previous), Array(next)) => accepts_all_values(next, previous),
        (Enum(previous), Enum(next)) => previous.labels.iter().all(|label| next.labels.contains(label)),
        (Varchar(Some(previous)), Varchar(Some(next))) => previous <= next,
        (SmallInt, Integer)
        | (SmallInt | Integer, BigInt)
        | (SmallInt | Integer | BigInt | Numeric(_), Numeric(None))
        | (SmallInt | Integer | BigInt | Real, Real | Double)
        | (
            Text | Varchar(_) | Enum(_) | Uuid | Date | Timestamp(_) | TimestampTz(_) | Interval,
            Text | Varchar(None),
        )
        | (Timestamp(_), Timestamp(_))
        | (TimestampTz(_), TimestampTz(_))
        | (Jsonb, Json) => true,
        _ => previous == next,
    }
}
