//! A deterministic simulation of a whole cluster: the real log servers, primaries, engines and gateways, with simulated
//! links, disks and clocks, all driven by one seed on one thread. See `docs/internals/simulation.md`.

mod client;
mod cluster;
mod config;
mod faults;
mod log_liveness;
mod membership;
mod model;
mod postgres;
mod schedule;
mod simulation;
mod work_meter;
mod writers;

pub use client::{TabStatistics, sign_token};
pub use cluster::Process;
pub use config::{SimulationConfig, Upstream};
pub use faults::{Fault, Injector, heal_faults, send_late_part};
pub use log_liveness::{Direction, LogFault, WorstDelays, measure_delays};
pub use model::{Column, Operation, Query, Table, Variant, View};
pub use schedule::{SeedReport, run_seed, run_seeds, sum_event_counts};
pub use simulation::{Simulation, Traffic};
