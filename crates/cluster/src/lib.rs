//! The interface between a role's state machine and whatever drives it, and the placement of partitions on engines.
//!
//! This crate has no I/O. `livejoin-runtime` implements [`Environment`] with sockets and clocks, and the simulation
//! implements it without them.

mod link_health;
mod loaded_partitions;
mod memory_pool;
mod metrics;
mod node;
mod placement;
mod restarting_engines;
mod role;

pub use link_health::{LinkHealth, LinkKind, LinkStatus, RECONNECT_DELAY};
pub use loaded_partitions::LoadedPartitions;
pub use memory_pool::{MemoryPool, Priority, Reservation};
pub use metrics::create_latency_histogram;
pub use node::{
    Environment, GatewayMember, Keepalive, LinkId, Member, MemberState, Node, PACED_QUEUE_BYTES_MIN, UpgradeError,
};
pub use placement::Placement;
pub use restarting_engines::RestartingEngines;
pub use role::Role;
