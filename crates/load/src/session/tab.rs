//! One browser tab without its socket: five subscriptions, whose results go to the checker.

use std::rc::Rc;

use livejoin_progress::Version;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use tokio::sync::Notify;

use crate::check::{Checker, Observation, SubscriptionKey};
use crate::client::{ClientEvent, ClientState, Outcome};
use crate::model::{Digest, ValueHash, View};
use crate::statistics::DISRUPTION_THRESHOLD_US;

/// A tab opens the issue with the most comments among this many, since people read the discussed ones.
const ISSUE_CANDIDATE_COUNT: usize = 6;

pub struct SubscriptionTag {
    pub key: SubscriptionKey,
    view: View,
    scheduled_time_us: u64,
}

/// Why a tab's connection ends.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Disconnect {
    /// Regular churn: the tab is closed, and a new one opens.
    Replaced,
    /// A scheduled reconnect, without backoff.
    Scheduled,
    Failed,
}

pub struct Tab {
    pub team: usize,
    pub user: u16,
    pub project: u16,
    pub client: ClientState<ValueHash, SubscriptionTag>,
    /// Wakes the tab's task, which then acts on the requests of `client` and on the fields below.
    pub wakeup: Rc<Notify>,
    pub pending_disconnect: Option<Disconnect>,
    /// Each connection sends one `sync` for this version, until the tab has reached it.
    pub sync_version: Option<Version>,
    /// The tab does not read its socket before this time.
    pub stall_end_us: u64,
    pub last_activity_time_us: u64,
}

impl Tab {
    pub fn new(team: usize, user: u16, project: u16) -> Self {
        Self {
            team,
            user,
            project,
            client: ClientState::default(),
            wakeup: Rc::default(),
            pending_disconnect: None,
            sync_version: None,
            stall_end_us: 0,
            last_activity_time_us: 0,
        }
    }

    pub fn request_disconnect(&mut self, cause: Disconnect) {
        self.pending_disconnect = Some(cause);
        self.wakeup.notify_one();
    }

    pub fn request_sync(&mut self, version: Version) {
        if self.sync_version.replace(version) != Some(version) {
            self.wakeup.notify_one();
        }
    }

    /// Replaces the subscriptions of the first `query_count` of: issue detail, board, status counts, my issues, inbox.
    pub fn replace_subscriptions(
        &mut self,
        query_count: usize,
        checker: &mut Checker,
        random: &mut SmallRng,
        time_us: u64,
    ) {
        let (team, project, user) = (checker.model.get_team(self.team), self.project, self.user);
        let candidates = (0..ISSUE_CANDIDATE_COUNT).filter_map(|_| team.list_open_issues(project).choose(random));
        let issue_number = candidates.max_by_key(|number| team.list_comments(**number).len());
        let views = [
            View::IssueDetail { issue_number: *issue_number.expect("every project has an open issue") },
            View::Board { project },
            View::StatusCounts { project },
            View::MyIssues { user },
            View::Inbox { user },
        ];
        for view in views.into_iter().take(query_count) {
            let key = checker.open_subscription(self.team, view);
            self.remove_subscription(view.get_query_index(), checker, time_us);
            let params = view.format_params(checker.model.get_team(self.team));
            let tag = SubscriptionTag { key, view, scheduled_time_us: time_us };
            self.client.add_subscription(View::QUERY_NAMES[view.get_query_index()].into(), params, tag);
            checker.recorder.statistics.workload.new_subscription_count +=
                u64::from(checker.recorder.schedule.is_measured(time_us));
        }
        self.wakeup.notify_one();
    }

    fn remove_subscription(&mut self, query_index: usize, checker: &mut Checker, time_us: u64) {
        let mut subscriptions = self.client.list_subscriptions().iter();
        let id = subscriptions.find(|entry| entry.tag.view.get_query_index() == query_index).map(|entry| entry.id);
        let Some(subscription) = id.and_then(|id| self.client.remove_subscription(id)) else { return };
        // An overdue first result is recorded with a lower bound of its latency.
        if subscription.version.is_none() && subscription.tag.scheduled_time_us + DISRUPTION_THRESHOLD_US < time_us {
            record_first_result(checker, &subscription.tag, time_us);
        }
        checker.close_subscription(subscription.tag.key, time_us);
    }

    /// Applies one message from the gateway. After a failure the tab starts over with new subscriptions.
    pub fn handle_message(
        &mut self,
        text: &str,
        checker: &mut Checker,
        random: &mut SmallRng,
        arrival_time_us: u64,
        time_us: u64,
    ) {
        if self.pending_disconnect.is_some() {
            return;
        }
        self.last_activity_time_us = time_us;
        let recorder = &mut checker.recorder;
        if recorder.schedule.is_measured(time_us) {
            recorder.statistics.workload.message_count += 1;
            recorder.statistics.workload.message_bytes += text.len() as u64;
        } else if self.client.list_subscriptions().iter().all(|entry| entry.version.is_none() && entry.id <= 5) {
            recorder.statistics.workload.initial_result_bytes += text.len() as u64;
        }
        match self.client.handle_message(text) {
            Ok(ClientEvent::Advanced(version)) => {
                return self.report_results(version, checker, arrival_time_us, time_us);
            }
            Ok(ClientEvent::Ignored) => return,
            Ok(ClientEvent::Error { id: None, code, .. }) if code != "unauthorized" && code != "invalid_message" => {
                return self.request_disconnect(Disconnect::Failed);
            }
            Ok(ClientEvent::Error { .. }) => {
                recorder.statistics.checks.subscription_error_count += 1;
                recorder.record_error(|| format!("unexpected message {text:.500}"));
            }
            Err(error) => {
                recorder.statistics.checks.wrong_result_count += 1;
                recorder.record_error(|| format!("protocol violation: {error}, in {text:.500}"));
            }
        }
        self.replace_subscriptions(View::QUERY_NAMES.len(), checker, random, time_us);
        self.request_disconnect(Disconnect::Failed);
    }

    fn report_results(&self, version: Version, checker: &mut Checker, arrival_time_us: u64, time_us: u64) {
        for subscription in self.client.list_subscriptions().iter().filter(|entry| entry.outcome != Outcome::Skipped) {
            let (outcome, stall_end_us) = (subscription.outcome, self.stall_end_us);
            if outcome == Outcome::FirstResult && subscription.tag.scheduled_time_us >= stall_end_us {
                record_first_result(checker, &subscription.tag, time_us);
            }
            let digest = (outcome != Outcome::Unchanged).then(|| Digest::from_result(&subscription.result));
            let observation = Observation { version, digest, outcome, arrival_time_us, time_us, stall_end_us };
            checker.observe_result(subscription.tag.key, observation);
        }
    }

    pub fn has_reached(&self, version: Version) -> bool {
        self.client.get_current_version().is_some_and(|current_version| current_version >= version)
    }
}

fn record_first_result(checker: &mut Checker, tag: &SubscriptionTag, time_us: u64) {
    if checker.recorder.schedule.is_measured(tag.scheduled_time_us) {
        checker.recorder.statistics.first_result_latency.record_value(time_us.saturating_sub(tag.scheduled_time_us));
    }
}
