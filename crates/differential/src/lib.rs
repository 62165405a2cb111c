//! Differential tests of the planner and the dataflow against a real PostgreSQL. Used only by tests.
//!
//! PostgreSQL executes a scenario's transactions and answers each view's query after each of them. The changes of its
//! tables are then replayed through a dataflow, and a client that applies the deltas must hold the same result at
//! every version.

mod compare;
mod generate;
mod oracle;
mod replay;
mod report;
mod routing;
mod scenario;

pub use generate::{
    Grammar, Random, expand_template, generate_arguments, generate_function_scenario, generate_hierarchy_scenario,
    generate_policy_scenario, generate_scenario, generate_time_scenario, generate_transactions,
};
pub use oracle::{Outcome, TextRow};
pub use replay::evaluate_query;
pub use report::Report;
pub use scenario::{Arguments, QueryCase, Scenario, run_scenario};
