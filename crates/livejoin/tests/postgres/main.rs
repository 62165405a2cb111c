//! Runs the binary against real PostgreSQL servers on loopback, and checks every recorded result at its version.

mod cases;
mod cluster;
mod database;
mod faults;
mod recorder;
mod schema_races;
mod script;
mod setup;
mod stored_rows;
mod workload;
