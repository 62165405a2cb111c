//! Transport, membership and placement, and the interface between a role's state machine and its I/O shell.

mod node;

pub use node::{Environment, LinkId, Member, MemberState, Node};
