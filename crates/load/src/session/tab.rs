//! One browser tab without its socket: its subscriptions, whose results go to the checker.

use std::ops::Range;
use std::rc::Rc;

use livejoin_progress::Version;
use rand::rngs::SmallRng;
use tokio::sync::Notify;

use crate::check::{Checker, Observation, SubscriptionKey};
use crate::client::{ClientEvent, ClientState, Outcome};
use crate::model::{Digest, ValueHash, View};
use crate::statistics::DISRUPTION_THRESHOLD_US;
use crate::workload::{PROJECT_VIEW_COUNT, TAB_VIEW_COUNT_MAX, draw_tab_views};

pub struct SubscriptionTag {
    pub key: SubscriptionKey,
    /// A new subscription replaces the one in its slot.
    slot: usize,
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
    /// The gateway has not answered a probe.
    TimedOut,
    Failed,
}

pub struct Tab {
    pub team: usize,
    pub user: u16,
    pub project: u16,
    pub client: ClientState<ValueHash, SubscriptionTag>,
    /// Wakes the tab's task, which then acts on the requests of `client` and on the fields below.
    pub wakeup: Rc<Notify>,
    pub gateway_index: usize,
    pub pending_disconnect: Option<Disconnect>,
    /// Each connection sends one `sync` for this version, until the tab has reached it.
    pub sync_version: Option<Version>,
    /// The tab does not read its socket before this time.
    pub stall_end_us: u64,
    /// An antagonist's tab gives its subscriptions up when its connection is refused, and after a failed check.
    pub is_antagonist: bool,
}

