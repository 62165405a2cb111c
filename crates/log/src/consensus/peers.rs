//! The links between this server and the other log servers.

use std::time::{Duration, Instant};

use livejoin_cluster::{Environment, LinkHealth, LinkId, LinkKind, LinkStatus, RECONNECT_DELAY};
use livejoin_protocol::record::{LogId, LogTopology};
use livejoin_protocol::replication::{RepairProgress, ReplicationMessage, VoterRegistry};

use crate::LogConfig;

const PING_INTERVAL: Duration = Duration::from_millis(250);
/// Raft messages are dropped while a link's queue is above this; Raft repeats them.
const QUEUED_BYTES_MAX: usize = 32 << 20;

#[derive(Default)]
struct Peer {
    outbound_link: Option<LinkHealth>,
    /// Whether `outbound_link` is established, and was responsive at its last ping or message.
    is_answering: bool,
    /// Whether a response has arrived since `forget_responses`.
    has_responded: bool,
    /// The time of the next ping or connection attempt.
    due_at: Option<Instant>,
    inbound_link: Option<LinkId>,
    /// Of the process that opened `inbound_link`.
    incarnation: Option<u64>,
    /// Of the process that answers at the peer's configured address.
    answering_incarnation: Option<u64>,
    /// Between two voters: that of the only process that takes part in Raft under the peer's index.
    registered_incarnation: Option<u64>,
    /// From its newest `Pong`.
    progress: RepairProgress,
}

impl Peer {
    fn get_outbound_link(&self) -> Option<LinkId> {
        self.outbound_link.map(|link| link.get_id())
    }
}

pub struct Peers {
    /// Indexed by server index. This server's own entry has only its `progress`.
    peers: Vec<Peer>,
    pub own_incarnation: u64,
}

/// Further shards repeat the replicas of these.
fn list_distinct_shards(topology: &LogTopology) -> impl Iterator<Item = u32> {
    0..topology.shard_count.min(topology.servers.len() as u32)
}

impl Peers {
    pub fn new(config: &LogConfig, own_incarnation: u64) -> Self {
        Self { peers: config.topology.servers.iter().map(|_| Peer::default()).collect(), own_incarnation }
    }

    /// `log_id` and `registry` are those of `ReplicationMessage::Ping`. Returns the inbound links that need an unrequested
    /// `Pong`, because the peer's pings may be queued behind a message that is still arriving.
    pub fn maintain_links(
        &mut self,
        environment: &mut dyn Environment,
        config: &LogConfig,
        log_id: Option<LogId>,
        registry: Option<VoterRegistry>,
    ) -> Vec<LinkId> {
        let now = environment.get_time();
        let mut receiving_links = Vec::new();
        for (server_index, peer) in self.peers.iter_mut().enumerate() {
            if server_index == config.server_index || peer.due_at.is_some_and(|time| now < time) {
                continue;
            }
            let is_receiving = |link: &LinkId| environment.is_receiving(*link, PING_INTERVAL);
            receiving_links.extend(peer.inbound_link.filter(is_receiving));
            if let Some(link) = &mut peer.outbound_link {
                link.exclude_own_pause(peer.due_at.map_or(Duration::ZERO, |time| now - time), now);
                link.observe_transport(environment);
            }
            if let Some(link) = peer.outbound_link.take_if(|link| link.get_status(now) == LinkStatus::Expired) {
                environment.close_link(link.get_id());
            }
            let link = peer.outbound_link.get_or_insert_with(|| {
                peer.answering_incarnation = None;
                let link = environment.open_link(&config.topology.servers[server_index]);
                let hello = ReplicationMessage::Hello {
                    server_index: config.server_index,
                    incarnation: self.own_incarnation,
                    recipient_index: server_index,
                };
                environment.send_message(link, hello.into());
                LinkHealth::new(link, LinkKind::Requests, now)
            });
            environment.send_message(link.get_id(), ReplicationMessage::Ping { log_id, registry }.into());
            link.record_request(now);
            peer.is_answering = link.is_established() && link.get_status(now) == LinkStatus::Responsive;
            peer.due_at = Some(now + PING_INTERVAL);
        }
        receiving_links
    }

    /// Returns whether another process than `incarnation` answers at the address of `server_index`.
    pub fn has_other_process(&self, server_index: usize, incarnation: u64) -> bool {
        self.get_live_link(server_index).is_some()
            && self.peers[server_index].answering_incarnation.is_some_and(|answering| answering != incarnation)
    }

    pub fn set_answering_incarnation(&mut self, server_index: usize, incarnation: u64) {
        self.peers[server_index].answering_incarnation = Some(incarnation);
    }

    /// Returns whether that is a change.
    pub fn set_registered_incarnation(&mut self, server_index: usize, incarnation: u64) -> bool {
        self.peers[server_index].registered_incarnation.replace(incarnation) != Some(incarnation)
    }

    /// Makes `link` the only one on which the peer is heard. Returns its previous link, and whether it has restarted.
    pub fn handle_hello(&mut self, link: LinkId, server_index: usize, incarnation: u64) -> (Option<LinkId>, bool) {
        let peer = &mut self.peers[server_index];
        if peer.outbound_link.is_none() {
            peer.due_at = None;
        }
        (peer.inbound_link.replace(link), peer.incarnation.replace(incarnation) != Some(incarnation))
    }

