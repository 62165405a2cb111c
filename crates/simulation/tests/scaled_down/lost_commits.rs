//! A wait for a commit that the log lacks, after a restore of its disks or a reload.

use livejoin_cluster::Role;
use livejoin_progress::Version;
use livejoin_simulation::{Simulation, SimulationConfig, Upstream, heal_faults};
use serde_json::{Value, json};

use crate::SECOND;
use crate::client::{Client, UserView, create_issue, insert_issues, start_single_engine};

/// Copies the disks while only the leader has a record, if `has_uncommitted_record`. A commit of the next writer then
/// takes its version, and the copies return. Returns whether a `sync` confirms that lost commit.
fn is_lost_commit_confirmed(has_uncommitted_record: bool) -> bool {
    let simulation = &mut start_single_engine(SimulationConfig::default());
    insert_issues(simulation, [1], 0);
    let leader = simulation.cluster.find_log_leader().unwrap();
    let (servers, primaries) = (simulation.cluster.list_nodes(Role::Log), simulation.cluster.list_nodes(Role::Primary));
    let followers = Vec::from_iter(servers.clone().filter(|node| *node != leader));
    followers.iter().for_each(|node| simulation.cluster.hosts[*node].is_paused = true);
    if has_uncommitted_record {
        simulation.writers.add_transaction(&mut simulation.history, vec![create_issue(2, 1, 1)]);
    }
    simulation.run_for(SECOND / 10);
    let disks = Vec::from_iter(servers.clone().map(|node| simulation.cluster.hosts[node].disk.copy_files()));
    simulation.writers = Default::default();
    primaries.chain([leader]).for_each(|node| simulation.cluster.crash_process(node, false));
    for node in followers {
        simulation.cluster.network.disconnect_node(node, false);
        simulation.cluster.network.connect_node(node);
        simulation.cluster.hosts[node].is_paused = false;
    }
    simulation.run_for(3 * SECOND);
    heal_faults(simulation);
    simulation.run_for(5 * SECOND);
    insert_issues(simulation, [3], 0);
    let lost_version = simulation.history.get_head().point.version;
    (0..simulation.cluster.hosts.len()).for_each(|node| simulation.cluster.crash_process(node, false));
    servers.zip(disks).for_each(|(node, disk)| simulation.cluster.hosts[node].disk = disk);
    // The model would stop the test at the second record with that version.
    simulation.cluster.network.sent_messages = None;
    simulation.writers = Default::default();
    heal_faults(simulation);
    simulation.run_for(10 * SECOND);
    let client = Client::open_view(simulation, UserView { query: "issue_count", team_id: 0, user_id: 0 });
    client.send_message(simulation, json!({"type": "sync", "version": lost_version}));
    simulation.run_for(5 * SECOND);
    let messages = client.take_messages(simulation);
    let has_reached_version = |message: &Value| {
        serde_json::from_value::<Version>(message["version"].clone()).is_ok_and(|version| version >= lost_version)
    };
    messages.iter().find(|message| has_reached_version(message)).expect("the sync is answered")["type"] != "rewound"
}

#[test]
#[should_panic(expected = "A16b: a lost commit is confirmed, since a restored record has its version")]
fn confirm_no_commit_that_is_lost_with_copies_from_a_change_of_the_writer() {
    assert!(!is_lost_commit_confirmed(false));
    assert!(
        !is_lost_commit_confirmed(true),
        "A16b: a lost commit is confirmed, since a restored record has its version"
    );
}

#[test]
#[should_panic(expected = "U13: a client without outcome_unknown gets rewound for a commit that has survived")]
fn report_no_surviving_commit_as_rewound_to_a_client_without_outcome_unknown() {
    let config =
        SimulationConfig { upstream: Upstream::Postgres, primary_count: 1, tab_count: 0, ..Default::default() };
    let simulation = &mut Simulation::new(config, 1);
    simulation.wait_until_ready();
    let source = simulation.cluster.list_nodes(Role::Primary).start;
    simulation.cluster.crash_process(source, false);
    simulation.cluster.postgres.commit_operations(&[create_issue(1, 0, 1)]);
    let version = Version::new(1, simulation.cluster.postgres.get_wal().get_end_lsn());
    simulation.cluster.postgres.slot = None;
    heal_faults(simulation);
    simulation.run_for(10 * SECOND);
    assert!(!simulation.history.is_lost_upstream(version));
    let client = Client::connect_user(simulation, 0);
    client.send_message(simulation, json!({"type": "sync", "version": version}));
    simulation.run_for(SECOND);
    assert!(
        client.take_messages(simulation).iter().all(|message| message["type"] != "rewound"),
        "U13: a client without outcome_unknown gets rewound for a commit that has survived"
    );
}
