//! What gossip says about a node, and its encoding.

use std::cell::Cell;
use std::io::Write;
use std::net::SocketAddr;
use std::rc::Rc;

use bytes::{Buf, BufMut};
use livejoin_cluster::Role;
use livejoin_protocol::versioning::{ProtocolRange, ProtocolVersion, run_with_version};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum NodeState {
    Joining,
    /// A joining engine that has seen no ready one. Placement counts it as ready as soon as any engine is, so that the
    /// first engine to finish a cold start is not assigned every partition.
    Bootstrapping,
    Ready,
    Draining,
}

/// Immutable: a node changes its state by announcing a new identity with a higher `generation`.
#[derive(Clone, Debug, Eq, Serialize, Deserialize)]
pub(crate) struct Identity {
    /// A hash of `name`, which makes foca's linear searches compare integers.
    #[serde(with = "postcard::fixint::le")]
    pub id: u64,
    /// Starts at the wall clock in microseconds, so that a restarted node replaces its predecessor.
    pub generation: u64,
    /// The first `generation` of this process.
    pub start_unix_time_us: u64,
    pub name: String,
    pub zone: String,
    pub machine: String,
    pub role: Role,
    pub address: SocketAddr,
    pub state: NodeState,
    /// See `GatewayMember::public_host`.
    pub public_host: Option<String>,
}

impl Identity {
    pub fn new(name: &str, zone: &str, machine: &str, role: Role, address: SocketAddr, generation: u64) -> Self {
        // Only an engine's readiness matters to other nodes.
        let state = if role == Role::Engine { NodeState::Joining } else { NodeState::Ready };
        Self {
            id: xxh3_64(name.as_bytes()),
            generation,
            start_unix_time_us: generation,
            name: name.into(),
            zone: zone.into(),
            machine: machine.into(),
            role,
            address,
            state,
            public_host: None,
        }
    }
}

/// A copy that has passed through an earlier protocol version lacks the newer fields, and is still the same identity.
impl PartialEq for Identity {
    fn eq(&self, other: &Self) -> bool {
        let get_key = |node: &Self| (node.id, node.generation, node.start_unix_time_us, node.address, node.state);
        get_key(self) == get_key(other)
    }
}

impl foca::Identity for Identity {
    type Addr = u64;

    fn renew(&self) -> Option<Self> {
        Some(Self { generation: self.generation + 1, ..self.clone() })
    }

    fn addr(&self) -> u64 {
        self.id
    }

    fn win_addr_conflict(&self, adversary: &Self) -> bool {
        self.generation > adversary.generation
    }
}

pub(super) fn encode_value(value: &impl Serialize, version: ProtocolVersion) -> Vec<u8> {
    run_with_version(version, || postcard::to_vec(value)).expect("gossip messages are serializable")
}

/// Encodes at the newest cluster version that this node has seen, since a datagram has no handshake. Each value starts with
/// its version, because foca keeps encoded updates for later datagrams. Clones share their version.
#[derive(Clone)]
pub(super) struct GossipCodec {
    range: ProtocolRange,
    version: Rc<Cell<ProtocolVersion>>,
    /// The highest version that is adopted from a peer.
    adopted_version_max: Rc<Cell<ProtocolVersion>>,
}

impl GossipCodec {
    pub fn new(range: ProtocolRange) -> Self {
        Self { range, version: Rc::new(Cell::new(range.min)), adopted_version_max: Rc::new(Cell::new(range.max)) }
    }

    pub fn get_version(&self) -> ProtocolVersion {
        self.version.get()
    }

    /// Takes the cluster version of a log server. A restore can lower it. The peers that have yet to learn of that
    /// must not raise it again, so only a log server then can.
    pub fn set_version(&self, version: ProtocolVersion) {
        let is_lowered = version < self.version.replace(version);
        self.adopted_version_max.set(if is_lowered { version } else { self.adopted_version_max.get().max(version) });
    }

    /// Returns a datagram for `destination`, from the header and the encoded `body` of one for another identity.
    pub fn encode_datagram(&self, header: foca::Header<Identity>, destination: &Identity, body: &[u8]) -> Vec<u8> {
        let (header, version) = (foca::Header { dst: destination.clone(), ..header }, self.get_version());
        [&encode_value(&(version, header), version), body].concat()
    }

    fn write_value(&self, value: &impl Serialize, buffer: impl BufMut) -> std::io::Result<()> {
        let version = self.get_version();
        buffer.writer().write_all(&encode_value(&(version, value), version))
    }

    /// Adopts the value's version, so that this node relays the value with all its fields.
    fn take_value<T: DeserializeOwned>(&self, mut buffer: impl Buf) -> std::io::Result<T> {
        let version = buffer.try_get_u8()?;
        if !self.range.contains_version(version) {
            return Err(std::io::Error::other(format!("gossip of protocol {version} is outside of {}", self.range)));
        }
        let (value, remainder) =
            run_with_version(version, || postcard::take_from_bytes(buffer.chunk())).map_err(std::io::Error::other)?;
        buffer.advance(buffer.chunk().len() - remainder.len());
        self.version.set(self.get_version().max(version.min(self.adopted_version_max.get())));
        Ok(value)
    }
}

impl foca::Codec<Identity> for GossipCodec {
    type Error = std::io::Error;

    fn encode_header(&mut self, header: &foca::Header<Identity>, buffer: impl BufMut) -> std::io::Result<()> {
        self.write_value(header, buffer)
    }

    fn decode_header(&mut self, buffer: impl Buf) -> std::io::Result<foca::Header<Identity>> {
        self.take_value(buffer)
    }

    fn encode_member(&mut self, member: &foca::Member<Identity>, buffer: impl BufMut) -> std::io::Result<()> {
        self.write_value(member, buffer)
    }

    fn decode_member(&mut self, buffer: impl Buf) -> std::io::Result<foca::Member<Identity>> {
        self.take_value(buffer)
    }
}
