//! One test per promise that a random schedule does not assert.

use std::collections::BTreeMap;
use std::time::Duration;

use livejoin_cluster::{Environment, Node};
use livejoin_log::{Disk, LogError, MemoryDisk};
use livejoin_protocol::Message;
use livejoin_protocol::reader::{FeedStart, LoadOutcome};
use livejoin_protocol::replication::ReplicationMessage;

use crate::cluster::Cluster;
use livejoin_test_network::Endpoint;

pub fn start_loaded_cluster(seed: u64, server_count: usize) -> Cluster {
    let mut cluster = Cluster::start(seed, server_count);
    cluster.wait_for_commits(300);
    cluster
}

pub fn restart_server(cluster: &mut Cluster, index: usize, disk: MemoryDisk) {
    cluster.crash_server(index);
    cluster.hosts[index].disk = disk;
    cluster.start_server(index).unwrap();
}

#[test]
fn keep_all_data_when_each_disk_is_erased_as_soon_as_the_previous_server_is_ready() {
    for (seed, server_count) in [(1, 3), (2, 3), (3, 3), (4, 5), (5, 2)] {
        let mut cluster = start_loaded_cluster(seed, server_count);
        for index in (0..server_count).cycle().take(2 * server_count) {
            restart_server(&mut cluster, index, MemoryDisk::default());
            cluster.run_until(|cluster| cluster.is_ready(index));
        }
        cluster.verify_convergence();
    }
}

#[test]
fn copy_a_large_stream_in_files_of_bounded_size() {
    const FLUSH_BYTES: usize = 2000;
    let mut cluster = Cluster::start_with_config(1, 3, |config| {
        config.flush_bytes = FLUSH_BYTES;
        config.retention = Duration::from_secs(360);
        config.record_bytes_max = 2000;
    });
    // One load takes over a thousand steps here, so random ones would arrive faster than they complete.
    cluster.readers.iter_mut().for_each(|reader| reader.is_generating = false);
    cluster.wait_for_commits(1000);
    cluster.network.sent_messages = Some(Vec::new());
    restart_server(&mut cluster, 2, MemoryDisk::default());
    cluster.wait_until_ready();
    let (mut image_bytes, mut stream_bytes) = (BTreeMap::<u64, usize>::new(), BTreeMap::<u64, usize>::new());
    for sent in cluster.network.sent_messages.take().unwrap().into_iter().filter(|sent| sent.recipient == 2) {
        match sent.message {
            Message::Replication(ReplicationMessage::CopyFragment { request_id, bytes }) => {
                *image_bytes.entry(request_id).or_default() += bytes.len();
                *stream_bytes.entry(request_id).or_default() += bytes.len();
                assert!(image_bytes[&request_id] <= FLUSH_BYTES, "{image_bytes:?}");
            }
            Message::Replication(ReplicationMessage::CopyEnded { request_id, .. }) => {
                _ = image_bytes.remove(&request_id)
            }
            _ => {}
        }
    }
    assert!(stream_bytes.values().any(|bytes| *bytes > 10 * FLUSH_BYTES), "{stream_bytes:?}");
    cluster.verify_convergence();
}

/// Adds to the model the forks that a leader may append in the next 3 s for a loss that is accepted from now on.
pub fn allow_leader_forks(cluster: &mut Cluster) {
    let start_time_us = cluster.network.get_endpoint(0).get_unix_time_us();
    for time_us in (1..=3000).map(|elapsed_ms| start_time_us + 1000 * elapsed_ms) {
        for timeline in start_time_us / 1_000_000..time_us / 1_000_000 {
            cluster.model.allow_leader_fork(((timeline - 1) << 20) + 1, timeline as u32, time_us);
        }
    }
}

#[test]
fn rebuild_two_erased_voters_from_the_third() {
    let mut cluster = start_loaded_cluster(1, 3);
    cluster.verify_convergence();
    cluster.stop_writers();
    cluster.hosts[..2].iter_mut().for_each(|host| host.config.accepts_data_loss = true);
    (0..2).for_each(|index| restart_server(&mut cluster, index, MemoryDisk::default()));
    allow_leader_forks(&mut cluster);
    cluster.run_for(3000);
    cluster.writers.iter_mut().for_each(|writer| writer.is_generating = true);
    cluster.verify_convergence();
}

#[test]
fn commit_again_about_one_second_after_the_leader_stops() {
    for seed in 0..6 {
        let mut cluster = start_loaded_cluster(seed, 3);
        cluster.paused_nodes.insert(cluster.find_leader().unwrap());
        let elapsed_ms = cluster.wait_for_commits(6);
        assert!(elapsed_ms < 1500, "seed {seed}: no commit for {elapsed_ms} ms");
    }
}

