//! What gossip says about a node, and its encoding.

use std::io::Write;
use std::net::SocketAddr;

use bytes::{Buf, BufMut};
use livejoin_cluster::Role;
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
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Identity {
    /// A hash of `name`, which makes foca's linear searches compare integers.
    #[serde(with = "postcard::fixint::le")]
    pub id: u64,
    /// Starts at the wall clock in microseconds, so that a restarted node replaces its predecessor.
    pub generation: u64,
    /// The first `generation` of this process.
    pub start_unix_time_us: u64,
    pub name: String,
    pub machine: String,
    pub role: Role,
    pub address: SocketAddr,
    pub state: NodeState,
}

impl Identity {
    pub fn new(name: &str, machine: &str, role: Role, address: SocketAddr, generation: u64) -> Self {
        // Only an engine's readiness matters to other nodes.
        let state = if role == Role::Engine { NodeState::Joining } else { NodeState::Ready };
        Self {
            id: xxh3_64(name.as_bytes()),
            generation,
            start_unix_time_us: generation,
            name: name.into(),
            machine: machine.into(),
            role,
            address,
            state,
        }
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

/// foca's own postcard codec needs another major version of postcard.
pub(super) struct GossipCodec;

pub(super) fn encode_value(value: &impl Serialize) -> Vec<u8> {
    postcard::to_vec(value).expect("gossip messages are serializable")
}

fn take_value<T: DeserializeOwned>(mut buffer: impl Buf) -> std::io::Result<T> {
    let (value, remainder) = postcard::take_from_bytes(buffer.chunk()).map_err(std::io::Error::other)?;
    buffer.advance(buffer.chunk().len() - remainder.len());
    Ok(value)
}

impl foca::Codec<Identity> for GossipCodec {
    type Error = std::io::Error;

    fn encode_header(&mut self, header: &foca::Header<Identity>, buffer: impl BufMut) -> std::io::Result<()> {
        buffer.writer().write_all(&encode_value(header))
    }

    fn decode_header(&mut self, buffer: impl Buf) -> std::io::Result<foca::Header<Identity>> {
        take_value(buffer)
    }

    fn encode_member(&mut self, member: &foca::Member<Identity>, buffer: impl BufMut) -> std::io::Result<()> {
        buffer.writer().write_all(&encode_value(member))
    }

    fn decode_member(&mut self, buffer: impl Buf) -> std::io::Result<foca::Member<Identity>> {
        take_value(buffer)
    }
}
