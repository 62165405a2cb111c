//! Damages the files of one log server at a time. The cluster must recover, and every result must stay exact.

use std::time::Duration;

use livejoin_cluster::Role;
use livejoin_log::{FileSystem, MemoryDisk};
use rand::prelude::*;

use crate::mutation::{BINARY_TOKENS, mutate_bytes};

const RESTART_COUNT: usize = 4;

pub fn fuzz_log_files(random: &mut StdRng) -> usize {
    let mut simulation = crate::start_simulation(random);
    let node = simulation.cluster.choose_node(Role::Log);
    for _ in 0..RESTART_COUNT {
        simulation.run_for(Duration::from_millis(random.random_range(100..3000)));
        let cluster = &mut simulation.cluster;
        cluster.crash_process(node, random.random());
        damage_files(random, &cluster.hosts[node].disk).expect("a memory disk with space does not fail");
        cluster.start_process(node).expect("a server with peers starts on damaged files");
        simulation.wait_until_ready();
    }
    simulation.verify_convergence();
    RESTART_COUNT
}

pub fn damage_files(random: &mut StdRng, disk: &MemoryDisk) -> std::io::Result<()> {
    let names = disk.list_files()?;
    let contents = names.iter().map(|name| disk.read_file(name, 0, u64::MAX)).collect::<Result<Vec<_>, _>>()?;
    let file_count = random.random_range(1..=3);
    for index in (0..names.len()).choose_multiple(random, file_count) {
        if random.random_bool(0.1) {
            disk.remove_file(&names[index])?;
        } else {
            disk.write_file(&names[index], &[&mutate_bytes(random, &contents[index], &contents, BINARY_TOKENS)])?;
        }
    }
    Ok(())
}
