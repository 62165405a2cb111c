//! The SWIM state machine of one node, and the merging of whole member lists. No I/O and no clock.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::num::{NonZeroU8, NonZeroUsize};
use std::time::{Duration, Instant};

use foca::{AccumulatingRuntime, Codec, Foca, NoCustomBroadcast, OwnedNotification, PeriodicParams, Runtime, State};
use livejoin_cluster::Role;
use livejoin_protocol::versioning::{ProtocolRange, ProtocolVersion};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::identity::{GossipCodec, Identity, NodeState};
use super::starts::StartHistory;

/// Fits an Ethernet frame, with the authentication tag and some encapsulation.
pub(super) const DATAGRAM_BYTES_MAX: usize = 1350;

const PROBE_INTERVAL: Duration = Duration::from_millis(500);
const PROBE_TIMEOUT: Duration = Duration::from_millis(200);
const SUSPICION_TIMEOUT: Duration = Duration::from_millis(1500);
const TOMBSTONE_LIFETIME: Duration = Duration::from_secs(60);
/// Applies only while there are updates to spread, so that an idle node does not wake for it.
const GOSSIP_INTERVAL: Duration = Duration::from_millis(100);

/// A node with its SWIM state and incarnation. An entry in state `Down` is a tombstone.
pub(super) type Entry = foca::Member<Identity>;

enum Timer {
    Swim(foca::Timer<Identity>),
    Gossip,
    /// Accepts a tombstone from a seed's list, unless the node has refuted it.
    ConfirmDown(Entry),
}

pub(super) struct Gossip {
    swim: Foca<Identity, GossipCodec, SmallRng, NoCustomBroadcast>,
    codec: GossipCodec,
    /// The version of `codec` when this node last announced its identity.
    announced_version: ProtocolVersion,
    output: AccumulatingRuntime<Identity>,
    /// Keyed by deadline and insertion number.
    timers: BTreeMap<(Instant, u64), Timer>,
    timer_count: u64,
    is_gossip_scheduled: bool,
    has_changed: bool,
    start_history: StartHistory,
}

impl Gossip {
    pub fn new(identity: Identity, range: ProtocolRange, seed: u64) -> Self {
        let config = foca::Config {
            probe_period: PROBE_INTERVAL,
            probe_rtt: PROBE_TIMEOUT,
            suspect_to_down_after: SUSPICION_TIMEOUT,
            remove_down_after: Some(TOMBSTONE_LIFETIME),
            max_transmissions: const { NonZeroU8::new(12).unwrap() },
            max_packet_size: const { NonZeroUsize::new(DATAGRAM_BYTES_MAX).unwrap() },
            // With these two, a node that was wrongly declared down learns of it and rejoins.
            notify_down_members: true,
            periodic_announce_to_down_members: Some(PeriodicParams {
                frequency: Duration::from_secs(1),
                num_members: NonZeroUsize::MIN,
            }),
            ..foca::Config::simple()
        };
        let codec = GossipCodec::new(range);
        Self {
            swim: Foca::new(identity, config, SmallRng::seed_from_u64(seed), codec.clone()),
            announced_version: codec.get_version(),
            codec,
            output: AccumulatingRuntime::new(),
            timers: BTreeMap::new(),
            timer_count: 0,
            is_gossip_scheduled: false,
            has_changed: true,
            start_history: StartHistory::default(),
        }
    }

    pub fn get_identity(&self) -> &Identity {
        self.swim.identity()
    }

    /// Includes this node and the suspected ones.
    pub fn list_live_nodes(&self) -> impl Iterator<Item = &Identity> {
        self.swim.iter_members().map(Entry::id).chain([self.get_identity()])
    }

    /// Covers the other nodes.
    pub fn get_start_history(&self) -> &StartHistory {
        &self.start_history
    }

    pub fn inherit_failures(&mut self, now: Instant, failures: impl IntoIterator<Item = (String, Option<Role>)>) {
        // The history needs all members first, or it would take one of them for a replacement.
        self.poll(now);
        failures.into_iter().for_each(|(name, role)| self.start_history.inherit_failure(name, role, now));
    }

    pub fn get_node_count(&self) -> usize {
        self.swim.num_members() + 1
    }

    /// Returns whether no update is left to spread.
    pub fn is_idle(&self) -> bool {
        self.swim.updates_backlog() == 0
    }

