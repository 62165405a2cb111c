//! The tabs of a shard, and their churn.

use std::ops::Range;

use rand::Rng;
use rand::rngs::SmallRng;

use super::tab::{Disconnect, Tab};
use crate::check::Checker;
use crate::workload::{
    PROJECT_VIEW_COUNT, PoissonProcess, Shard, Surge, TAB_VIEW_COUNT, TAB_VIEW_COUNT_MAX, Tenant, WorkloadOptions,
    specified,
};

/// The share of navigations in which two tabs of a team exchange projects, which keeps the viewers per project
/// constant. Each replaces 3 subscriptions. The other navigations open another issue.
const PROJECT_EXCHANGE_SHARE: f64 = 0.1;

pub struct Viewers {
    /// Grouped by team.
    pub tabs: Vec<Tab>,
    pub random: SmallRng,
    /// Indexed by team.
    tab_ranges: Vec<Range<usize>>,
    navigations: PoissonProcess,
    replacements: PoissonProcess,
}

impl Viewers {
    pub fn new(shard: &Shard, options: &WorkloadOptions) -> Self {
        let (mut tabs, mut tab_ranges) = (Vec::new(), Vec::new());
        let is_antagonist = shard.tenant.and_then(Tenant::get_antagonist).is_some();
        // Keeps evenly spaced tabs, so that their number is exact.
        let mut tab_credit = 0.0;
        let mut is_open = |_: &Tab| {
            tab_credit = tab_credit % 1.0 + options.tab_share;
            tab_credit >= 1.0 || is_antagonist
        };
        for (team, plan) in shard.teams.iter().enumerate() {
            let projects = (0..).zip(&plan.projects).flat_map(|(index, plan)| (0..plan.tab_count).map(move |_| index));
            let users = (0..plan.count_online_users() as u16).cycle();
            let first_index = tabs.len();
            tabs.extend(
                projects
                    .zip(users)
                    .map(|(project, user)| Tab::new(team, user, project, is_antagonist))
                    .filter(&mut is_open),
            );
            tab_ranges.push(first_index..tabs.len());
        }
        let scale = if options.no_commits { 0.0 } else { options.scale * options.tab_share * shard.activity_share };
        let replacement_rate = specified::NEW_CONNECTIONS_PER_S * scale;
        let subscription_rate = specified::NEW_SUBSCRIPTIONS_PER_S * scale - replacement_rate * TAB_VIEW_COUNT as f64;
        let subscriptions_per_navigation = 1.0 + PROJECT_EXCHANGE_SHARE * (2 * PROJECT_VIEW_COUNT - 1) as f64;
        let create_process = |rate, purpose| PoissonProcess::new(rate, options.create_random(purpose, shard.index));
        Self {
            tabs,
            random: options.create_random("viewers", shard.index),
            tab_ranges,
            navigations: create_process(subscription_rate / subscriptions_per_navigation, "navigation times"),
            replacements: create_process(replacement_rate, "replacement times"),
        }
    }

    pub fn add_surge(&mut self, surge: Surge) {
        self.navigations.add_surge(surge.clone());
        self.replacements.add_surge(surge);
    }

    /// Applies the churn that arrives up to `limit_us` after `origin_us`.
    pub fn generate_churn(&mut self, checker: &mut Checker, origin_us: u64, limit_us: u64) {
        while let Some(offset_us) = self.navigations.take_arrival(limit_us) {
            self.navigate_tab(checker, origin_us + offset_us);
        }
        while let Some(offset_us) = self.replacements.take_arrival(limit_us) {
            let time_us = origin_us + offset_us;
            let Some(index) = self.choose_reading_tab(0..self.tabs.len(), time_us) else { continue };
            self.tabs[index].replace_subscriptions(TAB_VIEW_COUNT_MAX, checker, &mut self.random, time_us);
            self.tabs[index].request_disconnect(Disconnect::Replaced);
            checker.recorder.statistics.workload.new_connection_count +=
                u64::from(checker.recorder.schedule.is_measured(time_us));
        }
    }

    fn navigate_tab(&mut self, checker: &mut Checker, time_us: u64) {
        let Some(index) = self.choose_reading_tab(0..self.tabs.len(), time_us) else { return };
        if !self.random.random_bool(PROJECT_EXCHANGE_SHARE) {
            return self.tabs[index].replace_subscriptions(1, checker, &mut self.random, time_us);
        }
        let team_tabs = self.tab_ranges[self.tabs[index].team].clone();
        let other_index = self.choose_reading_tab(team_tabs, time_us).unwrap_or(index);
        for (index, project) in [(index, self.tabs[other_index].project), (other_index, self.tabs[index].project)] {
            self.tabs[index].project = project;
            self.tabs[index].replace_subscriptions(PROJECT_VIEW_COUNT, checker, &mut self.random, time_us);
        }
    }

    fn choose_reading_tab(&mut self, indexes: Range<usize>, time_us: u64) -> Option<usize> {
        let index = (!indexes.is_empty()).then(|| self.random.random_range(indexes))?;
        (self.tabs[index].stall_end_us <= time_us).then_some(index)
    }

    pub fn reconnect_all_tabs(&mut self) {
        self.tabs.iter_mut().for_each(|tab| tab.request_disconnect(Disconnect::Scheduled));
    }

    /// Makes a random `share` of the tabs stop reading until `end_us`.
    pub fn stall_tabs(&mut self, share: f64, end_us: u64) {
        for tab in self.tabs.iter_mut().filter(|_| self.random.random_bool(share)) {
            tab.stall_end_us = end_us;
            tab.wakeup.notify_one();
        }
    }
}