#[test]
fn hand_over_leadership_when_draining() {
    let mut cluster = start_loaded_cluster(1, 3);
    let leader = cluster.find_leader().unwrap();
    let mut endpoint = Endpoint { network: &mut cluster.network, node: leader };
    cluster.hosts[leader].server.as_mut().unwrap().start_draining(&mut endpoint);
    assert!(cluster.run_until(|cluster| cluster.find_leader().is_some_and(|index| index != leader)) < 300);
    assert!(cluster.hosts[leader].server.as_ref().unwrap().is_drained());
}

#[test]
fn commit_nothing_after_a_restart_while_another_voter_is_down() {
    let mut cluster = start_loaded_cluster(1, 3);
    let old_disk = cluster.hosts[1].disk.copy_files();
    cluster.paused_nodes.insert(2);
    cluster.network.block_directions([(0, 2), (1, 2)]);
    cluster.wait_for_commits(50);
    // Only server 0 still has these 50 records.
    cluster.crash_server(0);
    restart_server(&mut cluster, 1, old_disk);
    cluster.network.heal_partitions();
    cluster.network.block_directions([(0, 2)]);
    cluster.paused_nodes.clear();
    cluster.run_for(100);
    let head = cluster.model.get_head();
    cluster.run_for(5000);
    assert_eq!((cluster.model.get_head(), cluster.find_leader(), cluster.is_ready(1)), (head, None, false));
    assert_eq!(cluster.list_statuses()[0]["recovery"]["awaited_servers"], serde_json::json!([0]));
    cluster.network.heal_partitions();
    cluster.start_server(0).unwrap();
    cluster.verify_convergence();
}

#[test]
fn keep_commits_when_the_leader_stops_right_after_an_erased_voter_joins() {
    for seed in 0..4 {
        let mut cluster = start_loaded_cluster(seed, 3);
        let leader = cluster.find_leader().unwrap();
        let (erased, lagging) = ((leader + 1) % 3, (leader + 2) % 3);
        cluster.network.block_directions([(leader, lagging), (lagging, leader)]);
        cluster.wait_for_commits(50);
        restart_server(&mut cluster, erased, MemoryDisk::default());
        while !cluster.list_statuses()[erased]["recovery"].is_null() {
            cluster.run_for(1);
        }
        let statuses = cluster.list_statuses();
        assert_eq!(statuses[erased]["term"], statuses[leader]["term"]);
        cluster.paused_nodes.insert(leader);
        cluster.network.block_directions([(leader, erased), (erased, leader)]);
        cluster.wait_for_commits(20);
        cluster.paused_nodes.clear();
        cluster.network.heal_partitions();
        cluster.verify_convergence();
    }
}

#[test]
fn keep_a_shard_when_the_only_replica_that_applied_its_records_is_erased() {
    let mut cluster = start_loaded_cluster(1, 5);
    // Shard 2 is on servers 2, 3 and 4. The last two store the writer's parts, but receive no records.
    cluster.network.block_directions((0..3).flat_map(|voter| [(voter, 3), (voter, 4)]));
    cluster.wait_for_commits(400);
    restart_server(&mut cluster, 2, MemoryDisk::default());
    cluster.network.heal_partitions();
    cluster.verify_convergence();
}

/// Lets two replicas of a shard lag during `write_records`, then erases the third and makes it the leader.
fn check_erased_leader_of_lagging_replicas(write_records: impl FnOnce(&mut Cluster)) {
    let mut cluster = start_loaded_cluster(1, 5);
    cluster.wait_for_commits(300);
    // Shard 3 is on servers 3, 4 and 0.
    cluster.network.block_directions((0..3).flat_map(|voter| [(voter, 3), (voter, 4)]));
    write_records(&mut cluster);
    (0..5).for_each(|index| cluster.crash_server(index));
    cluster.network.heal_partitions();
    cluster.hosts[0].disk = MemoryDisk::default();
    while cluster.find_leader() != Some(0) {
        (0..3).for_each(|index| cluster.crash_server(index));
        (0..3).for_each(|index| cluster.start_server(index).unwrap());
        cluster.run_until(|cluster| cluster.find_leader().is_some());
    }
    (3..5).for_each(|index| cluster.start_server(index).unwrap());
    cluster.verify_convergence();
}

#[test]
fn keep_a_shard_when_its_erased_replica_leads_the_two_lagging_ones() {
    check_erased_leader_of_lagging_replicas(|cluster| _ = cluster.wait_for_commits(30));
}

