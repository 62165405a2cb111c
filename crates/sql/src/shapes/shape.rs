//! A client's `filter` and `order`, split into their shape and their values.

use std::collections::BTreeMap;

use livejoin_data::DataType;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use super::Shapes;
use crate::error::{abbreviate_text, format_suggestion};
use crate::limits::{FILTER_DEPTH_MAX, FILTER_NODE_COUNT_MAX};

/// All that a plan depends on. A field is an index into the declarations.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Shape {
    pub conjuncts: Vec<Condition>,
    /// Each field, and whether it is descending.
    pub order: Vec<(usize, bool)>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Condition {
    /// Has one value. The operation of a predicate is `Eq`.
    Test(usize, Operation),
    Not(Box<Self>),
    And(Vec<Self>),
    Or(Vec<Self>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Operation {
    Eq,
    Ne,
    Lt,
    Lte,
    Gt,
    Gte,
    In,
    IsNull,
    Ilike,
}

impl Operation {
    /// Returns the SQL between `((field` and `value)`.
    pub fn get_sql(self) -> &'static str {
        match self {
            Self::Eq => ")) = (",
            Self::Ne => ")) <> (",
            Self::Lt => ")) < (",
            Self::Lte => ")) <= (",
            Self::Gt => ")) > (",
            Self::Gte => ")) >= (",
            Self::In => ")) = ANY(",
            Self::IsNull => ") IS NULL) = (",
            Self::Ilike => ")) ILIKE (",
        }
    }

    /// Returns `None` if the operation does not apply to a field of `field_type`.
    pub fn get_value_type(self, field_type: &DataType) -> Option<DataType> {
        match self {
            Self::In => field_type.get_element_type().is_none().then(|| field_type.clone().into_array()),
            Self::IsNull => Some(DataType::Boolean),
            Self::Ilike => matches!(field_type, DataType::Text | DataType::Varchar(_)).then_some(DataType::Text),
            _ => Some(field_type.clone()),
        }
    }
}

impl Condition {
    /// Appends the tests in the order of their values.
    pub fn collect_tests(&self, tests: &mut Vec<(usize, Operation)>) {
        match self {
            Self::Test(field, operation) => tests.push((*field, *operation)),
            Self::Not(operand) => operand.collect_tests(tests),
            Self::And(operands) | Self::Or(operands) => operands.iter().for_each(|it| it.collect_tests(tests)),
        }
    }
}

/// A condition with the values of its tests.
type Operand<'j> = (Condition, Vec<&'j RawValue>);

fn parse_json<'j, T: Deserialize<'j>>(json: &'j RawValue, expected: &str) -> Result<T, String> {
    serde_json::from_str(json.get()).map_err(|_| format!("expected {expected}, found {}", abbreviate_text(json.get())))
}

fn find_field<'n>(mut names: impl Iterator<Item = &'n str> + Clone, name: &str) -> Result<usize, String> {
    let suggestion = format_suggestion(name, names.clone());
    names
        .position(|it| it == name)
        .ok_or_else(|| format!("field \"{}\" is not declared{suggestion}", abbreviate_text(name)))
}

/// Sorts `operands`, so that equal filters have one shape however a client lists them.
fn sort_operands(mut operands: Vec<Operand<'_>>) -> (Vec<Condition>, Vec<&RawValue>) {
    operands.sort_by_cached_key(|(condition, values)| {
        (condition.clone(), Vec::from_iter(values.iter().map(|it| it.get())))
    });
    let (conditions, values): (Vec<_>, Vec<_>) = operands.into_iter().unzip();
    (conditions, values.concat())
}

fn join_operands(mut operands: Vec<Operand<'_>>, join: fn(Vec<Condition>) -> Condition) -> Operand<'_> {
    if operands.len() == 1 {
        return operands.remove(0);
    }
    let (conditions, values) = sort_operands(operands);
    (join(conditions), values)
}

struct FilterParser<'a> {
    shapes: &'a Shapes,
    node_count: usize,
}

