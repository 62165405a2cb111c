//! One tab: it subscribes, syncs, stalls and reconnects at random, and checks the order and content of every message.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use livejoin_cluster::Role;
use livejoin_gateway::{ConnectionId, Gateway, Termination};
use livejoin_progress::Version;
use livejoin_protocol::client::{ClientMessage, ResumeToken, ServerMessage, StaleCause, SubscriptionResult};
use livejoin_protocol::compact::is_binary_message;
use livejoin_protocol::view::ResetReason;
use rand::Rng;
use rand::seq::IteratorRandom;

use super::compact::CompactTranslator;
use super::rules::Transition;
use super::sockets::{SocketAddress, sign_token};
use super::subscription::Subscription;
use super::{Rules, Sockets};
use crate::cluster::{Cluster, Process};
use crate::model::View;
use crate::simulation::TICK_INTERVAL;

const SUBSCRIPTION_COUNT_MAX: usize = 5;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TabStatistics {
    pub checked_result_count: u64,
    /// The results in `subscribed` and `update` messages.
    pub received_result_count: u64,
    pub resume_count: u64,
    pub connection_count: u64,
    pub suspension_count: u64,
    /// The `stale` messages.
    pub stale_count: u64,
    /// By reason.
    pub reset_counts: BTreeMap<String, u64>,
    /// By code.
    pub error_counts: BTreeMap<String, u64>,
    /// The longest time from a record's commit to an update at its version that changed a result.
    pub delay_max: Duration,
}

struct Connection {
    socket: SocketAddress,
    version: Option<Version>,
    /// The versions of the unanswered `sync` messages.
    syncs: BTreeSet<Version>,
    stale_cause: Option<StaleCause>,
    /// Every unread message was written at this time or later.
    read_at: Duration,
    translator: CompactTranslator,
}

pub struct Tab {
    pub statistics: TabStatistics,
    /// The tab reads nothing before this time.
    pub stalled_until: Duration,
    /// The tab does not connect before this time.
    pub offline_until: Duration,
    /// The only gateway that the tab connects to. Without one, each attempt picks a random gateway.
    pub gateway_node: Option<usize>,
    /// Without a value, the connections alternate.
    pub accepts_suspension: Option<bool>,
    user_id: i64,
    is_compact: bool,
    connection: Option<Connection>,
    subscriptions: BTreeMap<u64, Subscription>,
    next_subscription_id: u64,
    /// Messages in transit may still name these ids.
    unsubscribed_ids: BTreeSet<u64>,
    outbox: Vec<ClientMessage>,
}

impl Tab {
    pub fn new(user_id: i64) -> Self {
        Self {
            statistics: TabStatistics::default(),
            stalled_until: Duration::ZERO,
            offline_until: Duration::ZERO,
            gateway_node: None,
            accepts_suspension: Some(false),
            user_id,
            is_compact: user_id % 3 != 0,
            connection: None,
            subscriptions: BTreeMap::new(),
            next_subscription_id: 0,
            unsubscribed_ids: BTreeSet::new(),
            outbox: Vec::new(),
        }
    }

    pub fn get_version(&self) -> Option<Version> {
        self.connection.as_ref()?.version
    }

    pub fn get_stale_cause(&self) -> Option<StaleCause> {
        self.connection.as_ref()?.stale_cause
    }

    pub fn subscribe(&mut self, views: impl IntoIterator<Item = View>) {
        let first_id = self.next_subscription_id;
        for view in views {
            self.subscriptions
                .insert(self.next_subscription_id, Subscription::new(View { user_id: self.user_id, ..view }));
            self.next_subscription_id += 1;
        }
        self.request_subscriptions(first_id);
    }

    pub fn subscribe_at_random(&mut self, cluster: &mut Cluster) {
        let (random, config) = (&mut cluster.network.random, &cluster.config);
        let count = random.random_range(1..=3).min(SUBSCRIPTION_COUNT_MAX.saturating_sub(self.subscriptions.len()));
        let user_id = self.user_id;
        self.subscribe((0..count).map(|_| View::generate(user_id, config, random)));
    }

    pub fn request_sync(&mut self, version: Version) {
        if let Some(connection) = &mut self.connection {
            connection.syncs.insert(version);
            self.outbox.push(ClientMessage::Sync { version });
        }
    }

