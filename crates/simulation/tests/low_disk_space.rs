//! Other faults while the log servers are low on disk space, and so drop parts, abort loads and compact early.

use std::time::Duration;

use livejoin_cluster::Role;
use livejoin_simulation::{Fault, Injector, Simulation, SimulationConfig, heal_faults};
use rand::prelude::*;
use rayon::prelude::*;

const FAULTS: [Fault; 7] = [
    Fault::Crash,
    Fault::PowerLoss,
    Fault::Partition,
    Fault::SlowLinks,
    Fault::SlowDisk,
    Fault::Rewind,
    Fault::Failover,
];

#[test]
fn lose_nothing_to_faults_while_disk_space_is_low() {
    (0..12).into_par_iter().for_each(|seed| {
        let outcome = std::panic::catch_unwind(|| run_schedule(&mut StdRng::seed_from_u64(seed)));
        assert!(outcome.is_ok(), "seed {seed}");
    });
}

fn run_schedule(random: &mut StdRng) {
    let retention = Duration::from_secs(2);
    let config = SimulationConfig { flush_bytes: 20_000, retention, ..SimulationConfig::generate(random) };
    let (mut simulation, mut injector) = (Simulation::new(config, random.random()), Injector::default());
    simulation.writers.is_generating = true;
    simulation.tabs.iter_mut().for_each(|tab| tab.subscribe_at_random(&mut simulation.cluster));
    let log_nodes = simulation.cluster.list_nodes(Role::Log);
    for _ in 0..2 {
        simulation.run_for(retention);
        for host in &simulation.cluster.hosts[log_nodes.clone()] {
            host.disk.set_capacity(Some(host.disk.get_used_bytes() + random.random_range(20_000..70_000)));
        }
        for _ in 0..3 {
            simulation.run_for(Duration::from_millis(random.random_range(0..3000)));
            injector.inject_fault(&mut simulation, *FAULTS.choose(random).unwrap());
        }
        simulation.cluster.hosts[log_nodes.clone()].iter().for_each(|host| host.disk.set_capacity(None));
        // A server whose write has failed exits at its next poll.
        simulation.run_for(Duration::from_millis(500));
        heal_faults(&mut simulation);
    }
    simulation.verify_convergence();
}
