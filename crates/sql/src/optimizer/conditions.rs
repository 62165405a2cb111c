//! The predicates of a block that are not yet applied, with equalities merged into equivalence classes.
//!
//! A class yields one equality per member, against the member that is already available and shared by the most
//! instances: a literal, else a parameter, else the earliest column. Any join order therefore gets its lookups.

use std::collections::BTreeMap;

use crate::plan::{Scalar, Variable};
use crate::relation::{Block, Item, VariableSet, Variables};
use crate::scalar::{self, ScalarExt};

/// Columns that a scan has already equated with an expression over parameters. They are not NULL.
pub(super) type KnownValues = BTreeMap<Variable, Scalar>;

/// Inlining stops at this size, because nested derived tables could otherwise double a predicate at each level.
const INLINED_SIZE_MAX: usize = 500;

#[derive(Clone, Default)]
pub(super) struct Conditions {
    classes: Vec<EquivalenceClass>,
    other_predicates: Vec<Scalar>,
}

#[derive(Clone, Default)]
struct EquivalenceClass {
    /// The preferred member among those that are available. Equal to all of them.
    anchor: Option<Scalar>,
    pending_members: Vec<Scalar>,
}

impl Conditions {
    /// Inlines the `Map` items into `predicates`, so that a predicate on a computed column can reach a scan.
    pub fn new(items: &[Item], predicates: impl IntoIterator<Item = Scalar>) -> Self {
        let mut conditions = Self::default();
        for predicate in predicates.into_iter().map(|predicate| inline_computed_columns(items, predicate)) {
            scalar::split_conjunction(predicate).into_iter().for_each(|conjunct| conditions.add_predicate(conjunct));
        }
        conditions
    }

    fn add_predicate(&mut self, predicate: Scalar) {
        let Some((left, right)) = predicate.as_equality().filter(|(left, right)| left != right) else {
            self.other_predicates.push(predicate);
            return;
        };
        let is_connected = |class: &mut EquivalenceClass| class.pending_members.iter().any(|m| m == left || m == right);
        let mut members: Vec<_> =
            self.classes.extract_if(.., is_connected).flat_map(|class| class.pending_members).collect();
        for member in [left, right] {
            if !members.contains(member) {
                members.push(member.clone());
            }
        }
        self.classes.push(EquivalenceClass { anchor: None, pending_members: members });
    }

    pub fn list_variables(&self) -> VariableSet {
        let members = self.classes.iter().flat_map(|class| &class.pending_members);
        members.chain(&self.other_predicates).flat_map(Scalar::list_variables).collect()
    }

    /// Removes and returns the predicates that read no `unbound` variable. Those that can fail come last.
    pub fn take_ready(&mut self, unbound: &VariableSet, known: &KnownValues, variables: &Variables) -> Vec<Scalar> {
        let is_ready = |expression: &mut Scalar| expression.list_variables().is_disjoint(unbound);
        let resolve_member =
            |member: Scalar| member.as_variable().and_then(|v| known.get(&v)).cloned().unwrap_or(member);
        let mut predicates: Vec<Scalar> = self.other_predicates.extract_if(.., is_ready).collect();
        for class in &mut self.classes {
            let mut members: Vec<_> = class.pending_members.extract_if(.., is_ready).map(resolve_member).collect();
            members.sort_by_key(|member| rank_member(member, variables));
            // Only the previous anchor is available before the current item, so only it can serve as a key.
            members.splice(..0, class.anchor.take().map(resolve_member));
            let Some(anchor) = members.first() else { continue };
            predicates.extend(members.iter().filter(|m| *m != anchor).map(|m| scalar::build_equality(m, anchor)));
            class.anchor = members.into_iter().min_by_key(|member| rank_member(member, variables));
        }
        predicates.sort_by_key(Scalar::can_fail);
        predicates
    }
}

/// Replaces the references to the `Map` items among `items` by their expressions.
pub(super) fn inline_computed_columns(items: &[Item], mut scalar: Scalar) -> Scalar {
    for item in items.iter().rev() {
        if let Item::Map(variable, expression) = item
            && scalar.count_nodes() + expression.count_nodes() <= INLINED_SIZE_MAX
        {
            scalar.substitute_variables(&|other| (other == *variable).then(|| expression.clone()));
        }
    }
    scalar
}

/// Lower is shared by more instances, or cheaper.
fn rank_member(member: &Scalar, variables: &Variables) -> impl Ord + use<> {
    (!variables.is_view_constant(member), member.can_fail(), !member.list_variables().is_empty(), member.count_nodes())
}

/// Adds the implied equalities between columns and parameters, so that each survives a split of the block.
pub(super) fn derive_view_equalities(block: &mut Block, variables: &Variables) {
    for class in Conditions::new(&[], block.predicates.iter().cloned()).classes {
        let members = &class.pending_members;
        let Some(value) = members.iter().find(|m| variables.is_view_constant(m) && !m.can_fail()) else { continue };
        for column in members.iter().filter(|member| !variables.is_view_constant(member) && !member.can_fail()) {
            let is_stated = |predicate: &Scalar| {
                predicate.as_equality().is_some_and(|sides| sides == (column, value) || sides == (value, column))
            };
            if !block.predicates.iter().any(is_stated) {
                block.predicates.push(scalar::build_equality(column, value));
            }
        }
    }
}
