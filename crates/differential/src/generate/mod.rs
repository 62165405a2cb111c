//! Seeded generators of schemas, transactions and queries.
//!
//! Values come from small sets, so that joins match and groups collide. Every order is total up to SQL equality, and
//! floats are dyadic, so that PostgreSQL's result does not depend on its plan.

mod database;
mod expression;
mod functions;
mod grammar;
mod hierarchy;
mod pages;
mod policies;
mod query;
mod recursion;
mod scope;
mod time;
mod values;
mod whole_rows;
mod windows;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use self::database::generate_schema;
pub use self::database::generate_transactions;
pub use self::functions::generate_function_scenario;
pub use self::grammar::{Grammar, expand_template};
pub use self::hierarchy::generate_hierarchy_scenario;
pub use self::policies::generate_policy_scenario;
use self::query::generate_query;
pub use self::time::{generate_time_scenario, generate_times};
pub use self::values::generate_arguments;
use crate::Scenario;

const TRANSACTION_COUNT: usize = 8;
/// The transitions of the last three skip or repeat an hour, half an hour, and midnight.
const TIME_ZONES: [&str; 4] = ["UTC", "America/Los_Angeles", "Australia/Lord_Howe", "America/Sao_Paulo"];

pub struct Random(StdRng);

impl Random {
    pub fn new(seed: u64) -> Self {
        Self(StdRng::seed_from_u64(seed))
    }

    /// Returns a number in `0..count`.
    pub fn draw_index(&mut self, count: usize) -> usize {
        self.0.random_range(0..count)
    }

    pub fn draw_percent(&mut self, percent: usize) -> bool {
        self.draw_index(100) < percent
    }

    pub fn choose_item<'a, T>(&mut self, items: &'a [T]) -> &'a T {
        &items[self.draw_index(items.len())]
    }
}

pub fn generate_scenario(seed: u64, query_count: usize) -> Scenario {
    let random = &mut Random::new(seed);
    let (schema_sql, config_toml) = generate_schema(random);
    let mut scenario = Scenario { seed, schema_sql, config_toml, prefers_changing_views: true, ..Scenario::default() };
    scenario.time_zone = Some(TIME_ZONES[random.draw_index(TIME_ZONES.len())]);
    let schema = scenario.compile_schema();
    scenario.transactions = generate_transactions(random, &schema, 12, TRANSACTION_COUNT);
    scenario.queries = (0..query_count).map(|_| generate_query(random, &schema)).collect();
    scenario
}
