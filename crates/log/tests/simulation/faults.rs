//! Random fault schedules. `LOG_SEEDS=FIRST..END` selects other seeds.

use std::ops::Range;
use std::time::Duration;

use livejoin_log::{DiskLimits, FileSystem, LogConfig, MemoryDisk};
use livejoin_test_network::LinkLimits;
use rand::Rng;

use crate::cluster::Cluster;
use crate::delayed_appends::erase_disks_during_delayed_appends;
use crate::lost_journal::JournalDamage;
use crate::scenarios::restart_server;

pub fn get_seeds() -> Range<u64> {
    let Ok(text) = std::env::var("LOG_SEEDS") else { return 0..12 };
    let (first, end) = text.split_once("..").expect("LOG_SEEDS has the form FIRST..END");
    first.parse().unwrap()..end.parse().unwrap()
}

fn end_faults(cluster: &mut Cluster) {
    cluster.network.heal_partitions();
    cluster.network.remove_link_limits();
    cluster.paused_nodes.clear();
    for index in 0..cluster.hosts.len() {
        cluster.hosts[index].is_disk_stalled = false;
        cluster.hosts[index].disk.set_full(false);
        cluster.hosts[index].disk.set_limits(None);
        if let Some(failure) = cluster.get_failure(index) {
            assert!(failure.contains("no storage space"), "server {index} failed: {failure}");
            cluster.crash_server(index);
        }
        if cluster.hosts[index].server.is_none() {
            cluster.start_server(index).unwrap();
        }
    }
}

/// Injects a fault that loses no synced data, so any number may overlap.
fn inject_transient_fault(cluster: &mut Cluster) {
    let (server_count, node_count) = (cluster.hosts.len(), cluster.get_writer_node(2));
    let leader = cluster.find_leader().filter(|_| cluster.network.random.random());
    let random = &mut cluster.network.random;
    let server = leader.unwrap_or(random.random_range(0..server_count));
    let (node, other_server) = (random.random_range(0..node_count), random.random_range(0..server_count));
    match random.random_range(0..13) {
        0 | 1 => cluster.crash_server(server),
        2 => (0..server_count).for_each(|index| cluster.crash_server(index)),
        3 => cluster.network.block_directions((0..server_count).flat_map(|other| [(server, other), (other, server)])),
        4 => cluster.network.block_directions([(server, node), (node, other_server)]),
        5 => _ = cluster.paused_nodes.insert(server),
        6 => _ = cluster.paused_nodes.insert(node_count - random.random_range(1..=2)),
        7 => cluster.hosts[server].is_disk_stalled = true,
        8 => cluster.hosts[server].disk.set_full(true),
        9 | 10 => slow_or_cut_off_server(cluster, server),
        11 => {
            for index in 0..cluster.writers.len() {
                let node = cluster.get_writer_node(index);
                cluster.writers[index].request_takeover(&mut cluster.network.get_endpoint(node));
            }
        }
        _ => (0..5).for_each(|_| cluster.network.break_random_link()),
    }
}

/// Slows the disk or the links of `server`, or blocks one direction between it and the writers or its peers.
fn slow_or_cut_off_server(cluster: &mut Cluster, server: usize) {
    let writer_nodes = cluster.get_writer_node(0)..cluster.get_writer_node(2);
    let random = &mut cluster.network.random;
    let (bytes_per_second, delay) =
        (random.random_range(200..2000), Duration::from_millis(random.random_range(0..500)));
    let (peers, is_inbound) = (if random.random() { writer_nodes } else { 0..cluster.hosts.len() }, random.random());
    match random.random_range(0..4) {
        0 => cluster.hosts[server].disk.set_limits(Some(DiskLimits { bytes_per_second, job_delay: delay })),
        1 => cluster.network.limit_links(server, LinkLimits { bytes_per_second, extra_delay: delay }),
        _ => {
            cluster.network.block_directions(peers.map(|peer| if is_inbound { (peer, server) } else { (server, peer) }))
        }
    }
}

/// Removes or truncates the checkpoint, or flips one of its bits.
pub fn damage_checkpoint(disk: &MemoryDisk, random: &mut impl Rng) {
    let bytes = disk.read_file("checkpoint", 0, u64::MAX).unwrap();
    let offset = random.random_range(0..bytes.len());
    let result = match random.random_range(0..4) {
        0 => disk.remove_file("checkpoint"),
        1 => disk.truncate_file("checkpoint", 0),
        2 => disk.truncate_file("checkpoint", offset as u64),
        _ => disk.write_range("checkpoint", offset as u64, &[bytes[offset] ^ 1]),
    };
    result.unwrap();
}

