//! Crashes of a PostgreSQL source between the records of one step.

use std::time::Duration;

use livejoin_cluster::Role;
use livejoin_simulation::{Column, Operation, Simulation, SimulationConfig, Table, Upstream, heal_faults};
use livejoin_test_network::LinkLimits;

fn is_head_a_deploy(simulation: &Simulation) -> bool {
    let head = simulation.history.get_head();
    head.deployment != simulation.history.records[head.previous.unwrap()].deployment
}

#[test]
fn continue_without_a_reload_after_a_crash_with_a_deploy_as_the_head_of_the_log() {
    let mut hit_count = 0;
    for seed in 0..6 {
        let config = SimulationConfig { upstream: Upstream::Postgres, primary_count: 1, ..SimulationConfig::default() };
        let mut simulation = Simulation::new(config, seed);
        simulation.wait_until_ready();
        let source = simulation.cluster.list_nodes(Role::Primary).start;
        // The slow link separates the deploy from the commit that follows it.
        simulation
            .cluster
            .network
            .limit_links(source, LinkLimits { bytes_per_second: 10_000, extra_delay: Duration::ZERO });
        let create_insert =
            |id: i64| Operation::create_insert(Table::Issues, -id, &[(Column::TeamId, 0), (Column::Priority, 1)]);
        simulation.cluster.postgres.commit_operations(&Vec::from_iter((1..20).map(create_insert)));
        simulation.cluster.postgres.rewrite_column(Table::Users, Column::Name);
        let deadline = simulation.get_time() + Duration::from_secs(10);
        while !is_head_a_deploy(&simulation) && simulation.get_time() < deadline {
            simulation.run_for(Duration::from_millis(1));
        }
        simulation.cluster.crash_process(source, false);
        simulation.run_for(Duration::from_secs(1));
        hit_count += u32::from(is_head_a_deploy(&simulation));
        heal_faults(&mut simulation);
        simulation.verify_convergence();
        assert_eq!(simulation.history.get_head().point.version.timeline, 1, "seed {seed}");
    }
    assert!(hit_count > 0, "no crash has left a deploy as the head");
}
