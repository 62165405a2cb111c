//! Tests through the public interface. They are unit tests, because `cfg(test)` shrinks tree nodes and sweeps so that
//! small inputs split nodes and suspend records.

mod cases;
mod client;
mod database;
mod fixture;
mod lifecycle;
mod limits;
mod progress;
mod properties;
mod reference;

pub(crate) use fixture::compile_application;