    pub fn handle_link_closed(&mut self, link: LinkId, now: Instant) {
        for peer in &mut self.peers {
            peer.inbound_link.take_if(|inbound_link| *inbound_link == link);
            if peer.outbound_link.take_if(|outbound_link| outbound_link.get_id() == link).is_some() {
                peer.due_at = Some(now + RECONNECT_DELAY);
            }
        }
    }

    pub fn list_links(&self) -> impl Iterator<Item = LinkId> {
        self.peers.iter().flat_map(|peer| peer.get_outbound_link().into_iter().chain(peer.inbound_link))
    }

    /// Returns the peer that opened `link`.
    pub fn find_requester(&self, link: LinkId) -> Option<usize> {
        self.peers.iter().position(|peer| peer.inbound_link == Some(link))
    }

    /// Notes that a response arrived on `link`, and returns the peer to which this server opened it.
    pub fn note_response(&mut self, link: LinkId, now: Instant) -> Option<usize> {
        let server_index = self.peers.iter().position(|peer| peer.get_outbound_link() == Some(link))?;
        let peer = &mut self.peers[server_index];
        peer.outbound_link.as_mut()?.record_message(now);
        peer.is_answering = true;
        peer.has_responded = true;
        Some(server_index)
    }

    /// Pings every peer at the next tick. Until its response, `has_responded` is false for it.
    pub fn forget_responses(&mut self) {
        for peer in &mut self.peers {
            peer.has_responded = false;
            peer.due_at = None;
        }
    }

    pub fn has_responded(&self, server_index: usize) -> bool {
        self.peers[server_index].has_responded
    }

    pub fn get_progress(&self, server_index: usize) -> RepairProgress {
        self.peers[server_index].progress
    }

    pub fn set_progress(&mut self, server_index: usize, progress: RepairProgress) {
        self.peers[server_index].progress = progress;
    }

    /// Returns the newest record index through which all other replicas of this server's shards hold every part.
    pub fn find_complete_index(&self, config: &LogConfig) -> u64 {
        let shards = list_distinct_shards(&config.topology).filter(|shard| config.stores_shard(*shard));
        let replicas = shards.flat_map(|shard| config.topology.get_replicas(shard));
        let other_replicas = replicas.filter(|index| *index != config.server_index);
        other_replicas.map(|index| self.peers[index].progress.complete_index).min().unwrap_or(0)
    }

    /// Ignores a peer that does not answer, since it applies no records either.
    pub fn has_full_missing_list(&self, config: &LogConfig) -> bool {
        self.peers.iter().enumerate().any(|(index, peer)| {
            peer.progress.is_missing_list_full && (index == config.server_index || self.get_live_link(index).is_some())
        })
    }

    /// Returns the newest record index through which every shard has two replicas without a gap, so that one remains
    /// if a disk is lost. One suffices if all servers vote, since a committed record is then in the logs of two replicas.
    pub fn find_trimmable_index(&self, config: &LogConfig) -> u64 {
        let replica_count = if config.topology.servers.len() > config.get_voter_count() { 2 } else { 1 };
        let get_index = |shard| {
            let replicas = config.topology.get_replicas(shard);
            let mut gapless_indexes: Vec<_> = replicas.map(|index| self.peers[index].progress.gapless_index).collect();
            gapless_indexes.sort_unstable();
            gapless_indexes.into_iter().nth_back(replica_count - 1)
        };
        list_distinct_shards(&config.topology).filter_map(get_index).min().unwrap_or(0)
    }

    /// Returns the link for requests to a peer, if that peer answers on it.
    pub fn get_live_link(&self, server_index: usize) -> Option<LinkId> {
        let peer = &self.peers[server_index];
        peer.get_outbound_link().filter(|_| peer.is_answering)
    }

    /// Returns whether a request sent on `link` can still be answered.
    pub fn is_link_open(&self, link: LinkId) -> bool {
        self.peers.iter().any(|peer| peer.get_outbound_link() == Some(link))
    }

    /// Returns the process whose requests arrive, unless it is a voter that is superseded or not yet registered.
    pub fn get_incarnation(&self, server_index: usize) -> Option<u64> {
        self.peers.get(server_index)?.incarnation.filter(|incarnation| self.may_be_running(server_index, *incarnation))
    }

    /// Returns whether no other process than `incarnation` is known to have `server_index`.
    pub fn may_be_running(&self, server_index: usize, incarnation: u64) -> bool {
        self.peers.get(server_index).is_some_and(|peer| {
            [peer.incarnation, peer.registered_incarnation].into_iter().flatten().all(|known| known == incarnation)
        })
    }

    /// Sends a message that may be lost.
    pub fn send_message(&self, environment: &mut dyn Environment, server_index: usize, message: ReplicationMessage) {
        if let Some(link) = self.peers[server_index].get_outbound_link()
            && environment.get_queued_bytes(link) < QUEUED_BYTES_MAX
        {
            environment.send_message(link, message.into());
        }
    }
}