/// Makes the writer propose 44 MiB of records, and runs until they are committed or commits have stopped.
pub fn propose_large_records(cluster: &mut Cluster) {
    cluster.network.conditions.queued_bytes_factor = 1;
    let sizes = [1, 11 << 20, 11 << 20, 11 << 20, 11 << 20];
    cluster.model.queued_applications = sizes.map(|byte_count| vec![0; byte_count].into()).into();
    cluster.run_for(3000);
    assert!(cluster.model.queued_applications.is_empty());
}

#[test]
fn keep_a_shard_when_more_records_are_proposed_than_a_snapshot_holds() {
    check_erased_leader_of_lagging_replicas(|cluster| {
        cluster.wait_for_commits(30);
        propose_large_records(cluster);
    });
}

#[test]
fn advance_the_horizon_although_no_process_outlives_the_retention() {
    let mut cluster = Cluster::start_with_config(1, 1, |config| config.retention = std::time::Duration::from_secs(4));
    for _ in 0..5 {
        cluster.run_for(3000);
        cluster.crash_server(0);
        cluster.start_server(0).unwrap();
    }
    assert!(cluster.model.get_head().index > 100);
    let oldest_position = &cluster.list_statuses()[0]["oldest_retained_version"][1];
    assert_ne!(*oldest_position, 0, "frequent restarts keep the horizon still");
}

#[test]
fn retain_every_record_for_the_whole_retention_across_restarts() {
    const RETENTION_LIFETIME_COUNT: usize = 3;
    for server_count in [1, 3] {
        let retention = std::time::Duration::from_secs(3 * RETENTION_LIFETIME_COUNT as u64);
        let mut cluster = Cluster::start_with_config(1, server_count, move |config| config.retention = retention);
        let (mut start_positions, mut oldest_position) = (Vec::new(), 0);
        for _ in 0..10 {
            start_positions.push(cluster.model.get_head().version.position);
            cluster.run_for(3000);
            oldest_position = cluster.list_statuses()[0]["oldest_retained_version"][1].as_u64().unwrap();
            assert!(oldest_position <= start_positions[start_positions.len().saturating_sub(RETENTION_LIFETIME_COUNT)]);
            (0..server_count).for_each(|server| cluster.crash_server(server));
            (0..server_count).for_each(|server| cluster.start_server(server).unwrap());
        }
        assert!(oldest_position > start_positions[1], "the horizon stays at {oldest_position}: {start_positions:?}");
        cluster.verify_convergence();
    }
}

#[test]
#[should_panic(expected = "K8: all commits wait for two lagging replicas of one shard")]
fn keep_committing_while_two_replicas_of_a_shard_lag() {
    let mut cluster = start_loaded_cluster(1, 5);
    cluster.network.block_directions((0..3).flat_map(|voter| [(voter, 3), (voter, 4)]));
    propose_large_records(&mut cluster);
    let head = cluster.model.get_head();
    cluster.run_for(1000);
    assert_ne!(cluster.model.get_head(), head, "K8: all commits wait for two lagging replicas of one shard");
}

#[test]
fn delay_commits_only_until_a_second_replica_of_each_shard_has_caught_up() {
    let mut cluster = start_loaded_cluster(1, 5);
    cluster.network.block_directions((0..3).flat_map(|voter| [(voter, 3), (voter, 4)]));
    propose_large_records(&mut cluster);
    let head = cluster.model.get_head();
    cluster.run_for(1000);
    assert_eq!(cluster.model.get_head(), head);
    cluster.crash_server(4);
    cluster.network.heal_partitions();
    cluster.wait_for_commits(20);
    // A single lagging replica delays nothing.
    propose_large_records(&mut cluster);
    cluster.wait_for_commits(20);
    cluster.start_server(4).unwrap();
    cluster.verify_convergence();
}

#[test]
fn rejoin_after_a_restart_with_a_full_buffer_of_parts() {
    const BUFFERED_BYTES_MAX: usize = 100_000;
    let mut cluster = Cluster::start_with_config(1, 3, |config| {
        config.buffered_bytes_max = BUFFERED_BYTES_MAX;
        config.retention = Duration::from_secs(360);
        config.record_bytes_max = 64 << 20;
    });
    cluster.writers.iter_mut().for_each(|writer| writer.inline_probability = 0.0);
    cluster.wait_for_commits(20);
    let index = (cluster.find_leader().unwrap() + 1) % 3;
    cluster.network.block_directions((0..3).map(|peer| (peer, index)));
    cluster.run_until(|cluster| cluster.hosts[index].metrics.buffered_bytes.get() >= BUFFERED_BYTES_MAX as i64);
    cluster.wait_for_commits(20);
    cluster.stop_writers();
    cluster.run_for(5000);
    cluster.crash_server(index);
    cluster.network.heal_partitions();
    cluster.start_server(index).unwrap();
    cluster.wait_until_ready();
    cluster.writers.iter_mut().for_each(|writer| writer.is_generating = true);
    cluster.verify_convergence();
}