    /// Returns whether the live nodes have changed since the last call.
    pub fn take_change_flag(&mut self) -> bool {
        std::mem::take(&mut self.has_changed)
    }

    pub fn set_state(&mut self, state: NodeState) {
        if self.get_identity().state != state {
            self.replace_identity(state, self.get_identity().generation + 1);
        }
    }

    pub fn set_public_host(&mut self, public_host: Option<String>) {
        let generation = self.get_identity().generation + 1;
        let identity = Identity { public_host, generation, ..self.get_identity().clone() };
        log_error(self.swim.change_identity(identity, &mut self.output));
    }

    fn replace_identity(&mut self, state: NodeState, generation: u64) {
        let identity = Identity { state, generation, ..self.get_identity().clone() };
        log_error(self.swim.change_identity(identity, &mut self.output));
        self.has_changed = true;
    }

    /// Encodes later gossip at `version`, the cluster version of a log server.
    pub fn set_version(&mut self, version: ProtocolVersion) {
        self.codec.set_version(version);
        self.announce_version();
    }

    /// Announces the identity again after the version has risen, since the peers' copies lack the new fields.
    fn announce_version(&mut self) {
        if std::mem::replace(&mut self.announced_version, self.codec.get_version()) < self.codec.get_version() {
            self.replace_identity(self.get_identity().state, self.get_identity().generation + 1);
        }
    }

    /// Tells every member directly. One that missed the gossip would take the shutdown for a failure.
    pub fn leave_cluster(&mut self) {
        let mut output = AccumulatingRuntime::new();
        log_error(self.swim.leave_cluster(&mut output));
        let Some((_, datagram)) = output.to_send() else { return };
        let mut body = &datagram[..];
        let header = self.codec.decode_header(&mut body).expect("this codec has encoded the header");
        for member in self.swim.iter_members().map(Entry::id) {
            self.output.send_to(member.clone(), &self.codec.encode_datagram(header.clone(), member, body));
        }
    }

    pub fn handle_datagram(&mut self, datagram: &[u8]) {
        let readdressed = self.readdress_probe(datagram);
        log_error(self.swim.handle_data(readdressed.as_deref().unwrap_or(datagram), &mut self.output));
    }

    /// foca ignores a probe of this node's earlier identity, so a peer that missed a state change would declare the
    /// node down. The answer to the readdressed probe gives that peer the current identity instead.
    fn readdress_probe(&mut self, mut datagram: &[u8]) -> Option<Vec<u8>> {
        let header = self.codec.decode_header(&mut datagram).ok()?;
        let identity = self.get_identity();
        let is_stale = header.dst.id == identity.id && header.dst.generation < identity.generation;
        if !is_stale || !matches!(header.message, foca::Message::Ping(_)) {
            return None;
        }
        Some(self.codec.encode_datagram(header, identity, datagram))
    }

    /// Fires the timers that are due, and returns the next deadline. Call it after every input.
    pub fn poll(&mut self, now: Instant) -> Option<Instant> {
        while let Some(entry) = self.timers.first_entry().filter(|entry| entry.key().0 <= now) {
            let timer = entry.remove();
            self.handle_timer(timer);
        }
        self.announce_version();
        // A change of identity stops foca's probes until its next list of updates, even an empty one.
        self.apply_entries([], false);
        while let Some((delay, timer)) = self.output.to_schedule() {
            self.schedule_timer(now + delay, Timer::Swim(timer));
        }
        while let Some(notification) = self.output.to_notify() {
            self.has_changed = true;
            match notification {
                OwnedNotification::MemberUp(member) => self.start_history.record_member(member, now),
                // The new identity may be a tombstone.
                OwnedNotification::Rename(_, member) => {
                    self.start_history.record_member(member.clone(), now);
                    if self.list_live_nodes().all(|node| node.id != member.id) {
                        self.start_history.record_departure(&member.name, member.state, now);
                    }
                }
                OwnedNotification::MemberDown(member) => {
                    self.start_history.record_departure(&member.name, member.state, now)
                }
                _ => {}
            }
        }
        if !self.is_idle() && self.swim.num_members() > 0 && !self.is_gossip_scheduled {
            self.is_gossip_scheduled = true;
            self.schedule_timer(now + GOSSIP_INTERVAL, Timer::Gossip);
        }
        self.timers.first_key_value().map(|((deadline, _), _)| *deadline)
    }

