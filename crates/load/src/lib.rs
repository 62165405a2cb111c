//! The protocol client, the load generator and the result checker.

pub mod client;

pub use client::sign_token;
