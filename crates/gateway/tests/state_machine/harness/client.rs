//! A strict client: it checks the protocol's rules, and compares every result at every version with the model log.

use std::collections::{BTreeMap, BTreeSet};

use livejoin_gateway::{ConnectionId, Termination};
use livejoin_progress::Version;
use livejoin_protocol::client::{ResumeToken, ServerMessage, StaleCause, SubscriptionRequest, SubscriptionResult};
use livejoin_protocol::view::ResetReason;
use serde_json::json;

use super::log::{Log, Row, shorten_keys};

#[derive(Default)]
pub struct Subscription {
    pub query_name: &'static str,
    pub list_id: i64,
    pub is_active: bool,
    pub resume: Option<ResumeToken>,
    column_names: Vec<String>,
    is_ordered: bool,
    rows: Vec<Row>,
}

#[derive(Default)]
pub struct Client {
    pub accepts_reset_differences: bool,
    pub accepts_suspension: bool,
    /// The cause of each `stale`, and `None` for each `current`.
    pub staleness_changes: Vec<Option<StaleCause>>,
    pub suspensions: Vec<(u64, StaleCause)>,
    pub connection: Option<ConnectionId>,
    pub version: Option<Version>,
    pub subscriptions: BTreeMap<u64, Subscription>,
    pub next_id: u64,
    pub messages: Vec<String>,
    pub resets: Vec<ResetReason>,
    /// The id and the code of each error.
    pub errors: Vec<(Option<u64>, String)>,
    pub termination: Option<Termination>,
}

impl Subscription {
    pub fn new(query_name: &'static str, list_id: i64) -> Self {
        Self { query_name, list_id, ..Self::default() }
    }

    pub fn create_request(&self, id: u64) -> SubscriptionRequest {
        let params = if self.query_name == "my_items" { json!(null) } else { json!({"list_id": self.list_id}) };
        SubscriptionRequest {
            id,
            query: self.query_name.to_owned(),
            params: params.into(),
            resume: self.resume.clone(),
        }
    }

    fn apply_result(&mut self, result: &SubscriptionResult) {
        if let Some(columns) = &result.columns {
            self.column_names = columns.iter().map(|column| column.name.clone()).collect();
        }
        self.is_ordered = result.ordered.unwrap_or(self.is_ordered);
        if result.reset.is_some() && !result.difference {
            self.rows.clear();
        }
        let keys: BTreeSet<_> = result.insert.keys().chain(result.update.keys()).chain(&result.delete).collect();
        assert_eq!(keys.len(), result.insert.len() + result.update.len() + result.delete.len(), "{result:?}");
        for (key, values) in &result.insert {
            assert_eq!(self.find_row(key), None, "inserted key {key} is held");
            assert_eq!(result.index.contains_key(key), self.is_ordered, "index of {key} in {result:?}");
            self.rows.push((key[1..].parse().unwrap(), [0, 1].map(|column| values[column].as_i64().unwrap())));
        }
        for (key, columns) in &result.update {
            let index = self.find_row(key).expect("an updated key is held");
            for (name, value) in columns {
                let column = self.column_names.iter().position(|column_name| column_name == name).unwrap();
                self.rows[index].1[column] = value.as_i64().unwrap();
            }
        }
        for key in &result.delete {
            self.rows.remove(self.find_row(key).expect("a deleted key is held"));
        }
        let take_row = |(key, &index): (&String, &u32)| (index, self.rows.remove(self.find_row(key).unwrap()));
        let moved_rows: BTreeMap<u32, Row> = result.index.iter().map(take_row).collect();
        moved_rows.into_iter().for_each(|(index, row)| self.rows.insert(index as usize, row));
    }

    fn find_row(&self, key: &str) -> Option<usize> {
        self.rows.iter().position(|(row_key, _)| format!("k{row_key}") == key)
    }

    /// A reset is required if the rows differ from those that survive, and `rewind` only after a discarded version.
    fn check_reset(&self, log: &Log, version: Version, reset: Option<ResetReason>) {
        let Some(ResumeToken { version: previous, .. }) = self.resume else { return };
        let fork = log.find_record(version).timelines.find_discarding_fork(previous);
        let get_rows = |version| log.find_record(version).get_rows(self.query_name, self.list_id);
        let is_valid = match reset {
            None => fork.is_none_or(|fork| get_rows(fork) == get_rows(previous)),
            Some(reason) => reason != ResetReason::Rewind || fork.is_some(),
        };
        assert!(is_valid, "{}({}) has reset {reset:?} from {previous} to {version}", self.query_name, self.list_id);
    }