impl Tab {
    pub fn new(team: usize, user: u16, project: u16, is_antagonist: bool) -> Self {
        Self {
            team,
            user,
            project,
            client: ClientState::default(),
            wakeup: Rc::default(),
            gateway_index: 0,
            pending_disconnect: None,
            sync_version: None,
            stall_end_us: 0,
            is_antagonist,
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

    /// Replaces the subscriptions to the first `view_count` views that `draw_tab_views` lists.
    pub fn replace_subscriptions(
        &mut self,
        view_count: usize,
        checker: &mut Checker,
        random: &mut SmallRng,
        time_us: u64,
    ) {
        self.replace_slots(0..view_count, checker, random, time_us);
    }

    /// Subscribes to the initial views, except those with a guard: it would fail at a version within the bulk load.
    pub fn open_unguarded_views(&mut self, checker: &mut Checker, random: &mut SmallRng) {
        let first_slot = if checker.model.get_team(self.team).is_normalized() { PROJECT_VIEW_COUNT } else { 0 };
        self.replace_slots(first_slot..TAB_VIEW_COUNT_MAX, checker, random, 0);
    }

    /// Subscribes to the views that `open_unguarded_views` has omitted, unless the tab has them.
    pub fn open_guarded_views(&mut self, checker: &mut Checker, random: &mut SmallRng) {
        let is_open = self.client.list_subscriptions().iter().any(|it| it.tag.slot < PROJECT_VIEW_COUNT);
        if !is_open && checker.model.get_team(self.team).is_normalized() {
            self.replace_slots(0..PROJECT_VIEW_COUNT, checker, random, 0);
        }
    }

    fn replace_slots(&mut self, slots: Range<usize>, checker: &mut Checker, random: &mut SmallRng, time_us: u64) {
        let views = draw_tab_views(checker.model.get_team(self.team), self.project, self.user, random);
        for (slot, view) in views.into_iter().enumerate().filter(|(slot, _)| slots.contains(slot)) {
            self.replace_subscription(slot, view, checker, time_us);
        }
    }

    pub fn replace_subscription(&mut self, slot: usize, view: View, checker: &mut Checker, time_us: u64) {
        let key = checker.open_subscription(self.team, view);
        if let Some(id) = self.client.list_subscriptions().iter().find(|it| it.tag.slot == slot).map(|it| it.id) {
            self.remove_subscription(id, checker, time_us);
        }
        let params = view.format_params(checker.model.get_team(self.team));
        let tag = SubscriptionTag { key, slot, view, scheduled_time_us: time_us };
        self.client.add_subscription(view.get_query_name().into(), params, tag);
        checker.recorder.statistics.workload.new_subscription_count +=
            u64::from(checker.recorder.schedule.is_measured(time_us));
        self.wakeup.notify_one();
    }

    pub fn has_subscriptions(&self) -> bool {
        !self.client.list_subscriptions().is_empty()
    }

    pub fn remove_subscriptions(&mut self, checker: &mut Checker, time_us: u64) {
        while let Some(id) = self.client.list_subscriptions().last().map(|subscription| subscription.id) {
            self.remove_subscription(id, checker, time_us);
        }
    }

    /// Records that the service ended subscription `id` with `code`. The tab continues without it, unless an engine was
    /// `unavailable`. The engine has then delayed its refusal by 5 s, which paces the retries.
    fn handle_refusal(&mut self, id: u32, code: &str, checker: &mut Checker, time_us: u64) {
        let Some(subscription) = self.client.remove_subscription(id) else { return };
        checker.recorder.statistics.checks.refused_subscription_count += 1;
        checker.recorder.record_refusal(format!("{}: {code}", subscription.tag.view.get_query_name()));
        let SubscriptionTag { key, slot, view, scheduled_time_us } = subscription.tag;
        if code == "unavailable" && !self.is_antagonist {
            self.replace_subscription(slot, view, checker, subscription.version.map_or(scheduled_time_us, |_| time_us));
        }
        checker.close_subscription(key, time_us);
    }

    fn is_issue_detail(&self, id: u32) -> bool {
        self.client.list_subscriptions().iter().any(|it| it.id == id && matches!(it.tag.view, View::IssueDetail { .. }))
    }

    /// Records that the guard of subscription `id` found no issue, and opens another issue.
    fn handle_denial(&mut self, id: u32, checker: &mut Checker, random: &mut SmallRng, time_us: u64) {
        let Some(subscription) = self.client.remove_subscription(id) else { return };
        checker.deny_subscription(subscription.tag.key, time_us);
        self.replace_subscriptions(1, checker, random, time_us);
    }

    fn remove_subscription(&mut self, id: u32, checker: &mut Checker, time_us: u64) {
        let Some(subscription) = self.client.remove_subscription(id) else { return };
        // An overdue first result is recorded with a lower bound of its latency.
        let is_overdue = subscription.tag.scheduled_time_us.max(self.stall_end_us) + DISRUPTION_THRESHOLD_US < time_us;
        if subscription.version.is_none() && is_overdue {
            checker.recorder.record_first_result(subscription.tag.scheduled_time_us, time_us);
        }
        checker.close_subscription(subscription.tag.key, time_us);
    }

    /// Applies one message from the gateway. After a failure the tab starts over with new subscriptions.
    pub fn handle_message(
        &mut self,
        payload: &[u8],
        checker: &mut Checker,
        random: &mut SmallRng,
        arrival_time_us: u64,
        time_us: u64,
    ) {
        let recorder = &mut checker.recorder;
        if recorder.schedule.is_measured(time_us) {
            recorder.statistics.workload.message_count += 1;
            recorder.statistics.workload.message_bytes += payload.len() as u64;
        } else if checker.model.get_sequence() == 0 && self.client.get_current_version().is_none() {
            recorder.statistics.workload.initial_result_bytes += payload.len() as u64;
        }
        if self.pending_disconnect.is_some() {
            return;
        }
        match self.client.handle_message(payload) {
            Ok(ClientEvent::Advanced(version)) => {
                return self.report_results(version, checker, arrival_time_us, time_us);
            }
            Ok(ClientEvent::Ignored) => return,
            Ok(ClientEvent::Error { id: Some(id), code, .. }) if code == "forbidden" && self.is_issue_detail(id) => {
                return self.handle_denial(id, checker, random, time_us);
            }
            Ok(ClientEvent::Error { id: Some(id), code, .. }) => {
                return self.handle_refusal(id, &code, checker, time_us);
            }
            Ok(ClientEvent::Error { code, .. }) if code != "unauthorized" && code != "invalid_message" => {
                self.handle_connection_refusal(&code, checker, time_us);
                return self.request_disconnect(Disconnect::Failed);
            }
            Ok(ClientEvent::Error { .. }) => {
                recorder.statistics.checks.subscription_error_count += 1;
                recorder.record_error(|| format!("unexpected message {:.500}", String::from_utf8_lossy(payload)));
            }
            Err(error) => {
                recorder.statistics.checks.wrong_result_count += 1;
                recorder.record_error(|| {
                    format!("protocol violation: {error}, in {:.500}", String::from_utf8_lossy(payload))
                });
            }
        }
        if self.is_antagonist {
            self.remove_subscriptions(checker, time_us);
        } else {
            self.replace_subscriptions(TAB_VIEW_COUNT_MAX, checker, random, time_us);
        }
        self.request_disconnect(Disconnect::Failed);
    }

    pub fn handle_connection_refusal(&mut self, cause: &str, checker: &mut Checker, time_us: u64) {
        checker.recorder.record_refusal(format!("connection: {cause}"));
        if self.is_antagonist {
            self.remove_subscriptions(checker, time_us);
        }
    }

    fn report_results(&self, version: Version, checker: &mut Checker, arrival_time_us: u64, time_us: u64) {
        for subscription in self.client.list_subscriptions().iter().filter(|entry| entry.outcome != Outcome::Skipped) {
            let (outcome, stall_end_us) = (subscription.outcome, self.stall_end_us);
            if outcome == Outcome::FirstResult && subscription.tag.scheduled_time_us >= stall_end_us {
                checker.recorder.record_first_result(subscription.tag.scheduled_time_us, time_us);
            }
            let digest = (outcome != Outcome::Unchanged).then(|| Digest::from_result(&subscription.result));
            let observation = Observation {
                version,
                digest,
                outcome,
                arrival_time_us,
                time_us,
                stall_end_us,
                gateway_index: self.gateway_index,
            };
            checker.observe_result(subscription.tag.key, observation);
        }
    }

    pub fn has_reached(&self, version: Version) -> bool {
        !self.has_subscriptions() || self.client.get_current_version().is_some_and(|current| current >= version)
    }
}
