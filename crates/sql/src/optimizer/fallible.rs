//! Keeps a row that one condition excludes, such as another tenant's, from failing the view in another condition.
//!
//! A predicate that can fail is applied twice. As soon as its variables are defined, `is_true_or_error(predicate)` drops the
//! rows for which it is false. The predicate itself follows all joins and conditions of its block, and raises the errors.
//!
//! A lookup key, and an expression below a grouping, union or window, have no such form. Their item instead follows the
//! items that restrict its rows.

use super::conditions::Conditions;
use super::cost::are_all_keyed;
use super::lower::{Lowering, is_key};
use crate::plan::{Node, Scalar};
use crate::relation::{Item, VariableSet};
use crate::scalar::{self, ScalarExt};

impl Lowering<'_> {
    /// Returns the form of `predicates` with which `item` joins. `is_last` tells that nothing later excludes rows.
    pub(super) fn prepare_predicates(
        &mut self,
        mut predicates: Vec<Scalar>,
        item: &Item,
        is_last: bool,
        deferred: &mut Vec<Scalar>,
    ) -> Vec<Scalar> {
        let can_item_fail = self.can_item_fail_on_rows(item);
        self.may_fail_on_excluded_rows |= match is_last {
            true => can_item_fail && !predicates.is_empty(),
            false => can_item_fail || self.has_fallible_key(item, &predicates),
        };
        // The last predicate of a block needs only one evaluation.
        let last_predicate = predicates.pop_if(|_| is_last && !(can_item_fail && accepts_predicates(item)));
        let mut predicates = self.defer_errors(predicates, Some(item), deferred);
        predicates.extend(last_predicate);
        predicates
    }

    /// Replaces each predicate that can fail, other than a key of `item`, and appends the original to `deferred`.
    pub(super) fn defer_errors(
        &self,
        mut predicates: Vec<Scalar>,
        item: Option<&Item>,
        deferred: &mut Vec<Scalar>,
    ) -> Vec<Scalar> {
        let keyed_item = item.filter(|item| self.has_fallible_key(item, &predicates));
        let key_columns = keyed_item.map(Item::list_outputs).unwrap_or_default();
        for predicate in &mut predicates {
            if self.variables.can_fail_on_rows(predicate) && !is_key(predicate, &key_columns) {
                deferred.push(std::mem::replace(predicate, scalar::build_is_true_or_error(predicate)));
            }
        }
        predicates.sort_by_key(Scalar::can_fail);
        predicates
    }

    /// Returns whether `item` can fail on rows that it would not see after other items.
    pub(super) fn has_avoidable_errors(&self, item: &Item, predicates: &[Scalar]) -> bool {
        self.has_fallible_key(item, predicates)
            || accepts_predicates(item)
                && self.can_item_fail_on_rows(item)
                && !self.has_claim(&item.list_free_variables())
    }

    /// Returns whether `item` can join `left` early: it has no avoidable error, forms no cross product, and is selected by
    /// a key or a claim.
    pub(super) fn is_restriction(&self, item: &Item, predicates: &[Scalar], left: &Node) -> bool {
        let outputs = item.list_outputs();
        let is_selective =
            |predicate: &&Scalar| is_key(predicate, &outputs) || self.has_claim(&predicate.list_variables());
        let mut bindings = item.list_free_variables();
        bindings.extend(predicates.iter().filter(is_selective).flat_map(|it| &it.list_variables() - &outputs));
        let is_joined = bindings.iter().any(|variable| variable.get_index() >= self.variables.parameter_count);
        !self.has_avoidable_errors(item, predicates)
            && (is_joined
                || left.has_at_most_one_row && !bindings.is_empty()
                || self.estimate_item(item, predicates) <= 1.0)
    }

    pub(super) fn tests_claim(&self, item: &Item, predicates: &[Scalar]) -> bool {
        self.has_claim(&item.list_free_variables()) || predicates.iter().any(|it| self.has_claim(&it.list_variables()))
    }

    /// Returns whether the remaining `items` and `conditions` of a block exclude rows by a parameter or claim.
    pub(super) fn has_pending_parameter(&self, items: &[Item], conditions: &Conditions) -> bool {
        let predicates = conditions.clone().take_ready(&VariableSet::new(), &self.known_values, self.variables);
        let mut variables: VariableSet = predicates.iter().flat_map(Scalar::list_variables).collect();
        for item in items.iter().rev() {
            if !item.is_never_empty() || !item.list_outputs().is_disjoint(&variables) {
                variables.extend(item.list_free_variables());
            }
        }
        variables.iter().any(|variable| variable.get_index() < self.variables.parameter_count)
    }

    fn has_claim(&self, variables: &VariableSet) -> bool {
        variables.iter().any(|variable| self.variables.is_claim(*variable))
    }

    fn can_item_fail_on_rows(&self, item: &Item) -> bool {
        item.has_scalar(&|scalar| self.variables.can_fail_on_rows(scalar))
    }

    /// Returns whether the lookup of `item` needs a value that can fail, such as `f.value::int`.
    fn has_fallible_key(&self, item: &Item, predicates: &[Scalar]) -> bool {
        let outputs = item.list_outputs();
        let keys = predicates.iter().filter(|predicate| is_key(predicate, &outputs)).cloned();
        let (fallible_keys, other_keys): (Vec<_>, Vec<_>) = keys.partition(|key| self.variables.can_fail_on_rows(key));
        let needs_keys = match item {
            Item::Table(reference) => !are_all_keyed(&reference.list_primary_key(self.schema), &outputs, &other_keys),
            _ => !item.is_never_empty() && !matches!(item, Item::MaxOneRow(_)),
        };
        needs_keys && !fallible_keys.is_empty()
    }
}

/// Returns whether a predicate on `item` may be applied below its operator.
fn accepts_predicates(item: &Item) -> bool {
    match item {
        Item::Reduce(reduce) => !reduce.group_key.is_empty(),
        _ => matches!(item, Item::UnionAll { .. } | Item::Windows { .. }),
    }
}
