//! Planning takes no simulated time, so the heap that a poll allocates measures its work.

use livejoin_cluster::Role;
use livejoin_simulation::SimulationConfig;
use serde_json::{Map, Value, json};

use crate::SECOND;
use crate::client::{Client, UserView, deploy_queries, start_single_engine};
use crate::heap::measure_peak_growth;

const QUERY_SQL: &str = "
-- name: filtered_issues
-- filter: priority = priority
SELECT id FROM issues WHERE team_id = :team_id AND :filter ORDER BY id LIMIT 10;";
const OPERATORS: [&str; 5] = ["ne", "lt", "lte", "gt", "gte"];
const SHAPE_COUNT: usize = (1 << OPERATORS.len()) - 1;

/// Compares `priority` to `value` with the `OPERATORS` whose bits are set in `operator_mask`.
fn create_filter(operator_mask: usize, value: usize) -> Value {
    let operators = OPERATORS.iter().enumerate().filter(|(index, _)| operator_mask & (1 << index) != 0);
    json!({"priority": Map::from_iter(operators.map(|(_, operator)| (operator.to_string(), json!(value))))})
}

/// One tenant subscribes with all `filters` at once. Returns the largest growth of the heap in one poll of the engine.
fn measure_largest_poll(filters: impl Iterator<Item = Value>) -> usize {
    let simulation = &mut start_single_engine(SimulationConfig { in_memory_probability: 1.0, ..Default::default() });
    deploy_queries(simulation, QUERY_SQL);
    let client = Client::open_view(simulation, UserView { query: "issue_count", team_id: 0, user_id: 0 });
    client.wait_for_answer(simulation);
    let engine = simulation.cluster.list_nodes(Role::Engine).start;
    simulation.cluster.hosts[engine].is_paused = true;
    let subscriptions =
        Vec::from_iter((1..).zip(filters).map(
            |(id, filter)| json!({"id": id, "query": "filtered_issues", "params": {"team_id": 0, "filter": filter}}),
        ));
    client.send_message(simulation, json!({"type": "subscribe", "subscriptions": subscriptions}));
    simulation.run_for(SECOND / 20);
    simulation.cluster.hosts[engine].is_paused = false;
    let byte_counts = subscriptions.iter().map(|_| measure_peak_growth(|| simulation.cluster.run_host(engine)));
    let byte_count = byte_counts.max().unwrap();
    client.wait_for_answer(simulation);
    byte_count
}

#[test]
fn bound_the_filter_shapes_that_one_poll_plans_for_a_tenant() {
    let single_shape_bytes = measure_largest_poll((1..=SHAPE_COUNT).map(|value| create_filter(SHAPE_COUNT, value)));
    let byte_count = measure_largest_poll((1..=SHAPE_COUNT).map(|operator_mask| create_filter(operator_mask, 1)));
    assert!(
        byte_count <= 2 * single_shape_bytes,
        "U35: one poll of the engine plans all new filter shapes of a tenant: {byte_count} bytes, \
         against {single_shape_bytes} for as many views of one shape"
    );
}