    /// Stops expecting answers to `sync`, whose versions a restored log may never reach.
    pub fn forget_syncs(&mut self) {
        self.connection.iter_mut().for_each(|connection| connection.syncs.clear());
    }

    pub fn disconnect(&mut self, cluster: &mut Cluster) {
        if let Some((gateway, id)) = self.get_gateway(cluster) {
            gateway.handle_client_closed(id);
            gateway.get_transport_mut().remove_socket(id);
        }
        self.connection = None;
        self.outbox.clear();
        self.subscriptions.values_mut().for_each(|subscription| subscription.is_active = false);
    }

    /// Returns why the tab does not show the log's head, if it does not.
    pub fn find_staleness(&self, rules: &Rules<'_>) -> Option<String> {
        let Some(connection) = &self.connection else { return Some("it is not connected".to_owned()) };
        let find_error = |subscription: &Subscription| match subscription.is_active {
            true => rules.find_result_error(subscription.view, rules.history.get_head_id(), &subscription.list_rows()),
            false => Some(format!("{:?} with {:?} is not answered", subscription.view, subscription.token)),
        };
        let mut syncs = connection.syncs.iter().filter(|version| Some(**version) > connection.version);
        let sync_error = || syncs.next().map(|version| format!("the sync to {version} is not answered"));
        let stale_error = || connection.stale_cause.map(|cause| format!("the connection is stale: {cause:?}"));
        let error = self.subscriptions.values().find_map(find_error).or_else(sync_error).or_else(stale_error)?;
        Some(format!("at {:?} on node {}, {error}", connection.version, connection.socket.node))
    }

    pub fn run_tick(&mut self, cluster: &mut Cluster, rules: &Rules<'_>, actions_per_second: f64) {
        if self.connection.is_none() && self.offline_until <= rules.now {
            self.connect(cluster);
        }
        let is_stalled = rules.now < self.stalled_until;
        let Some((gateway, id)) = self.get_gateway(cluster) else { return self.disconnect(cluster) };
        let socket = gateway.get_transport_mut().get_socket_mut(id);
        socket.is_full = is_stalled;
        if is_stalled {
            return;
        }
        let (messages, termination) = (std::mem::take(&mut socket.messages), socket.termination.take());
        let is_blocked = socket.is_blocked;
        for message in messages {
            cluster.network.add_to_trace(&message);
            self.handle_message(rules, &message);
        }
        self.connection.iter_mut().for_each(|connection| connection.read_at = rules.now);
        match termination {
            Some(Termination::Reconnect(_)) => return self.disconnect(cluster),
            Some(termination) => panic!("unjustified error: the gateway ended a connection with {termination:?}"),
            None if is_blocked || !self.outbox.is_empty() => self.send_messages(cluster),
            None => {}
        }
        if cluster.network.random.random_bool(actions_per_second * TICK_INTERVAL.as_secs_f64()) {
            self.act_at_random(cluster, rules);
        }
    }

    fn act_at_random(&mut self, cluster: &mut Cluster, rules: &Rules<'_>) {
        let random = &mut cluster.network.random;
        match random.random_range(0..10) {
            0..4 => self.subscribe_at_random(cluster),
            4..6 => {
                let ids: Vec<_> = self.subscriptions.keys().copied().choose(random).into_iter().collect();
                self.subscriptions.retain(|id, _| !ids.contains(id));
                self.unsubscribed_ids.extend(&ids);
                self.outbox.push(ClientMessage::Unsubscribe { ids });
            }
            6..8 => {
                let records = rules.history.list_record_ancestors(rules.history.get_head_id());
                self.request_sync(records.take(5).choose(random).expect("the origin exists").point.version);
            }
            _ => self.disconnect(cluster),
        }
    }

