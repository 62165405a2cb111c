//! SQL parsing, type checks and query plans. No I/O, except [`ApplicationSource::read_directory`].
//!
//! [`Application::compile`] reads the schema, then takes each query through `sqlparser`, the binder (names and types)
//! and the optimizer, to a [`plan::Plan`]. SQL that a plan cannot express with PostgreSQL's result is refused with
//! its location. Compilation is deterministic.

mod application;
mod binder;
mod error;
mod explain;
mod limits;
mod optimizer;
mod parser;
pub mod plan;
mod query;
mod query_file;
mod relation;
mod scalar;
mod schema_file;
mod source;
mod tokens;
mod type_name;

pub use application::{Application, DecodeError, UnknownQuery};
pub use error::CompileError;
pub use plan::*;
pub use query::{JsonObject, Parameter, ParameterError, Query, ResultColumn};
pub use source::ApplicationSource;
