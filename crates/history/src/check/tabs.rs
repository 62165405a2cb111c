//! Replays each tab's messages, and checks every subscription at every version that it reaches.

use std::collections::BTreeMap;

use serde::Deserialize;
use serde_json::Value;

use super::deadlines::{DELIVERY_LIMIT, Deadlines, RECOVERY_LIMIT};
use super::oracle::View;
use super::rows::{Difference, Rows};
use super::{Guarantee, Reference, Report};
use crate::event::{Claims, Entry, Event, Version, parse_version};

type Outcome = Result<(), (Guarantee, String)>;

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
enum ServerMessage {
    Subscribed {
        version: Version,
        results: Vec<Difference>,
    },
    Update {
        version: Version,
        #[serde(default)]
        results: Vec<Difference>,
    },
    Rewound {
        version: Version,
    },
    OutcomeUnknown {
        version: Version,
    },
    Error {
        id: Option<u64>,
        code: String,
        message: String,
    },
    /// A type that changes no result, such as `stale`.
    #[serde(other)]
    Other,
}

/// A subscription, across the connections of its tab.
struct Subscription<'a> {
    view: &'a View,
    rows: Rows,
    formatted_rows: String,
    /// `None` before the first result.
    version: Option<Version>,
    /// The time of `subscribe` on this connection, and once `is_active`, of `subscribed`.
    start_time: f64,
    is_active: bool,
}

