//! SQL parsing, type checks and query plans. No I/O, except [`ApplicationSource::read_directory`].
//!
//! [`Application::compile`] reads the schema, then takes each query through `sqlparser`, the binder (names and types)
//! and the optimizer, to a [`plan::Plan`]. SQL that a plan cannot express with PostgreSQL's result is refused with
//! its location. Compilation is deterministic.

mod annotation;
mod application;
mod binder;
mod block_copy;
mod breaking_changes;
mod collation_names;
mod defaults;
mod equalities;
mod error;
mod explain;
mod finalization;
mod fingerprint;
mod guard;
mod join_keys;
mod limits;
mod mutation_query;
mod names;
mod optimizer;
mod pages;
mod parser;
pub mod plan;
mod query;
mod query_directory;
mod query_file;
mod ranges;
mod recursion;
mod referenced_columns;
mod relation;
mod routing;
mod routing_report;
mod row_security;
mod scalar;
mod schema_file;
mod shapes;
mod source;
mod time_bounds;
mod time_zones;
mod tokens;
mod type_name;
mod upstream_text;
mod window;

pub use application::{Application, DecodeError, FailoverIntent, RefusedQuery, UnknownQuery, WriterState};
pub use breaking_changes::BreakingChanges;
pub use error::CompileError;
pub use finalization::{FinalizationError, LEGACY_CLUSTER_VERSION, UNFINALIZED_REFUSAL, UpgradeRefusals};
pub use join_keys::{JoinKey, KeyedJoin};
pub use mutation_query::MUTATION_QUERY_NAME;
pub use names::{list_identifiers, list_query_identifiers};
pub use pages::PagedScan;
pub use plan::*;
pub use query::{JsonObject, Parameter, ParameterError, Query, ResultColumn};
pub use ranges::ScanRange;
pub use routing::{RequiredRoutings, withdraw_routings};
pub use row_security::{find_row_security_problem, list_unrestricted_queries, remove_replaced_policies};
pub use schema_file::check_stream_count;
pub use shapes::{FilterField, Shapes};
pub use source::{ApplicationSource, FileChecksums};
pub use time_bounds::{TimeBound, TimeComparison};
pub use time_zones::ZoneReferences;
pub use upstream_text::UpstreamStatement;
