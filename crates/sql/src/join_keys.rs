//! Finds the equalities of a filter by which an executor can index the rows of a subplan that no lookup can enter.

use crate::plan::{JoinKind, Node, Operator, Scalar, Variable};
use crate::scalar::{self, ScalarExt};

/// The input of a filter, as a join whose rows the filter keeps only if `keys` are equal.
pub struct KeyedJoin<'a> {
    /// `None` stands for one row without columns. All bindings of the filter that differ only in variables which `right`
    /// does not read then share its rows.
    pub left: Option<&'a Node>,
    pub right: &'a Node,
    pub keys: Vec<JoinKey>,
}

pub struct JoinKey {
    /// A column of the left side, or a binding.
    pub left: Variable,
    pub right: Variable,
}

impl Node {
    /// Returns `None` unless this is a filter that equates a column of a subplan with a value from outside it.
    pub fn find_keyed_join(&self) -> Option<KeyedJoin<'_>> {
        let Operator::Filter { input, predicate } = &self.operator else { return None };
        let mut keys = list_keys(predicate, input);
        keys.retain(|key| !input.bindings.contains(&key.left));
        if !keys.is_empty() && blocks_lookups(input) && !starts_at_previous_rows(input) {
            return Some(KeyedJoin { left: None, right: input, keys });
        }
        let Operator::Join { kind: JoinKind::Inner, left, right } = &input.operator else { return None };
        let keys = list_keys(predicate, right);
        let is_lookup = matches!(right.operator, Operator::Scan(_));
        (!keys.is_empty() && !is_lookup).then_some(KeyedJoin { left: Some(left), right, keys })
    }
}

fn list_keys(predicate: &Scalar, right: &Node) -> Vec<JoinKey> {
    if right.has_at_most_one_row {
        return Vec::new();
    }
    let columns = right.columns.iter().copied().collect();
    let match_key = |conjunct: Scalar| {
        let (right, value) = conjunct.as_lookup(&columns)?;
        Some(JoinKey { left: value.as_variable()?, right })
    };
    scalar::split_conjunction(predicate.clone()).into_iter().filter_map(match_key).collect()
}

/// Returns whether `node` has an operator that needs many rows to compute one.
fn blocks_lookups(node: &Node) -> bool {
    match &node.operator {
        Operator::Window { .. } | Operator::Recursion(_) => true,
        Operator::TopK { order, .. } if !order.is_empty() || !node.has_at_most_one_row => true,
        Operator::Reduce { aggregates, .. } if !aggregates.is_empty() && !node.has_at_most_one_row => true,
        _ => node.list_inputs().into_iter().any(blocks_lookups),
    }
}

fn starts_at_previous_rows(node: &Node) -> bool {
    matches!(node.operator, Operator::PreviousRows { .. })
        || node.list_inputs().first().is_some_and(|input| starts_at_previous_rows(input))
}