impl Subscription<'_> {
    /// Moves the subscription to `version`. `difference` is `None` if the message does not list it.
    fn advance(
        &mut self,
        version: Version,
        difference: Option<&Difference>,
        reference: &Reference,
        report: &mut Report,
    ) -> Outcome {
        if let Some(previous_version) = self.version {
            let is_unchanged = difference.is_none_or(|difference| difference.is_empty() && difference.reset.is_none());
            if version < previous_version || (version == previous_version && !is_unchanged) {
                return Err((
                    Guarantee::IncreasingVersions,
                    format!("a result at {version:?} follows {previous_version:?}"),
                ));
            }
            self.check_reset(
                previous_version,
                version,
                difference.and_then(|difference| difference.reset.as_deref()),
                reference,
            )?;
        }
        if let Some(difference) = difference {
            if !self.is_active && difference.reset.is_none() && difference.resumed != self.version.is_some() {
                return Err((Guarantee::ExactDifference, format!("`resumed` is {}", difference.resumed)));
            }
            if difference.resumed {
                report.increment_count("resumes");
            }
            if difference.reset.is_some() {
                report.increment_count("resets");
                report.increment_count(match (difference.is_reset_difference, self.is_active) {
                    (true, _) => "resets_as_differences",
                    (false, true) => "resets_as_whole_results",
                    (false, false) => "resets_on_resume",
                });
            }
            self.rows
                .apply_difference(difference, self.view.is_ordered)
                .map_err(|error| (Guarantee::ExactDifference, format!("at {version:?}: {error}")))?;
            self.formatted_rows = self.rows.format_rows(self.view.is_ordered);
        }
        self.version = Some(version);
        reference.compare_rows(self.view, version, &self.formatted_rows, report)
    }

    /// A reset is required if a rewind discarded a change that the rows show, and allowed only if it discarded a commit
    /// to the view's inputs at or below `previous_version`.
    fn check_reset(
        &self,
        previous_version: Version,
        version: Version,
        reset: Option<&str>,
        reference: &Reference,
    ) -> Outcome {
        let log = &reference.log;
        let surviving_version = log.get_surviving_version(previous_version, version.0);
        let describe = |problem: &str| {
            format!("{problem} from {previous_version:?} to {version:?}; {surviving_version:?} survived")
        };
        let is_discarded = surviving_version != previous_version;
        let Some(reason) = reset else {
            let is_required =
                is_discarded && self.view.get_rows(surviving_version).is_some_and(|rows| rows != self.formatted_rows);
            return if is_required { Err((Guarantee::RequiredReset, describe("no reset"))) } else { Ok(()) };
        };
        let is_touched = || {
            let snapshots = self.view.list_snapshots_from((1, 0)).iter();
            snapshots
                .filter(|snapshot| snapshot.version <= previous_version && snapshot.acknowledged_time.is_some())
                .any(|snapshot| {
                    snapshot.version.1 > surviving_version.1 && log.is_included(snapshot.version, previous_version.0)
                })
        };
        if reason == "rewind" && is_discarded && (is_touched() || log.is_indeterminate(previous_version)) {
            return Ok(());
        }
        Err((Guarantee::ForbiddenReset, describe(&format!("reset {reason:?}"))))
    }

    /// Checks that nothing was overdue when the subscription, in its present state, received a message or ended at `time`.
    fn check_deadlines(&self, time: f64, deadlines: &Deadlines, reference: &Reference, report: &mut Report) -> Outcome {
        let Some(version) = self.version.filter(|_| self.is_active) else {
            report
                .record_duration("first_result_since_healing", deadlines.get_time_since_healing(self.start_time, time));
            if time > deadlines.get_deadline(self.start_time, RECOVERY_LIMIT) {
                return Err((
                    Guarantee::Availability,
                    format!("no answer to the subscribe at {:.3} s", self.start_time),
                ));
            }
            return Ok(());
        };
        let snapshots = self.view.list_snapshots_from(version);
        let changes = snapshots.windows(2).filter(|pair| pair[0].rows != pair[1].rows).map(|pair| &pair[1]);
        // A change is excused if a later commit restores the rows before its deadline: one update may cover both.
        let mut overdue_change = None;
        for snapshot in changes {
            let change_time =
                snapshot.acknowledged_time.unwrap_or_else(|| reference.log.get_fork_time(snapshot.version));
            let start_time = change_time.max(self.start_time);
            if snapshot.rows.as_deref() == Some(&self.formatted_rows) {
                overdue_change = overdue_change
                    .filter(|&(_, start_time)| deadlines.get_deadline(start_time, DELIVERY_LIMIT) < change_time);
            } else if start_time < time {
                overdue_change.get_or_insert((snapshot.version, start_time));
            }
            if start_time >= time {
                break;
            }
        }
        let Some((change_version, start_time)) = overdue_change else { return Ok(()) };
        let deadline = deadlines.get_deadline(start_time, DELIVERY_LIMIT);
        if deadline == start_time + DELIVERY_LIMIT {
            report.increment_count("healthy_deliveries");
            report.record_duration("healthy_delivery", time - start_time);
            if reference.deadlines.get_deadline(start_time, DELIVERY_LIMIT) > deadline {
                report.increment_count("healthy_deliveries_during_faults");
            }
        } else {
            report.record_duration("delivery_during_faults", time - start_time);
            report.record_duration("delivery_since_healing", deadlines.get_time_since_healing(start_time, time));
        }
        if time > deadline && !reference.log.is_indeterminate(version) {
            return Err((
                Guarantee::DeliveryDeadline,
                format!("still at {version:?}; {change_version:?} was due at {deadline:.3} s"),
            ));
        }
        Ok(())
    }
}

struct Tab<'a> {
    index: usize,
    reference: &'a Reference,
    /// Those of the newest connection's gateway.
    deadlines: &'a Deadlines,
    claims: Claims,
    is_connected: bool,
    /// `reset_differences` of this connection's `hello`.
    accepts_reset_differences: bool,
    /// The newest version of this connection.
    version: Option<Version>,
    subscriptions: BTreeMap<u64, Subscription<'a>>,
    /// The version and time of each unanswered `sync`.
    pending_syncs: Vec<(Version, f64)>,
}

