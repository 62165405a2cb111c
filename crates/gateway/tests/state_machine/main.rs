//! Tests of the gateway's state machine. In every test, the clients check each message against the model log.

mod delivery;
mod description;
mod expected_failures;
mod failures;
mod guards;
mod harness;
mod hedging;
mod isolation;
mod memory;
mod random;
mod recovery;
mod requests;
mod result_age;
mod routes;
mod sharing;
mod slow_links;
mod staleness;
mod standbys;
mod starvation;
mod suspension;
