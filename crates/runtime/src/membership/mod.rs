//! Tells every node which engines are alive.
//!
//! All nodes run SWIM (the foca library) over authenticated UDP datagrams, at a cost per node that does not depend on
//! the cluster's size. SWIM alone cannot give a new node the whole list or merge two sides of a partition, so each node
//! also compares its list with a seed's (a log server's) over TCP. Membership affects only placement, never an answer.

mod gossip;
mod identity;
mod service;
mod starts;
#[cfg(test)]
mod tests;
mod view;

pub(crate) use identity::{Identity, NodeState};
pub(crate) use service::{MemberList, MembershipService};