impl Tab<'_> {
    /// Runs `check` on each subscription. One that violates a guarantee is reported once and then ignored.
    fn check_subscriptions(
        &mut self,
        time: f64,
        report: &mut Report,
        mut check: impl FnMut(u64, &mut Subscription, &mut Report) -> Outcome,
    ) {
        self.subscriptions.retain(|id, subscription| {
            let Err((guarantee, description)) = check(*id, subscription, report) else { return true };
            let sql = &subscription.view.sql;
            report.add_violation(
                guarantee,
                time,
                format!("tab {}, subscription {id}: {description}: {sql}", self.index),
            );
            false
        });
    }

    fn end_subscription(&mut self, id: u64, time: f64, report: &mut Report) {
        let reference = self.reference;
        let deadlines = self.deadlines;
        self.check_subscriptions(time, report, |other_id, subscription, report| {
            if other_id == id { subscription.check_deadlines(time, deadlines, reference, report) } else { Ok(()) }
        });
        self.subscriptions.remove(&id);
    }

    /// Removes the syncs that `is_answered` selects, and checks their deadlines.
    fn end_syncs(&mut self, time: f64, report: &mut Report, is_answered: impl Fn(Version) -> bool) {
        for (version, sent_time) in self.pending_syncs.extract_if(.., |(version, _)| is_answered(*version)) {
            if time > self.deadlines.get_deadline(sent_time, DELIVERY_LIMIT) {
                let description =
                    format!("tab {}: no answer to the sync to {version:?} at {sent_time:.3} s", self.index);
                report.add_violation(Guarantee::ReadYourWrites, time, description);
            }
        }
    }

    fn handle_disconnect(&mut self, time: f64, report: &mut Report) {
        let reference = self.reference;
        let deadlines = self.deadlines;
        self.check_subscriptions(time, report, |_, subscription, report| {
            subscription.check_deadlines(time, deadlines, reference, report).map(|()| subscription.is_active = false)
        });
        self.end_syncs(time, report, |_| true);
        (self.is_connected, self.accepts_reset_differences, self.version) = (false, false, None);
    }

    fn handle_sent_message(&mut self, time: f64, message: &Value, report: &mut Report) {
        if message["type"] == "hello" {
            self.accepts_reset_differences = message["reset_differences"] == true;
        }
        for request in message["subscriptions"].as_array().into_iter().flatten() {
            let id = request["id"].as_u64().unwrap_or_default();
            if request.get("resume").is_none() {
                let view = self.reference.oracle.get_view(request, self.claims);
                let (rows, formatted_rows) = Default::default();
                self.subscriptions.insert(
                    id,
                    Subscription { view, rows, formatted_rows, version: None, start_time: time, is_active: false },
                );
            }
            self.subscriptions.entry(id).and_modify(|subscription| subscription.start_time = time);
        }
        for id in message["ids"].as_array().into_iter().flatten().filter_map(Value::as_u64) {
            self.end_subscription(id, time, report);
        }
        if let Some(version) = parse_version(&message["version"]).filter(|version| Some(*version) > self.version) {
            report.increment_count("syncs");
            self.pending_syncs.push((version, time));
        }
    }

    fn handle_received_message(&mut self, time: f64, text: &str, report: &mut Report) -> Outcome {
        match serde_json::from_str(text).map_err(|error| (Guarantee::ExactDifference, format!("{error}: {text}")))? {
            ServerMessage::Subscribed { version, results } => {
                self.handle_results(time, version, &results, true, report)
            }
            ServerMessage::Update { version, results } => self.handle_results(time, version, &results, false, report),
            ServerMessage::Other => Ok(()),
            ServerMessage::OutcomeUnknown { version } => {
                self.end_syncs(time, report, |sync_version| sync_version == version);
                Err((
                    Guarantee::ReadYourWrites,
                    format!("the simulated primary's log proves the outcome of {version:?}"),
                ))
            }
            ServerMessage::Rewound { version } => {
                report.increment_count("rewound_syncs");
                self.end_syncs(time, report, |sync_version| sync_version == version);
                let is_included = self.reference.log.is_included(version, u32::MAX);
                if is_included {
                    Err((Guarantee::ReadYourWrites, format!("no rewind discarded {version:?}")))
                } else {
                    Ok(())
                }
            }
            ServerMessage::Error { id: Some(id), code, .. } if code == "forbidden" => {
                report.increment_count("forbidden_subscriptions");
                let is_possible = self.subscriptions.get(&id).is_none_or(|subscription| {
                    let minimum_version = subscription.version.max(self.version).unwrap_or((1, 0));
                    self.reference.is_forbidden_possible(subscription.view, minimum_version, time)
                });
                self.end_subscription(id, time, report);
                if is_possible {
                    Ok(())
                } else {
                    Err((Guarantee::Guard, format!("the guard of subscription {id} returns a row")))
                }
            }
            ServerMessage::Error { id, code, message } => {
                self.subscriptions.retain(|other_id, _| Some(*other_id) != id);
                Err((Guarantee::Availability, format!("error {code}: {message}")))
            }
        }
    }

    fn handle_results(
        &mut self,
        time: f64,
        version: Version,
        results: &[Difference],
        is_subscribed: bool,
        report: &mut Report,
    ) -> Outcome {
        let has_active_subscription = self.subscriptions.values().any(|subscription| subscription.is_active);
        let is_version_valid = match self.version {
            None => true,
            Some(previous_version) if is_subscribed && has_active_subscription => version == previous_version,
            Some(previous_version) if is_subscribed => version >= previous_version,
            Some(previous_version) => version > previous_version,
        };
        if !is_version_valid {
            return Err((
                Guarantee::IncreasingVersions,
                format!("a message at {version:?} follows {:?}", self.version),
            ));
        }
        self.version = Some(version);
        self.end_syncs(time, report, |sync_version| sync_version <= version);
        for difference in results {
            if let Err(error) = difference.check_reset_encoding(is_subscribed, self.accepts_reset_differences) {
                let description =
                    format!("tab {}, subscription {}: at {version:?}: {error}", self.index, difference.id);
                report.add_violation(Guarantee::ExactDifference, time, description);
            }
        }
        let reference = self.reference;
        let deadlines = self.deadlines;
        self.check_subscriptions(time, report, |id, subscription, report| {
            let difference = results.iter().find(|difference| difference.id == id);
            if difference.is_some() && subscription.is_active == is_subscribed {
                return Err((Guarantee::ExactDifference, format!("unexpected result at {version:?}")));
            }
            if difference.is_none() && (is_subscribed || !subscription.is_active) {
                return Ok(());
            }
            subscription.check_deadlines(time, deadlines, reference, report)?;
            subscription.advance(version, difference, reference, report)?;
            if is_subscribed {
                (subscription.is_active, subscription.start_time) = (true, time);
            }
            Ok(())
        });
        Ok(())
    }
}