#[test]
fn commit_in_a_new_epoch_after_abandoned_parts_have_filled_all_buffers() {
    const BUFFERED_BYTES_MAX: usize = 100_000;
    for has_restart in [false, true] {
        let mut cluster = Cluster::start_with_config(1, 3, |config| config.buffered_bytes_max = BUFFERED_BYTES_MAX);
        cluster.wait_for_commits(20);
        cluster.stop_writers();
        let index = cluster.writers.iter().position(|writer| writer.active.is_some()).unwrap();
        let node = cluster.get_writer_node(index);
        cluster.writers[index].abandon_large_part(&mut cluster.network.get_endpoint(node), BUFFERED_BYTES_MAX);
        cluster.paused_nodes.insert(node);
        cluster.run_for(500);
        assert!(cluster.hosts.iter().all(|host| host.metrics.buffered_bytes.get() >= BUFFERED_BYTES_MAX as i64));
        for server in (0..3).filter(|_| has_restart) {
            cluster.crash_server(server);
            cluster.start_server(server).unwrap();
        }
        cluster.paused_nodes.clear();
        cluster.writers.iter_mut().for_each(|writer| writer.is_generating = true);
        cluster.verify_convergence();
    }
}

#[test]
fn acknowledge_no_part_before_it_is_durable() {
    let mut cluster = start_loaded_cluster(1, 3);
    cluster.stop_writers();
    cluster.hosts.iter_mut().for_each(|host| host.is_disk_stalled = true);
    cluster.writers.iter_mut().for_each(|writer| writer.is_generating = true);
    cluster.run_for(400);
    let records: Vec<_> = cluster.writers.iter().flat_map(|writer| &writer.in_flight).collect();
    assert!(!records.is_empty() && records.iter().all(|record| record.stored_at.is_empty()));
}

#[test]
fn report_no_readiness_while_a_journal_write_hangs() {
    let mut cluster = Cluster::start_with_config(1, 3, |config| config.flush_bytes = 1 << 20);
    cluster.wait_for_commits(30);
    cluster.wait_until_ready();
    let follower = (cluster.find_leader().unwrap() + 1) % 3;
    cluster.hosts[follower].is_disk_stalled = true;
    cluster.run_for(6000);
    assert_eq!((0..3).filter(|index| !cluster.is_ready(*index)).collect::<Vec<_>>(), [follower]);
    cluster.hosts[follower].is_disk_stalled = false;
    cluster.wait_until_ready();
}

#[test]
fn commit_no_record_before_it_is_durable_on_a_quorum() {
    let mut cluster = start_loaded_cluster(1, 3);
    cluster.stop_writers();
    let (leader, head) = (cluster.find_leader().unwrap(), cluster.model.get_head());
    cluster.hosts.iter_mut().enumerate().for_each(|(index, host)| host.is_disk_stalled = index != leader);
    // A fork has no parts, so only its record's durability holds it back.
    for writer in &mut cluster.writers {
        (writer.is_generating, writer.requested_timeline) = (true, head.version.timeline);
    }
    cluster.run_for(2000);
    assert_eq!(cluster.model.get_head(), head);
}

#[test]
fn fence_a_paused_writer_and_delete_its_orphan_parts() {
    let mut cluster = start_loaded_cluster(1, 3);
    let old_writer = cluster.writers.iter().position(|writer| writer.active.is_some()).unwrap();
    cluster.run_until(|cluster| cluster.writers[old_writer].has_unappended_parts());
    cluster.paused_nodes.insert(cluster.get_writer_node(old_writer));
    cluster.wait_for_commits(20);
    cluster.paused_nodes.clear();
    cluster.verify_convergence();
    assert!(cluster.writers[old_writer].active.is_none());
    assert!(cluster.hosts.iter().any(|host| host.metrics.orphan_parts.get() > 0));
}

