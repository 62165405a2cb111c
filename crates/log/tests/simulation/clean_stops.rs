//! Voters that stop cleanly, and copies of their directories that return later.

use livejoin_cluster::Node;
use livejoin_log::MemoryDisk;
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::cluster::Cluster;
use crate::faults::get_seeds;
use crate::scenarios::{restart_server, start_loaded_cluster};

/// Returns a copy of the directory from between the stop and the start.
fn restart_cleanly(cluster: &mut Cluster, index: usize) -> MemoryDisk {
    cluster.hosts[index].server.as_mut().unwrap().start_draining(&mut cluster.network.get_endpoint(index));
    cluster.run_until(|cluster| cluster.hosts[index].server.as_ref().unwrap().is_drained());
    cluster.crash_server(index);
    let copy = cluster.hosts[index].disk.copy_files();
    cluster.start_server(index).unwrap();
    copy
}

/// Ends any other partition.
fn isolate_server(cluster: &mut Cluster, index: usize) {
    cluster.network.heal_partitions();
    cluster.network.block_directions((0..cluster.hosts.len()).flat_map(|other| [(index, other), (other, index)]));
}

#[test]
fn commit_after_clean_restarts_while_another_voter_is_down() {
    for absent_index in 0..3 {
        let mut cluster = start_loaded_cluster(1, 3);
        cluster.crash_server(absent_index);
        cluster.wait_for_commits(20);
        for offset in [1, 2, 1, 1] {
            restart_cleanly(&mut cluster, (absent_index + offset) % 3);
            cluster.wait_for_commits(20);
        }
        cluster.start_server(absent_index).unwrap();
        cluster.verify_convergence();
    }
}

#[test]
#[should_panic(expected = "T802: two voters that stop together cannot restart while the third is down")]
fn commit_after_two_voters_stop_together_while_the_third_is_down() {
    let mut cluster = start_loaded_cluster(1, 3);
    cluster.crash_server(2);
    cluster.wait_for_commits(20);
    for index in 0..2 {
        cluster.hosts[index].server.as_mut().unwrap().start_draining(&mut cluster.network.get_endpoint(index));
    }
    cluster.run_until(|cluster| cluster.hosts[..2].iter().all(|host| host.server.as_ref().unwrap().is_drained()));
    (0..2).for_each(|index| cluster.crash_server(index));
    cluster.run_for(500);
    let head = cluster.model.get_head();
    (0..2).for_each(|index| cluster.start_server(index).unwrap());
    cluster.run_for(10_000);
    assert_ne!(
        cluster.model.get_head(),
        head,
        "T802: two voters that stop together cannot restart while the third is down"
    );
}

#[test]
fn commit_after_a_clean_restart_just_after_another_voter_has_fallen_silent() {
    for (silent_index, restarted_index) in [(0, 1), (0, 2), (1, 0), (1, 2)] {
        for delay_ms in [20, 300] {
            let mut cluster = start_loaded_cluster(1, 3);
            isolate_server(&mut cluster, silent_index);
            cluster.run_for(delay_ms);
            restart_cleanly(&mut cluster, restarted_index);
            cluster.wait_for_commits(20);
        }
    }
}

#[test]
fn trust_no_cleanly_stopped_copy_although_the_reachable_voter_knows_of_no_later_start() {
    for (holder, lagging) in [(0, 2), (2, 0)] {
        let mut cluster = start_loaded_cluster(1, 3);
        isolate_server(&mut cluster, lagging);
        cluster.run_for(2000);
        let copy = restart_cleanly(&mut cluster, 1);
        cluster.wait_for_commits(20);
        cluster.crash_server(holder);
        restart_server(&mut cluster, 1, copy);
        cluster.run_for(500);
        cluster.network.disconnect_node(lagging, false);
        cluster.network.connect_node(lagging);
        cluster.network.heal_partitions();
        cluster.run_for(5000);
        assert_eq!(cluster.find_leader(), None);
        cluster.start_server(holder).unwrap();
        cluster.verify_convergence();
    }
}

#[test]
fn survive_random_faults_with_clean_stops_and_their_copies() {
    for seed in get_seeds() {
        println!("seed {seed}");
        let mut cluster = Cluster::start(seed, 3);
        cluster.wait_until_ready();
        // Only this server gets old disks, so no two are lost at a time.
        let (restored_index, mut copies) = (seed as usize % 3, Vec::new());
        for _ in 0..20 {
            let random = &mut cluster.network.random;
            let duration_ms_max = if random.random_ratio(1, 4) { 200 } else { 2000 };
            let (index, duration_ms) = (random.random_range(0..3), random.random_range(0..duration_ms_max));
            match random.random_range(0..9) {
                0 => _ = restart_cleanly(&mut cluster, index),
                1 | 2 => copies.push(restart_cleanly(&mut cluster, restored_index)),
                3 | 4 if !copies.is_empty() => {
                    let disk = copies.choose(random).unwrap().copy_files();
                    isolate_server(&mut cluster, index);
                    restart_server(&mut cluster, restored_index, disk);
                }
                5 | 6 => isolate_server(&mut cluster, index),
                7 => {
                    cluster.crash_server(index);
                    cluster.start_server(index).unwrap();
                }
                _ => cluster.network.heal_partitions(),
            }
            cluster.run_for(duration_ms);
        }
        cluster.network.heal_partitions();
        cluster.verify_convergence();
    }
}