pub fn check_tabs(entries: &[Entry], reference: &Reference, report: &mut Report) {
    let mut tabs: BTreeMap<usize, Tab> = BTreeMap::new();
    for &Entry { time, ref event } in entries {
        match *event {
            Event::Connected { tab: index, claims, ref url } => {
                let deadlines = reference.get_gateway_deadlines(url);
                report.increment_count("connections");
                let (subscriptions, pending_syncs) = Default::default();
                let tab = Tab {
                    index,
                    reference,
                    deadlines,
                    claims,
                    is_connected: true,
                    accepts_reset_differences: false,
                    version: None,
                    subscriptions,
                    pending_syncs,
                };
                let tab = tabs.entry(index).or_insert(tab);
                tab.is_connected = true;
                tab.deadlines = deadlines;
            }
            Event::MessageSent { tab, ref message } => {
                tabs.entry(tab).and_modify(|tab| tab.handle_sent_message(time, message, report));
            }
            Event::MessageReceived { tab, ref text } => {
                let outcome = tabs.get_mut(&tab).map(|tab| tab.handle_received_message(time, text, report));
                if let Some(Err((guarantee, description))) = outcome {
                    report.add_violation(guarantee, time, format!("tab {tab}: {description}"));
                }
            }
            Event::Disconnected { tab, ref reason } => {
                let deadlines = tabs.get(&tab).map_or(&reference.deadlines, |tab| tab.deadlines);
                if reason != "churn" && deadlines.get_deadline(time, 0.0) == time {
                    report.add_violation(
                        Guarantee::Availability,
                        time,
                        format!("tab {tab} was disconnected: {reason}"),
                    );
                }
                tabs.entry(tab).and_modify(|tab| tab.handle_disconnect(time, report));
            }
            Event::Finished { tab_count } => {
                for index in 0..tab_count {
                    match tabs.get_mut(&index).filter(|tab| tab.is_connected) {
                        Some(tab) => tab.handle_disconnect(time, report),
                        None => {
                            report.add_violation(Guarantee::Availability, time, format!("tab {index} is not connected"))
                        }
                    }
                }
            }
            _ => {}
        }
    }
}
