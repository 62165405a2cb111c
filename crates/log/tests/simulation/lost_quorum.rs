//! A quorum of the voters loses its data.

use livejoin_log::{FileSystem, MemoryDisk};

use crate::cluster::Cluster;
use crate::faults::get_seeds;
use crate::scenarios::{restart_server, start_loaded_cluster};

/// Returns a stopped cluster, and the index of a record after which only servers 0 and 1 have the records.
fn commit_without_third_voter(seed: u64) -> (Cluster, u64) {
    let mut cluster = start_loaded_cluster(seed, 3);
    cluster.verify_convergence();
    let shared_index = cluster.model.get_head().index;
    cluster.crash_server(2);
    cluster.wait_for_commits(30);
    // Directly after a checkpoint, a server has no journal file.
    cluster.run_until(|cluster| (0..2).all(|index| !cluster.list_files(index, "journal-").is_empty()));
    (0..2).for_each(|index| cluster.crash_server(index));
    cluster.run_for(500);
    (cluster, shared_index)
}

#[track_caller]
fn assert_waiting_for_operator(cluster: &mut Cluster) {
    (0..3).for_each(|index| cluster.start_server(index).unwrap());
    cluster.run_for(5000);
    assert_eq!(cluster.find_leader(), None);
    assert!((0..3).all(|index| !cluster.is_ready(index)));
}

#[test]
fn keep_all_commits_when_two_voters_start_once_without_their_volumes() {
    for seed in get_seeds() {
        let (mut cluster, _) = commit_without_third_voter(seed);
        let volumes = [0, 1].map(|index| std::mem::take(&mut cluster.hosts[index].disk));
        assert_waiting_for_operator(&mut cluster);
        let conflict = cluster.list_statuses()[0]["recovery"]["conflict"].to_string();
        assert!(conflict.contains("servers {0, 1}") && conflict.contains("--accept-data-loss"), "{conflict}");
        (0..2).for_each(|index| cluster.crash_server(index));
        volumes.into_iter().enumerate().for_each(|(index, disk)| restart_server(&mut cluster, index, disk));
        cluster.verify_convergence();
    }
}

#[test]
fn wait_for_an_operator_when_two_voters_lack_their_journals() {
    let (mut cluster, _) = commit_without_third_voter(1);
    for index in 0..2 {
        let names = cluster.list_files(index, "journal-");
        names.iter().for_each(|name| cluster.hosts[index].disk.remove_file(name).unwrap());
    }
    assert_waiting_for_operator(&mut cluster);
}

#[test]
fn create_no_log_while_a_non_voter_holds_one() {
    for server_count in [4, 5] {
        let mut cluster = start_loaded_cluster(1, server_count);
        cluster.verify_convergence();
        (0..3).for_each(|index| cluster.crash_server(index));
        let volumes = [0, 1, 2].map(|index| std::mem::take(&mut cluster.hosts[index].disk));
        assert_waiting_for_operator(&mut cluster);
        let conflict = cluster.list_statuses()[0]["recovery"]["conflict"].to_string();
        assert!(conflict.contains("servers {0, 1, 2}"), "{conflict}");
        (0..3).for_each(|index| cluster.crash_server(index));
        volumes.into_iter().enumerate().for_each(|(index, disk)| restart_server(&mut cluster, index, disk));
        cluster.verify_convergence();
    }
}

#[test]
fn create_no_log_in_directories_that_have_only_their_watermarks() {
    for server_count in [1, 3] {
        let mut cluster = start_loaded_cluster(1, server_count);
        for index in 0..server_count {
            cluster.crash_server(index);
            let names = cluster.list_files(index, "").into_iter().filter(|name| name != "watermark");
            names.for_each(|name| cluster.hosts[index].disk.remove_file(&name).unwrap());
        }
        if server_count == 1 {
            assert!(cluster.start_server(0).unwrap_err().to_string().contains("checkpoint"));
        } else {
            assert_waiting_for_operator(&mut cluster);
        }
    }
}

#[test]
fn reuse_no_version_after_an_operator_accepts_the_loss() {
    for seed in get_seeds() {
        let (mut cluster, shared_index) = commit_without_third_voter(seed);
        let lost_timeline = cluster.model.get_head().version.timeline;
        // The fork must need neither a reader nor a writer.
        cluster.paused_nodes.extend(3..8);
        for host in &mut cluster.hosts[..2] {
            host.disk = MemoryDisk::default();
            host.config.accepts_data_loss = true;
        }
        (0..3).for_each(|index| cluster.start_server(index).unwrap());
        while cluster.list_statuses().iter().any(|status| !status["recovery"].is_null()) {
            cluster.run_for(1);
        }
        for index in 0..3 {
            cluster.crash_server(index);
            cluster.hosts[index].config.accepts_data_loss = false;
            cluster.start_server(index).unwrap();
        }
        cluster.wait_until_ready();
        for status in cluster.list_statuses() {
            assert_eq!(status["head_index"], shared_index + 1);
            assert!(status["version"][0].as_u64() > Some(lost_timeline.into()), "{status}");
        }
    }
}

/// With three voters, the restarted one cannot tell this from a restore of its disk while the absent one holds a commit.
#[test]
#[should_panic(expected = "H20: no commit after a voter crashes while another is down")]
fn commit_after_a_crash_while_another_voter_is_down() {
    let mut cluster = start_loaded_cluster(1, 3);
    (1..3).for_each(|index| cluster.crash_server(index));
    cluster.run_for(500);
    let head = cluster.model.get_head();
    cluster.start_server(1).unwrap();
    cluster.run_for(10_000);
    assert_ne!(cluster.model.get_head(), head, "H20: no commit after a voter crashes while another is down");
}
