//! Runs primaries against real log servers in one thread, with a simulated clock, network and disks.

mod clock;
mod cluster;
mod deploys;
mod disk_space;
mod failovers;
mod faults;
mod log_identity;
mod rewinds;
mod routings;
mod slow_links;
mod stalls;
mod transactions;
