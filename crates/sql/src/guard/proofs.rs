//! Proves which keys and tables a condition in [normal form](super::normal_form) ties to a claim, in each way that it can hold.
//!
//! Claims are *proven*. An equality with proven values proves one further subject, `AND` repeats that to a fixed point, and each
//! branch of an `OR` is a separate way. Nothing else proves anything, except what the author admits on purpose:
//!
//! - A whole guard with one key defines the permitted values of that key, since no other key can stand in for it.
//! - In an `OR` that reads a claim, a branch on claims alone admits everything, as `:jwt_is_admin` does.
//! - There, a branch without a claim admits the rows of its subqueries, and its subject if it has only one, as `is_public` does.

use std::collections::BTreeSet;

use super::normal_form::{Condition, ConditionKind, Normalizer};
use crate::relation::VariableSet;

/// More ways are replaced by what they have in common.
const WAY_COUNT_MAX: usize = 16;
/// Further steps prove nothing.
const STEP_COUNT_MAX: usize = 100_000;

/// The proven subjects of each way. It is empty if the condition is never true.
pub(super) type Ways = BTreeSet<VariableSet>;

/// Returns the ways in which `condition` holds. With `accepts_gates`, a branch of an `OR` with a conjunct on claims alone admits everything too.
pub(super) fn list_ways(normalizer: &Normalizer<'_>, condition: &Condition, accepts_gates: bool) -> Ways {
    let claims = VariableSet::from_iter(condition.subjects.iter().copied().filter(|it| normalizer.is_claim(*it)));
    let context = Context { chosen: normalizer.keys.clone(), is_public: claims.is_empty() };
    let mut prover = Prover { claims: claims.clone(), accepts_gates, step_count: 0 };
    let listed = &list_stated_subject(condition, &claims) & &normalizer.keys;
    prover.prove(condition, &claims, &context).iter().map(|way| &(way | &listed) - &claims).collect()
}

pub(super) fn intersect_ways<'a>(ways: impl IntoIterator<Item = &'a VariableSet>) -> VariableSet {
    ways.into_iter().cloned().reduce(|left, right| &left & &right).unwrap_or_default()
}

#[derive(Clone)]
struct Context {
    /// The keys, and the rows that the enclosing conjunctions select with them.
    chosen: VariableSet,
    /// Whether the condition is within a guard or an admitting branch that reads no claim.
    is_public: bool,
}

struct Prover {
    claims: VariableSet,
    accepts_gates: bool,
    step_count: usize,
}

impl Prover {
    /// Returns what each way of `condition` adds to `proven`.
    fn prove(&mut self, condition: &Condition, proven: &VariableSet, context: &Context) -> Ways {
        self.step_count += 1;
        match &condition.kind {
            _ if self.step_count > STEP_COUNT_MAX => [proven.clone()].into(),
            ConditionKind::Leaf(equalities) => {
                let targets = equalities.iter().filter(|it| it.sources.is_subset(proven)).map(|it| it.target);
                [proven.iter().copied().chain(targets).collect()].into()
            }
            ConditionKind::And { operands, tables } => self.prove_conjunction(operands, tables, proven, context),
            ConditionKind::Or(branches) => self.prove_disjunction(condition, branches, proven, context),
        }
    }

    fn prove_disjunction(
        &mut self,
        condition: &Condition,
        branches: &[Condition],
        proven: &VariableSet,
        context: &Context,
    ) -> Ways {
        let fixed = proven - &context.chosen;
        // A disjunction on claims alone says nothing about keys.
        let is_permission =
            !condition.subjects.is_subset(&fixed) && (context.is_public || !condition.subjects.is_disjoint(&fixed));
        let mut ways = Ways::new();
        for branch in branches.iter().filter(|branch| !is_permission || !branch.subjects.is_subset(&fixed)) {
            // Unlike the keys of a guard, those of a gate are any parameters, such as a search text that matches every row.
            let selects_other_subject =
                self.accepts_gates && branch.subjects.len() > 1 && !branch.subjects.is_disjoint(&context.chosen);
            if is_permission && branch.subjects.is_disjoint(&fixed) && !selects_other_subject {
                let branch_ways = self.prove(branch, proven, &Context { is_public: true, ..context.clone() });
                ways.extend(branch_ways.iter().map(|way| way | &list_stated_subject(branch, &fixed)));
            } else {
                let is_gated = self.accepts_gates && branch.is_claim_test;
                ways.extend(self.prove(branch, proven, context).into_iter().filter(|way| !is_gated || way != proven));
            }
        }
        // Gates in all branches may together admit every token.
        if ways.is_empty() && !branches.is_empty() { [proven.clone()].into() } else { minimize_ways(ways) }
    }

    fn prove_conjunction(
        &mut self,
        operands: &[Condition],
        tables: &VariableSet,
        proven: &VariableSet,
        context: &Context,
    ) -> Ways {
        let (mut context, mut initial) = (context.clone(), proven.clone());
        let (mut conjuncts, mut disjunction_subjects) = (Vec::new(), VariableSet::new());
        let mut stack = Vec::from_iter(operands);
        while let Some(operand) = stack.pop() {
            match &operand.kind {
                ConditionKind::And { operands, .. } => stack.extend(operands),
                ConditionKind::Or(branches) => {
                    disjunction_subjects.extend(&operand.subjects);
                    let mut common = &intersect_ways(branches.iter().map(|branch| &branch.subjects)) - &self.claims;
                    // Each branch may select the row with another key.
                    if branches.iter().all(|branch| !branch.subjects.is_disjoint(&context.chosen)) {
                        common.extend(&operand.subjects & &context.chosen);
                    }
                    conjuncts.push(common);
                }
                ConditionKind::Leaf(_) => conjuncts.push(&operand.subjects - &self.claims),
            }
        }
        while let Some(index) = conjuncts.iter().position(|subjects| !subjects.is_disjoint(&context.chosen)) {
            context.chosen.extend(conjuncts.swap_remove(index));
        }
        if context.is_public {
            initial.extend(tables - &disjunction_subjects);
        }
        let mut ways = Ways::from([initial]);
        loop {
            let previous_ways = ways.clone();
            for operand in operands {
                ways = minimize_ways(ways.iter().flat_map(|way| self.prove(operand, way, &context)).collect());
            }
            if ways == previous_ways || self.step_count > STEP_COUNT_MAX {
                return minimize_ways(ways.iter().map(|way| &(way - tables) | proven).collect());
            }
        }
    }
}

/// Returns the subject of `condition` besides the `fixed` ones, if it has only one and selects values of it.
fn list_stated_subject(condition: &Condition, fixed: &VariableSet) -> VariableSet {
    let subjects = &condition.subjects - fixed;
    if subjects.len() == 1 { &subjects & &condition.compared } else { VariableSet::new() }
}

/// Omits each way that proves more than another one.
fn minimize_ways(ways: Ways) -> Ways {
    let is_minimal = |way: &&VariableSet| !ways.iter().any(|other| other != *way && other.is_subset(way));
    let minimal_ways = Ways::from_iter(ways.iter().filter(is_minimal).cloned());
    if minimal_ways.len() > WAY_COUNT_MAX { [intersect_ways(&minimal_ways)].into() } else { minimal_ways }
}
