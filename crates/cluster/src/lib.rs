//! Transport, membership and placement, and the interface between a role's state machine and its I/O shell.

mod http;
mod membership;
mod metrics;
mod monitor;
mod node;
mod options;
mod placement;
mod report;
mod runtime;
mod secret;
mod transport;

pub use http::{HttpServer, ServerTls, build_error_response};
pub use metrics::create_latency_histogram;
pub use node::{Environment, LinkId, Member, MemberState, Node};
pub use options::{ClientOptions, LinkEncryption, NodeOptions, Role};
pub use placement::Placement;
pub use runtime::{
    LocalHandle, NodeRuntime, NodeStoppedError, RemoteHandle, block_on_local, run_client, wait_for_termination,
};
pub use secret::Secret;
pub use transport::{LINK_QUEUE_BYTES_MAX, ReservedPort, accept_connection, bind_listener};
