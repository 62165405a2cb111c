//! Checks the subscriptions that a guard ends with `forbidden`.
//!
//! Memberships never change, so a guard fails only for an issue that does not exist. The expected digest at such a
//! version is `Digest::FORBIDDEN`, which no result equals: a result that passes the guard wrongly is a wrong result,
//! and an error that never arrives is a missing delivery. This module checks the converse, that each error has a cause.

use super::{Checker, SubscriptionKey};
use crate::model::{Digest, View};

/// A `forbidden` error that no known commit explains. It has no version, so it may be due to a fork that the checker
/// does not know yet.
pub(super) struct UnexplainedDenial {
    team: usize,
    view: View,
    description: String,
}

impl Checker {
    /// Looks for a state in which the guard fails, from the subscription's last result on.
    pub(super) fn check_denial(&mut self, key: SubscriptionKey) {
        let subscription = &self.subscriptions[key.0];
        let first_sequence = subscription.sequence.unwrap_or(0).max(self.commits.get_first_sequence());
        if self.views.is_expected_from(&mut self.model, subscription.view_id, first_sequence, Digest::FORBIDDEN) {
            self.recorder.statistics.checks.verified_denial_count += 1;
            return;
        }
        let history = self.views.get_history(subscription.view_id);
        let description = self.describe_subscription(key);
        self.unexplained_denials.push(UnexplainedDenial { team: history.team, view: history.view, description });
    }

    /// Accepts the denials whose guard fails in the model's present state, which a rewind has just restored.
    pub(super) fn explain_denials_by_rewind(&mut self) {
        let is_explained = |denial: &mut UnexplainedDenial| {
            self.model.get_team(denial.team).evaluate_view(denial.view) == Digest::FORBIDDEN
        };
        let explained_count = self.unexplained_denials.extract_if(.., is_explained).count();
        self.recorder.statistics.checks.verified_denial_count += explained_count as u64;
    }

    pub(super) fn record_unexplained_denials(&mut self) {
        for UnexplainedDenial { description, .. } in self.unexplained_denials.drain(..) {
            self.recorder.statistics.checks.wrong_result_count += 1;
            self.recorder.record_error(|| format!("{description}: ended with `forbidden`, but its guard has a row"));
        }
    }
}