/// Replaces one disk by an empty, old or corrupt one, sometimes while all other servers crash too.
fn inject_disk_loss(cluster: &mut Cluster, old_disks: &[MemoryDisk]) {
    cluster.wait_until_ready();
    let server = cluster.network.random.random_range(0..cluster.hosts.len());
    let is_total_crash = cluster.network.random.random_ratio(1, 3);
    (0..cluster.hosts.len())
        .filter(|index| *index == server || is_total_crash)
        .for_each(|index| cluster.crash_server(index));
    let (disk, fault) = (&mut cluster.hosts[server].disk, cluster.network.random.random_range(0..4));
    match fault {
        0 => *disk = MemoryDisk::default(),
        1 => *disk = old_disks[server].copy_files(),
        2 => _ = disk.corrupt_random_file(&mut cluster.network.random),
        _ => damage_checkpoint(disk, &mut cluster.network.random),
    }
    cluster.start_server(server).unwrap();
    // The next fault then interrupts any step of the recovery.
    let duration_ms = cluster.network.random.random_range(0..400u64).saturating_sub(200);
    cluster.run_for(duration_ms);
}

/// Returns the final head's hash.
fn run_schedule(seed: u64, server_count: usize) -> u64 {
    run_schedule_with_config(seed, server_count, |_| {})
}

fn run_schedule_with_config(seed: u64, server_count: usize, adjust_config: impl FnOnce(&mut LogConfig)) -> u64 {
    println!("seed {seed}");
    let mut cluster = Cluster::start_with_config(seed, server_count, |config| {
        config.scrub_interval = Duration::from_secs([1, 3600][seed as usize / 2 % 2]);
        adjust_config(config);
    });
    cluster.writers.iter_mut().for_each(|writer| writer.is_replacing_leaders = seed.is_multiple_of(2));
    inject_random_faults(&mut cluster, |_| {});
    cluster.model.get_head().hash
}

/// Calls `observe_cluster` at the end of each group of faults.
fn inject_random_faults(cluster: &mut Cluster, mut observe_cluster: impl FnMut(&Cluster)) {
    let server_count = cluster.hosts.len();
    let mut old_disks = vec![MemoryDisk::default(); server_count];
    for _ in 0..12 {
        if server_count > 1 && cluster.network.random.random_ratio(1, 3) {
            inject_disk_loss(cluster, &old_disks);
        }
        for _ in 0..cluster.network.random.random_range(0..4) {
            inject_transient_fault(cluster);
            let duration_ms_max = if cluster.network.random.random() { 100 } else { 2500 };
            let duration_ms = cluster.network.random.random_range(0..duration_ms_max);
            cluster.run_for(duration_ms);
        }
        observe_cluster(cluster);
        end_faults(cluster);
        let (server, duration_ms) =
            (cluster.network.random.random_range(0..server_count), cluster.network.random.random_range(0..1500));
        cluster.run_for(duration_ms);
        old_disks[server] = cluster.hosts[server].disk.copy_files();
    }
    cluster.verify_convergence();
    cluster.wait_for_quarantine_removal();
}

#[test]
fn survive_random_faults_with_one_server() {
    get_seeds().for_each(|seed| _ = run_schedule(seed, 1));
}

#[test]
fn survive_random_faults_with_three_servers() {
    get_seeds().for_each(|seed| _ = run_schedule(seed, 3));
}

#[test]
fn survive_random_faults_with_five_servers() {
    get_seeds().for_each(|seed| _ = run_schedule(seed, 5));
}

#[test]
fn survive_random_faults_with_a_low_target_of_missing_parts() {
    for (seed, server_count) in get_seeds().flat_map(|seed| [(seed, 3), (seed, 5)]) {
        run_schedule_with_config(seed, server_count, |config| config.missing_part_count_target = 8 << (seed % 4));
    }
}