    fn get_gateway<'a>(&self, cluster: &'a mut Cluster) -> Option<(&'a mut Gateway<Sockets>, ConnectionId)> {
        let socket = self.connection.as_ref()?.socket;
        Some((socket.get_gateway(cluster)?, socket.id))
    }

    fn connect(&mut self, cluster: &mut Cluster) {
        self.offline_until = cluster.network.now + cluster.network.random.random_range(1..30) * TICK_INTERVAL;
        let node = self.gateway_node.unwrap_or_else(|| cluster.choose_node(Role::Gateway));
        let start_count = cluster.hosts[node].start_count;
        let Some((Process::Gateway(gateway), endpoint)) = cluster.access_process(node) else { return };
        let Ok(id) = gateway.open_connection(&endpoint) else { return };
        tracing::debug!(node, ?id, "connected");
        self.connection = Some(Connection {
            socket: SocketAddress { node, start_count, id },
            version: None,
            syncs: BTreeSet::new(),
            stale_cause: None,
            read_at: cluster.network.now,
            translator: CompactTranslator::default(),
        });
        self.statistics.connection_count += 1;
        let reset_differences = (self.user_id as u64 + self.statistics.connection_count).is_multiple_of(2);
        let is_suspension_turn = (self.user_id as u64 + self.statistics.connection_count / 2).is_multiple_of(2);
        let suspension = self.accepts_suspension.unwrap_or(is_suspension_turn);
        self.outbox = vec![ClientMessage::Hello {
            token: sign_token(self.user_id),
            reset_differences,
            suspension,
            outcome_unknown: true,
            move_count: None,
            compact: self.is_compact,
        }];
        self.request_subscriptions(0);
        self.send_messages(cluster);
    }

    /// Sends one `subscribe` for the subscriptions from `first_id` on.
    fn request_subscriptions(&mut self, first_id: u64) {
        let Some(connection) = &self.connection else { return };
        let create_request = |(&id, subscription): (&u64, &mut Subscription)| {
            subscription.minimum_version = connection.version.unwrap_or(Version::INITIAL);
            subscription.create_request(id)
        };
        let subscriptions: Vec<_> = self.subscriptions.range_mut(first_id..).map(create_request).collect();
        if !subscriptions.is_empty() {
            self.outbox.push(ClientMessage::Subscribe { subscriptions });
        }
    }

    fn send_messages(&mut self, cluster: &mut Cluster) {
        let Some(Connection { socket: SocketAddress { node, id, .. }, .. }) = self.connection else { return };
        let Some((Process::Gateway(gateway), endpoint)) = cluster.access_process(node) else { return };
        if std::mem::take(&mut gateway.get_transport_mut().get_socket_mut(id).is_blocked) {
            gateway.handle_client_writable(id);
        }
        for message in self.outbox.drain(..) {
            let text = serde_json::to_string(&message).expect("a message is serializable");
            tracing::debug!(sent = %text);
            gateway.handle_client_message(&endpoint, id, &text);
        }
    }

    fn handle_message(&mut self, rules: &Rules<'_>, text: &[u8]) {
        tracing::debug!(received = %String::from_utf8_lossy(text));
        let connection = self.connection.as_mut().expect("a message comes from a connection");
        let old_version = connection.version;
        let message = match is_binary_message(text) {
            true => connection.translator.translate_message(text, &self.subscriptions),
            false => serde_json::from_slice(text).expect("a server message is valid"),
        };
        match message {
            ServerMessage::Update { version, results } => {
                assert!(Some(version) > old_version, "version order: update at {version} follows {old_version:?}");
                self.apply_results(rules, version, &results, false);
            }
            ServerMessage::Subscribed { version, results } => {
                let has_active = self.subscriptions.values().any(|subscription| subscription.is_active);
                let is_ordered = if has_active { Some(version) == old_version } else { Some(version) >= old_version };
                assert!(is_ordered, "version order: subscribed at {version} follows {old_version:?}");
                self.apply_results(rules, version, &results, true);
            }
            ServerMessage::OutcomeUnknown { version } => {
                rules.check_unknown_outcome(version);
                connection.syncs.remove(&version);
            }
            ServerMessage::Rewound { version } => {
                rules.check_rewound(version);
                connection.syncs.remove(&version);
            }
            ServerMessage::Error { id: Some(id), code, .. } => {
                match self.subscriptions.remove(&id) {
                    Some(subscription) => rules.check_error(subscription.view, subscription.minimum_version, &code),
                    None => assert!(self.unsubscribed_ids.contains(&id), "error {code} for ended subscription {id}"),
                }
                *self.statistics.error_counts.entry(code).or_default() += 1;
            }
            ServerMessage::Stale(staleness) => {
                let old_cause = connection.stale_cause.replace(staleness.cause);
                assert_ne!(old_cause, connection.stale_cause, "duplicate: the cause of `stale` has not changed");
                self.statistics.stale_count += 1;
            }
            ServerMessage::Current => {
                assert!(connection.stale_cause.take().is_some(), "duplicate: `current`");
                for subscription in self.subscriptions.values().filter(|subscription| subscription.is_active) {
                    rules.check_current_rows(subscription.view, &subscription.list_rows(), connection.read_at);
                }
            }
            ServerMessage::Suspended { id, .. } => {
                self.subscriptions.entry(id).and_modify(|subscription| subscription.is_active = false);
                self.statistics.suspension_count += 1;
            }
            message => panic!("unjustified error: {message:?}"),
        }
    }

    /// Moves every active subscription to `version`, and checks it there.
    fn apply_results(&mut self, rules: &Rules<'_>, version: Version, results: &[SubscriptionResult], is_first: bool) {
        let connection = self.connection.as_mut().expect("a message comes from a connection");
        connection.version = Some(version);
        if connection.stale_cause.is_none() {
            rules.check_current_version(version, connection.read_at);
        }
        let mut results_by_id = BTreeMap::new();
        for result in results.iter().filter(|result| !self.unsubscribed_ids.contains(&result.id)) {
            assert!(results_by_id.insert(result.id, result).is_none(), "duplicate: two results for id {}", result.id);
            let subscription = self.subscriptions.get_mut(&result.id);
            let subscription = subscription.unwrap_or_else(|| panic!("result for an ended subscription: {result:?}"));
            assert!(subscription.is_active != is_first, "duplicate or missing first result: {result:?}");
            if is_first {
                check_first_result(subscription.token.as_ref(), version, result);
                subscription.is_active = true;
            }
        }
        for (id, subscription) in self.subscriptions.iter_mut().filter(|(_, subscription)| subscription.is_active) {
            let (result, old_rows) = (results_by_id.get(id).copied(), subscription.list_rows());
            result.inspect(|result| subscription.apply_result(result, self.is_compact));
            let rows = subscription.list_rows();
            let (view, reset) = (subscription.view, result.and_then(|result| result.reset));
            let record = match subscription.token {
                Some(ResumeToken { version: old_version, .. }) => rules.check_transition(
                    &Transition { view, old_version, old_rows: &old_rows, new_version: version, reset },
                    &rows,
                ),
                None => rules.check_result(view, version, &rows),
            };
            let handle = result.and_then(|result| result.handle.clone());
            let handle =
                handle.or(subscription.token.take().map(|token| token.handle)).expect("a first result has a handle");
            subscription.token = Some(ResumeToken { handle, version });
            subscription.minimum_version = version;
            self.statistics.count_result(result, is_first, rules.now - rules.history.records[record].committed_at);
        }
    }
}

