//! Views that follow `now()` while nothing is committed. The random schedules cover them under faults.

use std::time::Duration;

use livejoin_primary::Request;
use livejoin_simulation::{Query, Simulation, SimulationConfig, Variant, View};

fn get_time_us(simulation: &Simulation) -> Option<i64> {
    simulation.history.get_database(simulation.history.get_head()).unix_time_us
}

fn deploy_variant(simulation: &mut Simulation, variant: Variant) {
    let partition_count = simulation.cluster.config.partition_count;
    simulation.writers.send_control_request(&mut simulation.cluster, || variant.create_deploy(partition_count));
    simulation.run_for(Duration::from_secs(2));
}

#[test]
fn tick_only_while_a_query_reads_the_time_and_across_a_failover() {
    let mut simulation = Simulation::new(SimulationConfig::default(), 1);
    simulation.wait_until_ready();
    simulation.writers.is_generating = true;
    simulation.run_for(Duration::from_secs(5));
    simulation.verify_convergence();
    assert_eq!(get_time_us(&simulation), None);

    deploy_variant(&mut simulation, Variant::ALL_CHANGES);
    simulation.tabs[0].subscribe([View { query: Query::Overdue, team_id: 0, user_id: 0 }]);
    for _ in 0..2 {
        simulation.run_for(Duration::from_secs(2));
        let (start_us, result_count) =
            (get_time_us(&simulation).unwrap(), simulation.tabs[0].statistics.checked_result_count);
        simulation.run_for(Duration::from_secs(10));
        assert!((9_000_000..11_000_000).contains(&(get_time_us(&simulation).unwrap() - start_us)));
        assert!(simulation.tabs[0].statistics.checked_result_count > result_count);
        simulation.verify_convergence();
        simulation.writers.send_control_request(&mut simulation.cluster, || Request::StepDown);
    }

    simulation.run_for(Duration::from_secs(2));
    deploy_variant(&mut simulation, Variant::default());
    let record_count = simulation.history.records.len();
    simulation.run_for(Duration::from_secs(5));
    assert_eq!(simulation.history.records.len(), record_count);
}