/// Returns how often the faults met a data file with a manifest. Each merge of a busy stream takes many jobs.
fn run_schedule_with_long_merges(seed: u64, cluster_version: u8) -> usize {
    const MANIFEST_FORMAT_VERSION: u8 = 5;
    println!("seed {seed}");
    let mut cluster = Cluster::start_with_config(seed, [3, 1, 3, 5][seed as usize % 4], |config| {
        config.scrub_interval = Duration::from_secs([1, 3600][seed as usize / 4 % 2]);
        config.flush_bytes = 2000 + config.flush_bytes / 8;
    });
    cluster.model.cluster_version = Some(cluster_version);
    cluster.model.row_bytes_min = 400;
    cluster.readers.iter_mut().for_each(|reader| reader.has_load_limit = true);
    let mut file_count = 0;
    inject_random_faults(&mut cluster, |cluster| {
        let files = (0..cluster.hosts.len()).flat_map(|index| cluster.read_files(index, "data-").into_values());
        file_count += files.filter(|bytes| bytes.get(4) == Some(&MANIFEST_FORMAT_VERSION)).count();
    });
    file_count
}

#[test]
fn survive_random_faults_during_long_merges() {
    let file_count: usize = get_seeds().map(|seed| run_schedule_with_long_merges(seed, 13)).sum();
    assert!(file_count >= get_seeds().count(), "file_count={file_count}");
}

#[test]
fn write_no_manifest_before_the_upgrade_is_finalized() {
    for seed in get_seeds().step_by(3) {
        assert_eq!(run_schedule_with_long_merges(seed, 12), 0);
    }
}

fn damage_journal(cluster: &mut Cluster) {
    cluster.wait_until_ready();
    let server = cluster.network.random.random_range(0..cluster.hosts.len());
    cluster.crash_server(server);
    JournalDamage::choose_damage(&mut cluster.network.random).apply_to_disk(&cluster.hosts[server].disk);
    cluster.start_server(server).unwrap();
}

#[test]
fn survive_random_faults_around_replacements() {
    for seed in get_seeds() {
        println!("seed {seed}");
        let mut cluster = Cluster::start(seed, 3 + seed as usize % 3);
        for _ in 0..3 {
            if cluster.network.random.random() {
                erase_disks_during_delayed_appends(&mut cluster);
            } else {
                damage_journal(&mut cluster);
            }
            for _ in 0..cluster.network.random.random_range(0..3) {
                inject_transient_fault(&mut cluster);
                let duration_ms = cluster.network.random.random_range(0..1000);
                cluster.run_for(duration_ms);
            }
            end_faults(&mut cluster);
        }
        cluster.verify_convergence();
    }
}

/// The fault model requires only that the previous disk is rebuilt, so the other servers may lag or be down.
#[test]
fn survive_a_lost_disk_while_other_servers_are_not_ready() {
    for seed in get_seeds() {
        println!("seed {seed}");
        let mut cluster = Cluster::start(seed, 3 + seed as usize % 3);
        cluster.wait_until_ready();
        for _ in 0..4 {
            let server = cluster.network.random.random_range(0..cluster.hosts.len());
            let is_erased = cluster.network.random.random();
            let disk = if is_erased { MemoryDisk::default() } else { cluster.hosts[server].disk.copy_files() };
            for _ in 0..cluster.network.random.random_range(1..4) {
                inject_transient_fault(&mut cluster);
                let duration_ms = cluster.network.random.random_range(0..1500);
                cluster.run_for(duration_ms);
            }
            restart_server(&mut cluster, server, disk);
            let duration_ms = cluster.network.random.random_range(0..1000);
            cluster.run_for(duration_ms);
            end_faults(&mut cluster);
            cluster.run_for(100);
            end_faults(&mut cluster);
            cluster.run_until(|cluster| cluster.is_ready(server));
        }
        cluster.verify_convergence();
    }
}

#[test]
fn keep_committing_while_one_server_is_slow_or_cut_off() {
    for (seed, server_count) in get_seeds().flat_map(|seed| [(seed, 3), (seed, 5)]) {
        let mut cluster = Cluster::start(seed, server_count);
        for writer in &mut cluster.writers {
            writer.is_replacing_leaders = true;
            // The loss of the writer would be a second fault.
            writer.is_forking = false;
        }
        for leader_offset in [0, 1, 0] {
            cluster.verify_convergence();
            let server = (cluster.find_leader().unwrap() + leader_offset) % server_count;
            slow_or_cut_off_server(&mut cluster, server);
            for _ in 0..40 {
                let elapsed_ms = cluster.wait_for_commits(1);
                assert!(elapsed_ms < 2000, "seed {seed}, {server_count} servers: no commit for {elapsed_ms} ms");
            }
            end_faults(&mut cluster);
        }
    }
}

#[test]
fn replay_a_seed_exactly() {
    assert_eq!(run_schedule(7, 3), run_schedule(7, 3));
}