#[test]
fn refuse_the_disk_of_another_log() {
    let (mut cluster, other_cluster) = (start_loaded_cluster(1, 3), start_loaded_cluster(2, 3));
    restart_server(&mut cluster, 1, other_cluster.hosts[1].disk.copy_files());
    cluster.run_until(|cluster| cluster.get_failure(1).is_some());
    assert_eq!(cluster.get_failure(1), Some(LogError::ForeignLog.to_string()));
    restart_server(&mut cluster, 1, MemoryDisk::default());
    cluster.verify_convergence();
}

#[test]
fn refuse_another_layout() {
    let mut cluster = start_loaded_cluster(1, 3);
    cluster.crash_server(1);
    cluster.hosts[1].config.topology.shard_count += 1;
    assert!(matches!(cluster.start_server(1), Err(LogError::LayoutMismatch { .. })));
    restart_server(&mut cluster, 1, MemoryDisk::default());
    cluster.run_for(2000);
    assert!(!cluster.is_ready(1) && cluster.list_statuses()[1].to_string().contains("shard_count: 6"));
}

#[test]
fn stop_with_a_clear_error_on_a_full_disk() {
    let mut cluster = start_loaded_cluster(1, 1);
    cluster.hosts[0].disk.set_full(true);
    cluster.run_until(|cluster| cluster.get_failure(0).is_some());
    assert!(cluster.get_failure(0).unwrap().ends_with("no storage space") && !cluster.is_ready(0));
    cluster.crash_server(0);
    cluster.hosts[0].disk.set_full(false);
    cluster.start_server(0).unwrap();
    cluster.verify_convergence();
}

#[test]
fn repair_or_refuse_when_data_files_are_lost() {
    for server_count in [1, 3] {
        let mut cluster = start_loaded_cluster(1, server_count);
        cluster.crash_server(0);
        let file_system = cluster.hosts[0].disk.get_file_system();
        let names = file_system.list_files().unwrap();
        names.iter().filter(|name| name.starts_with("data-")).for_each(|name| file_system.remove_file(name).unwrap());
        match cluster.start_server(0) {
            Ok(()) if server_count > 1 => cluster.verify_convergence(),
            result => assert!(server_count == 1 && matches!(result, Err(LogError::MissingFile { .. }))),
        }
    }
}

#[test]
fn retain_a_version_for_the_retention_period_and_then_expire_it() {
    let mut cluster = start_loaded_cluster(3, 1);
    let (index, retention) = (cluster.model.get_head().index, cluster.hosts[0].config.retention);
    cluster.run_for((retention - Duration::from_millis(200)).as_millis() as u64);
    assert_eq!(cluster.load_streams(0, index), LoadOutcome::Complete);
    cluster.run_for(3 * retention.as_millis() as u64);
    assert_eq!(cluster.load_streams(0, index), LoadOutcome::Expired);
}

#[test]
fn bound_disk_use_by_the_rows_and_the_retained_changes() {
    let mut cluster = start_loaded_cluster(1, 1);
    cluster.wait_for_commits(700);
    let early_bytes = cluster.hosts[0].disk.get_used_bytes();
    (0..5).for_each(|_| _ = cluster.wait_for_commits(1000));
    let late_bytes = cluster.hosts[0].disk.get_used_bytes();
    assert!(late_bytes < 2 * early_bytes, "grew from {early_bytes} to {late_bytes} bytes");
}

#[test]
fn request_a_fork_when_all_disks_went_back() {
    let mut cluster = start_loaded_cluster(1, 3);
    let backups: Vec<_> = cluster.hosts.iter().map(|host| host.disk.copy_files()).collect();
    let backup_index = cluster.model.get_head().index;
    cluster.wait_for_commits(100);
    (0..3).for_each(|index| cluster.crash_server(index));
    cluster.run_for(200);
    cluster.model.committed.truncate(backup_index as usize - 10);
    cluster.writers.iter_mut().for_each(|writer| writer.give_up_epoch());
    backups.into_iter().enumerate().for_each(|(index, disk)| restart_server(&mut cluster, index, disk));
    let lost_timeline = cluster.readers[0].resume.unwrap().1.version.timeline;
    cluster.run_until(|cluster| matches!(cluster.readers[0].feed_starts.last(), Some(FeedStart::Diverged { .. })));
    assert!(cluster.readers[0].resume.unwrap().1.version.timeline > lost_timeline);
    cluster.verify_convergence();
}

#[test]
fn serve_feeds_and_parts_without_a_restart_while_healthy() {
    let mut cluster = start_loaded_cluster(1, 3);
    cluster.verify_convergence();
    for reader in &cluster.readers {
        assert!(reader.feed_starts.len() == 1 && reader.received_part_count > 300);
    }
}