    fn check_result(&mut self, log: &Log, version: Version) {
        let record = log.find_record(version);
        assert_eq!(record.version, version, "the version is not the end of a record");
        assert!(!record.is_waiting(self.query_name), "{} reads a waiting table at {version}", self.query_name);
        let mut expected_rows = record.get_rows(self.query_name, self.list_id).to_vec();
        if !self.is_ordered {
            expected_rows.sort_unstable();
            self.rows.sort_unstable();
        }
        assert_eq!(self.rows, expected_rows, "{}({}) at {version}", self.query_name, self.list_id);
        if record.application.get_query(self.query_name).unwrap().guard.is_some() {
            assert!(!record.is_waiting("is_member"), "a guard reads a waiting table at {version}");
            assert_ne!(record.get_rows("is_member", self.list_id), [], "a guarded result was sent at {version}");
        }
    }
}

impl Client {
    pub fn has_reached(&self, version: Version) -> bool {
        self.version >= Some(version) && self.subscriptions.values().all(|subscription| subscription.is_active)
    }

    pub fn handle_disconnect(&mut self) {
        (self.connection, self.version) = (None, None);
        self.subscriptions.values_mut().for_each(|subscription| subscription.is_active = false);
    }

    pub fn handle_message(&mut self, log: &Log, text: String) {
        let text = shorten_keys(&text);
        let is_event_stream_result = text.starts_with(r#"{"version":"#);
        if is_event_stream_result {
            return self.messages.push(text);
        }
        let has_active = self.subscriptions.values().any(|subscription| subscription.is_active);
        match serde_json::from_str(&text).unwrap() {
            ServerMessage::Update { version, results } => {
                assert!(Some(version) > self.version, "update at {version} follows {:?}", self.version);
                assert!(results.iter().all(|result| self.subscriptions[&result.id].is_active));
                self.apply_results(log, version, &results);
            }
            ServerMessage::Subscribed { version, results } => {
                assert!(if has_active { Some(version) == self.version } else { Some(version) >= self.version });
                results.iter().for_each(|result| self.activate_subscription(result, version));
                self.apply_results(log, version, &results);
            }
            ServerMessage::Error { id, code, .. } => {
                self.subscriptions.retain(|&key, _| Some(key) != id);
                self.errors.push((id, code));
            }
            ServerMessage::OutcomeUnknown { version } => panic!("the log proves the outcome of {version}"),
            ServerMessage::Rewound { version } => {
                let timelines = &log.get_head().timelines;
                assert!(timelines.is_discarded(version) || timelines.is_timeline_lost(version.timeline));
            }
            ServerMessage::Stale(staleness) => self.staleness_changes.push(Some(staleness.cause)),
            ServerMessage::Current => self.staleness_changes.push(None),
            ServerMessage::Suspended { id, staleness } => {
                assert!(self.accepts_suspension);
                self.subscriptions.get_mut(&id).unwrap().is_active = false;
                self.suspensions.push((id, staleness.cause));
            }
            ServerMessage::Description { .. }
            | ServerMessage::Deployed
            | ServerMessage::Gaps { .. }
            | ServerMessage::Route { .. }
            | ServerMessage::Refreshed { .. }
            | ServerMessage::Heartbeat { .. } => {}
        }
        self.messages.push(text);
    }

    fn activate_subscription(&mut self, result: &SubscriptionResult, version: Version) {
        let subscription = self.subscriptions.get_mut(&result.id).unwrap();
        assert!(
            !std::mem::replace(&mut subscription.is_active, true) && result.columns.is_some() && !result.difference
        );
        let Some(token) = &subscription.resume else { return assert!(!result.resumed && result.reset.is_none()) };
        assert_ne!(result.resumed, result.reset.is_some());
        let is_empty =
            result.resumed && result.insert.is_empty() && result.update.is_empty() && result.delete.is_empty();
        let is_ordered = if is_empty { version >= token.version } else { version > token.version };
        assert!(is_ordered || result.reset == Some(ResetReason::UnknownHistory), "{token:?} resumed at {version}");
    }

    fn apply_results(&mut self, log: &Log, version: Version, results: &[SubscriptionResult]) {
        self.version = Some(version);
        for (&id, subscription) in self.subscriptions.iter().filter(|(_, subscription)| subscription.is_active) {
            let reset = results.iter().find(|result| result.id == id).and_then(|result| result.reset);
            subscription.check_reset(log, version, reset);
        }
        for result in results {
            let subscription = self.subscriptions.get_mut(&result.id).unwrap();
            assert!(!result.difference || self.accepts_reset_differences && result.reset.is_some(), "{result:?}");
            subscription.apply_result(result);
            subscription.resume = Some(ResumeToken { handle: result.handle.clone().unwrap(), version });
            self.resets.extend(result.reset);
        }
        for subscription in self.subscriptions.values_mut().filter(|subscription| subscription.is_active) {
            subscription.resume.as_mut().unwrap().version = version;
            subscription.check_result(log, version);
        }
    }
}
