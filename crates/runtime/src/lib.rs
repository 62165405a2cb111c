//! Runs a `livejoin_cluster::Node` as a process: links, membership, options, signals and the common HTTP endpoints.

mod certificate_verifier;
#[cfg(test)]
mod goldens;
mod http;
mod membership;
mod memory;
mod metrics;
mod monitor;
mod options;
mod peers;
mod pem;
mod process;
mod report;
mod secret;
mod transport;

pub use certificate_verifier::{CertificateVerifier, build_client_tls_config, build_system_tls_config};
pub use http::{HttpServer, ServerTls, build_error_response};
pub use memory::{MemoryOptions, release_freed_memory};
pub use monitor::Monitor;
pub use options::{ClientOptions, LinkEncryption, NodeOptions};
pub use peers::Peers;
pub use pem::remove_byte_order_marks;
pub use process::{
    LocalHandle, NodeRuntime, NodeStoppedError, RemoteHandle, block_on_local, run_client, wait_for_termination,
    wake_after_io,
};
pub use secret::Secret;
pub use transport::{LINK_QUEUE_BYTES_MAX, ReservedPort, accept_connection, bind_listener};