impl FilterParser<'_> {
    fn count_node(&mut self, depth: usize) -> Result<(), String> {
        self.node_count += 1;
        match self.node_count > FILTER_NODE_COUNT_MAX || depth > FILTER_DEPTH_MAX {
            true => Err(format!(
                "it exceeds the limit of {FILTER_NODE_COUNT_MAX} objects and tests, or of {FILTER_DEPTH_MAX} levels"
            )),
            false => Ok(()),
        }
    }

    /// Returns the conditions that the object `json` is the conjunction of.
    fn parse_conjuncts<'j>(&mut self, json: &'j RawValue, depth: usize) -> Result<Vec<Operand<'j>>, String> {
        self.count_node(depth)?;
        let mut conjuncts = Vec::new();
        for (name, value) in parse_json::<BTreeMap<String, &RawValue>>(json, "an object")? {
            match name.as_str() {
                "and" => {
                    for element in parse_json::<Vec<&RawValue>>(value, "an array after \"and\"")? {
                        conjuncts.extend(self.parse_conjuncts(element, depth + 1)?);
                    }
                }
                "or" => {
                    let elements = parse_json::<Vec<&RawValue>>(value, "an array after \"or\"")?.into_iter();
                    let operands =
                        elements.map(|it| Ok(join_operands(self.parse_conjuncts(it, depth + 1)?, Condition::And)));
                    conjuncts.push(join_operands(operands.collect::<Result<_, String>>()?, Condition::Or));
                }
                "not" => {
                    let (operand, values) = join_operands(self.parse_conjuncts(value, depth + 1)?, Condition::And);
                    conjuncts.push((Condition::Not(operand.into()), values));
                }
                _ => conjuncts.extend(self.parse_tests(&name, value, depth)?),
            }
        }
        Ok(conjuncts)
    }

    fn parse_tests<'j>(&mut self, name: &str, json: &'j RawValue, depth: usize) -> Result<Vec<Operand<'j>>, String> {
        let field = find_field(self.shapes.filter_fields.iter().map(|field| field.name.as_str()), name)?;
        let super::FilterField { data_type, is_predicate, .. } = &self.shapes.filter_fields[field];
        let expected = format!("an object with eq, ne, lt, lte, gt, gte, in, is_null or ilike for field \"{name}\"");
        let tests = if *is_predicate { BTreeMap::from([(Operation::Eq, json)]) } else { parse_json(json, &expected)? };
        let check_test = |(operation, value): (Operation, _)| match operation.get_value_type(data_type) {
            Some(_) => self.count_node(depth).map(|()| (Condition::Test(field, operation), vec![value])),
            None => Err(format!(
                "field \"{name}\" has type {data_type}, and does not take {}",
                serde_json::json!(operation)
            )),
        };
        tests.into_iter().map(check_test).collect()
    }
}

impl Shapes {
    /// Returns the conjuncts of `filter` and their values.
    pub(super) fn parse_filter<'j>(&self, filter: &'j RawValue) -> Result<(Vec<Condition>, Vec<&'j RawValue>), String> {
        FilterParser { shapes: self, node_count: 0 }.parse_conjuncts(filter, 1).map(sort_operands)
    }

    pub(super) fn parse_order(&self, json: &RawValue) -> Result<Vec<(usize, bool)>, String> {
        const EXPECTED: &str = "an array of objects like {\"field\": \"asc\"} or {\"field\": \"desc\"}";
        let mut order: Vec<(usize, bool)> = Vec::new();
        for key in parse_json::<Vec<BTreeMap<String, String>>>(json, EXPECTED)? {
            let members = Vec::from_iter(key.iter().map(|(name, direction)| (name, direction.as_str())));
            let [(name, direction @ ("asc" | "desc"))] = members[..] else {
                return Err(format!("expected {EXPECTED}"));
            };
            let field = find_field(self.list_order_fields(), name)?;
            // A repeated field decides no tie.
            order.extend(order.iter().all(|(other, _)| *other != field).then_some((field, direction == "desc")));
        }
        Ok(order)
    }
}
