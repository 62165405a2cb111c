//! The interface that lets the real runtime and the simulation drive the same state machines.

use std::time::{Duration, Instant};

use livejoin_protocol::versioning::ProtocolVersion;
use livejoin_protocol::{Address, Message};
use serde::{Deserialize, Serialize};

/// The lowest limit on a link's queue for which a node may wait. Smaller writes are not followed by a poll.
pub const PACED_QUEUE_BYTES_MIN: usize = 64 << 10;

/// Identifies a link within one process. Never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u64);

/// Why a node does not raise the cluster version.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum UpgradeError {
    /// The same request can succeed later, or on another node.
    Unavailable(&'static str),
    /// The message names the deployed queries that the new cluster version refuses.
    RefusedQueries(String),
}

/// A message that tells the nodes at `addresses` that this one is working. They must not answer it.
#[derive(Clone, Debug, PartialEq)]
pub struct Keepalive {
    pub addresses: Vec<Address>,
    pub message: Message,
}

/// The only access of a state machine to time and to other nodes. No method blocks or calls back into the node.
pub trait Environment {
    /// Returns monotonic time. It may decide when to send or whom to ask, never what is promised.
    fn get_time(&self) -> Instant;

    /// Returns the wall clock, which may jump.
    fn get_unix_time_us(&self) -> u64;

    /// Returns an upper bound on the time that `get_time` has missed since the start, as while the machine was suspended.
    fn get_suspended_duration(&self) -> Duration {
        Duration::ZERO
    }

    /// Starts to connect. Messages can be sent at once; a failure arrives as [`Node::handle_link_closed`].
    fn open_link(&mut self, address: &Address) -> LinkId;

    /// Queues `message`, or drops it if `link` is closed. A link whose queue exceeds its byte limit is closed.
    fn send_message(&mut self, link: LinkId, message: Message);

    /// Closes `link` and drops its queue. The node gets no further call for it.
    fn close_link(&mut self, link: LinkId);

    /// Sets what is sent about every 100 ms, on separate links, while a long call of the node does work. An environment
    /// whose time stands still during a call sends nothing.
    fn set_keepalive(&mut self, _keepalive: Option<Keepalive>) {}

    /// Returns whether the peer's machine has accepted a link from `open_link`, whose handshake then takes several more round
    /// trips. It is always false in an environment without a handshake.
    fn is_link_accepted(&self, _link: LinkId) -> bool {
        false
    }

    /// Returns when `link` last received bytes of a message that they did not complete. A silence timeout must count
    /// them, or it closes a slow link within every large message. An environment that transfers messages at once has none.
    fn get_partial_receive_time(&self, _link: LinkId) -> Option<Instant> {
        None
    }

    /// Returns the bytes that `link` has received, including those of an incomplete message.
    fn get_received_bytes(&self, _link: LinkId) -> u64 {
        0
    }

    /// Returns whether more bytes have arrived on `link` than one round reads, so that this node, not its peer, is behind.
    fn has_unread_input(&self, _link: LinkId) -> bool {
        false
    }

    /// Returns whether `get_partial_receive_time` is less than `period` ago.
    fn is_receiving(&self, link: LinkId, period: Duration) -> bool {
        self.get_partial_receive_time(link).is_some_and(|time| self.get_time() < time + period)
    }

    /// Returns the bytes queued on `link`. The node is polled when a queue that has reached `PACED_QUEUE_BYTES_MIN` drains.
    fn get_queued_bytes(&self, link: LinkId) -> usize;
}

/// A role's state machine. Its behavior is a deterministic function of its seed and of these calls.
pub trait Node {
    /// Applies one message. An accepted link first appears here. Output is best left to `poll`, which batches it.
    fn handle_message(&mut self, environment: &mut dyn Environment, link: LinkId, message: Message);

    /// Reports that `link` failed or that the peer closed it. A silent link is not reported: nodes watch their own.
    fn handle_link_closed(&mut self, environment: &mut dyn Environment, link: LinkId);

    /// Replaces the list of live engines, sorted by name. Lists of different nodes may disagree.
    fn handle_members(&mut self, _environment: &mut dyn Environment, _members: &[Member]) {}

    /// Does a bounded amount of work, fires timers and sends output. Called after every batch of inputs and at the
    /// returned deadline. A deadline that is not in the future asks for another call after pending input is read.
    fn poll(&mut self, environment: &mut dyn Environment) -> Instant;

    /// Returns whether the node has caught up, so that others may give it work.
    fn is_ready(&self) -> bool;

    /// Returns whether it is safe to take down another node, which is what operators are told.
    fn can_replace_peer(&self) -> bool {
        self.is_ready()
    }

    /// Starts a graceful shutdown. The process exits once `is_drained` holds, or once the drain times out.
    fn start_draining(&mut self, _environment: &mut dyn Environment) {}

    fn is_drained(&self) -> bool {
        true
    }

    /// Returns the work that a drain has yet to hand over, in any unit.
    fn count_undrained_work(&self) -> usize {
        0
    }

    /// On a log server, returns the protocol version of the committed application. Its handshakes announce that.
    fn get_application_version(&self) -> Option<ProtocolVersion> {
        None
    }

    /// Makes the active writer deploy its application at the cluster version `version`, unless that is reached.
    fn request_cluster_version(&mut self, _version: ProtocolVersion) -> Result<(), UpgradeError> {
        Err(UpgradeError::Unavailable("this node is not a writer"))
    }

    /// Returns the role's part of the operator's view.
    fn get_status(&self, environment: &dyn Environment) -> serde_json::Value;
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GatewayMember {
    pub node: Member,
    /// The host of the URL by which clients reach it, if it is known.
    pub public_host: Option<String>,
}

/// An engine or a gateway, as membership announces it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// Stable across restarts. Placement hashes it.
    pub name: String,
    /// The replicas of a partition are in different zones where possible, and else on different machines.
    pub zone: String,
    pub machine: String,
    pub address: Address,
    pub state: MemberState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MemberState {
    /// `Node::is_ready` has not held yet: the engine is loading the partitions that it will own.
    Joining,
    Ready,
    /// The engine is shutting down, and gateways move its views to other replicas.
    Draining,
}