    pub fn poll_datagram(&mut self) -> Option<(SocketAddr, bytes::Bytes)> {
        self.output.to_send().map(|(destination, datagram)| (destination.address, datagram))
    }

    fn schedule_timer(&mut self, deadline: Instant, timer: Timer) {
        self.timer_count += 1;
        self.timers.insert((deadline, self.timer_count), timer);
    }

    fn handle_timer(&mut self, timer: Timer) {
        match timer {
            Timer::Swim(timer) => log_error(self.swim.handle_timer(timer, &mut self.output)),
            Timer::Gossip => {
                self.is_gossip_scheduled = false;
                log_error(self.swim.gossip(&mut self.output));
            }
            Timer::ConfirmDown(suspect) => {
                if self.swim.iter_members().any(|entry| *entry == suspect) {
                    self.apply_entries([Entry::down(suspect.id().clone())], false);
                }
            }
        }
    }

    fn apply_entries(&mut self, entries: impl IntoIterator<Item = Entry>, should_broadcast: bool) {
        log_error(self.swim.apply_many(entries.into_iter(), should_broadcast, &mut self.output));
    }

    /// Is equal on nodes that know the same live nodes.
    pub fn compute_digest(&self) -> u64 {
        let hash_node = |node: &Identity| xxh3_64_with_seed(&node.generation.to_le_bytes(), node.id);
        self.list_live_nodes().map(hash_node).fold(0, u64::wrapping_add)
    }

    /// On a seed: admits `client`, and returns all entries unless the client's `digest` matches.
    pub fn answer_sync(&mut self, client: Identity, digest: u64) -> Option<Vec<Entry>> {
        self.apply_entries([Entry::alive(client)], true);
        let own_entry = Entry::alive(self.get_identity().clone());
        (digest != self.compute_digest())
            .then(|| self.swim.iter_membership_state().cloned().chain([own_entry]).collect())
    }

    /// Merges the answer of a seed. Returns the live nodes that the seed lacks, for its `merge_missing_entries`.
    pub fn merge_seed_entries(&mut self, now: Instant, seed_entries: Vec<Entry>) -> Vec<Entry> {
        let mut unmatched: FxHashMap<u64, Entry> =
            self.swim.iter_members().map(|entry| (entry.id().id, entry.clone())).collect();
        let (mut missing, mut updates, mut suspects) = (Vec::new(), Vec::new(), Vec::new());
        for remote in seed_entries {
            let is_tombstone = remote.state() == State::Down;
            match unmatched.remove(&remote.id().id) {
                None if remote.id().id == self.get_identity().id => missing.extend(self.refute_entry(&remote)),
                Some(local) if local.id().generation > remote.id().generation => missing.push(local),
                // The seed may itself have been partitioned away, so the node gets the chance to refute.
                Some(local) if is_tombstone => {
                    suspects.push(Entry::new(local.id().clone(), local.incarnation(), State::Suspect))
                }
                Some(local) if local.id() == remote.id() => {}
                _ if is_tombstone => {}
                _ => updates.push(remote),
            }
        }
        for suspect in &suspects {
            self.schedule_timer(now + SUSPICION_TIMEOUT, Timer::ConfirmDown(suspect.clone()));
        }
        self.apply_entries(updates, false);
        self.apply_entries(suspects, true);
        missing.extend(unmatched.into_values());
        missing
    }

    /// Returns a new entry for this node if `remote` declares it down, or outranks it because the wall clock went back.
    fn refute_entry(&mut self, remote: &Entry) -> Option<Entry> {
        let (identity, generation) = (self.get_identity(), remote.id().generation);
        if generation < identity.generation || (remote.id() == identity && remote.state() != State::Down) {
            return None;
        }
        if remote.id().address != identity.address && remote.state() != State::Down {
            tracing::warn!(name = identity.name, other_address = %remote.id().address, "another node has this node's name");
        }
        self.replace_identity(identity.state, generation + 1);
        Some(Entry::alive(self.get_identity().clone()))
    }

    pub fn merge_missing_entries(&mut self, entries: Vec<Entry>) {
        self.apply_entries(entries, true);
    }
}

/// foca's errors concern one datagram or one probe, and leave it consistent.
fn log_error(result: Result<(), foca::Error>) {
    if let Err(error) = result {
        tracing::debug!(%error, "gossip error");
    }
}
