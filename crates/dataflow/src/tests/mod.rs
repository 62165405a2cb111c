//! Tests through the public interface. They are unit tests, because `cfg(test)` shrinks tree nodes and sweeps so that
//! small inputs split nodes and suspend records.

mod cases;
mod client;
mod database;
mod failed_policies;
mod fairness;
mod first_results;
mod fixture;
mod goldens;
mod guards;
mod lifecycle;
mod limits;
mod memory;
mod noninterference;
mod pages;
mod progress;
mod properties;
mod recursion;
mod reference;
mod reference_windows;
mod shapes;
mod store;
mod stored_inputs;
mod time;
mod unreadable_values;
mod widenings;
mod window_functions;

pub(crate) use fixture::compile_application;
