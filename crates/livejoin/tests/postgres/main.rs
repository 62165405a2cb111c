//! Runs the binary against real PostgreSQL servers on loopback, and checks every recorded result at its version.

mod cases;
mod cluster;
mod database;
mod faults;
mod generated;
mod recorder;
mod schema_races;
mod script;
mod setup;
mod snapshot_races;
mod stored_rows;
mod url_target;
mod workload;
