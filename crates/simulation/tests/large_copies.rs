//! Routed copies that exceed the limit of one commit.

use livejoin_simulation::{Column, Operation, Query, Simulation, SimulationConfig, Table, Upstream, View};
use livejoin_writer::FanOutLimits;

#[test]
fn finish_a_reload_whose_batches_have_too_many_copies() {
    for seed in 0..2 {
        let fan_out_limits = FanOutLimits { commit_bytes_max: 1, ..FanOutLimits::default() };
        let config =
            SimulationConfig { upstream: Upstream::Postgres, tab_count: 1, fan_out_limits, ..Default::default() };
        let mut simulation = Simulation::new(config, seed);
        simulation.tabs[0].subscribe([View { query: Query::Board, team_id: 0, user_id: 0 }]);
        let issue = Operation::create_insert(Table::Issues, -1, &[(Column::TeamId, 0), (Column::Priority, 1)]);
        let comment = Operation::create_insert(Table::Comments, -1, &[(Column::IssueId, -1)]);
        simulation.cluster.postgres.commit_operations(&[issue, comment]);
        simulation.verify_convergence();

        simulation.writers.is_generating = true;
        simulation.run_for(std::time::Duration::from_secs(3));
        simulation.cluster.postgres.close_connections();
        simulation.cluster.postgres.slot = None;
        simulation.verify_convergence();
    }
}