fn check_first_result(token: Option<&ResumeToken>, version: Version, result: &SubscriptionResult) {
    assert!(result.columns.is_some(), "first result without columns: {result:?}");
    let Some(token) = token else {
        return assert!(!result.resumed && result.reset.is_none(), "forbidden reset: no token was sent for {result:?}");
    };
    assert!(result.resumed != result.reset.is_some(), "a token must be either resumed or reset: {result:?}");
    let is_empty = result.insert.is_empty() && result.update.is_empty() && result.delete.is_empty();
    let is_ordered = if result.resumed && is_empty { version >= token.version } else { version > token.version };
    assert!(
        is_ordered || result.reset == Some(ResetReason::UnknownHistory),
        "version order: {token:?} is answered at {version} by {result:?}"
    );
}

impl TabStatistics {
    fn count_result(&mut self, result: Option<&SubscriptionResult>, is_first: bool, delay: Duration) {
        self.checked_result_count += 1;
        let Some(result) = result else { return };
        self.received_result_count += 1;
        self.resume_count += u64::from(result.resumed);
        if let Some(reason) = result.reset {
            let encoding = if result.difference { " as a difference" } else { "" };
            *self.reset_counts.entry(format!("{reason:?}{encoding}")).or_default() += 1;
        }
        if !is_first {
            self.delay_max = self.delay_max.max(delay);
        }
    }
}
