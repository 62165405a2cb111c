//! The periodic action of an antagonist's tabs.

use super::tab::Disconnect;
use super::viewers::Viewers;
use crate::check::Checker;
use crate::model::View;
use crate::workload::{AntagonistPlan, TabAction};

pub const ACTION_INTERVAL_US: u64 = 10_000_000;

impl Viewers {
    /// Replaces the subscriptions of the antagonist's tab `tab_index`.
    pub fn subscribe_antagonist(
        &mut self,
        plan: &AntagonistPlan,
        tab_index: usize,
        checker: &mut Checker,
        time_us: u64,
    ) {
        let tab = &mut self.tabs[tab_index];
        for slot in 0..plan.views_per_tab {
            let view_index = tab_index * plan.views_per_tab + slot;
            let page = plan.draw_page(checker.model.get_team(tab.team), view_index, &mut self.random);
            tab.replace_subscription(slot, View::Page(page), checker, time_us);
        }
    }

    pub fn apply_antagonist_action(&mut self, plan: &AntagonistPlan, checker: &mut Checker, time_us: u64) {
        for tab_index in 0..self.tabs.len() {
            let tab = &mut self.tabs[tab_index];
            match plan.action {
                TabAction::Watch => {}
                TabAction::Resume => tab.request_disconnect(Disconnect::Scheduled),
                TabAction::Connect if tab.has_subscriptions() => {}
                TabAction::Connect | TabAction::Resubscribe => {
                    tab.request_disconnect(Disconnect::Replaced);
                    self.subscribe_antagonist(plan, tab_index, checker, time_us);
                }
                TabAction::SubscribeWithoutReading => {
                    tab.stall_end_us = time_us + 2 * ACTION_INTERVAL_US;
                    tab.request_disconnect(Disconnect::Replaced);
                    self.subscribe_antagonist(plan, tab_index, checker, time_us);
                }
            }
        }
    }

    /// Closes the tabs that never read, since they have no result to compare.
    pub fn finish_antagonist_actions(&mut self, plan: &AntagonistPlan, checker: &mut Checker, time_us: u64) {
        for tab in self.tabs.iter_mut().filter(|_| plan.action == TabAction::SubscribeWithoutReading) {
            tab.remove_subscriptions(checker, time_us);
            tab.request_disconnect(Disconnect::Replaced);
        }
    }
}
