//! Engines that restart from the rows on their disks.

use std::time::Duration;

use livejoin_cluster::Role;
use livejoin_log::{DiskLimits, FileSystem, MemoryDisk};
use livejoin_primary::Request;
use livejoin_progress::Version;
use livejoin_protocol::Message;
use livejoin_protocol::reader::{ReaderRequest, ReaderResponse};
use livejoin_simulation::{Column, Fault, Injector, Operation, Query, Simulation, SimulationConfig, Table, View};
use livejoin_test_network::LinkLimits;

const SECOND: Duration = Duration::from_secs(1);

/// One engine serves a confined query and one with a replicated table, and has merged most changes into its bases.
fn start_simulation(config: SimulationConfig) -> Simulation {
    let config =
        SimulationConfig { engine_count: 1, primary_count: 1, tab_count: 2, in_memory_probability: 0.0, ..config };
    let mut simulation = Simulation::new(config, 1);
    for (team_id, tab) in (0..).zip(&mut simulation.tabs) {
        tab.subscribe([Query::Board, Query::Weights].map(|query| View { query, team_id, user_id: 0 }));
    }
    simulation.wait_until_ready();
    run_load(&mut simulation, 5 * SECOND);
    simulation
}

fn run_load(simulation: &mut Simulation, duration: Duration) {
    simulation.writers.is_generating = true;
    simulation.run_for(duration);
    simulation.writers.is_generating = false;
    simulation.run_for(2 * SECOND);
}

fn stop_engine(simulation: &mut Simulation) -> usize {
    let node = simulation.cluster.list_nodes(Role::Engine).start;
    simulation.cluster.crash_process(node, false);
    node
}

fn overwrite_runs(disk: &MemoryDisk) {
    for name in disk.list_files().unwrap().into_iter().filter(|name| name.starts_with("runs-")) {
        disk.write_range(&name, 8, &vec![0; disk.get_file_bytes(&name).unwrap() as usize - 8]).unwrap();
    }
}

#[derive(Debug, PartialEq, Eq)]
struct Loads {
    has_adopted_base: bool,
    has_whole_load: bool,
}

const ONLY_CHANGES: Loads = Loads { has_adopted_base: true, has_whole_load: false };
const ONLY_ROWS: Loads = Loads { has_adopted_base: false, has_whole_load: true };

/// Checks every result until the tabs are current again.
fn start_engine(simulation: &mut Simulation, node: usize) -> Loads {
    let metrics = simulation.cluster.engine_metrics.clone();
    let (adopted_count, loaded_count) = (metrics.adopted_bases.get(), metrics.loaded_inputs.get());
    simulation.cluster.start_process(node).unwrap();
    simulation.verify_convergence();
    Loads {
        has_adopted_base: metrics.adopted_bases.get() > adopted_count,
        has_whole_load: metrics.loaded_inputs.get() > loaded_count,
    }
}

#[test]
fn fetch_only_the_changes_and_resume_tabs_from_them() {
    for history_bytes_max in [2000, 256 << 20] {
        let mut simulation = start_simulation(SimulationConfig { history_bytes_max, ..Default::default() });
        let node = stop_engine(&mut simulation);
        run_load(&mut simulation, SECOND);
        assert_eq!(start_engine(&mut simulation, node), ONLY_CHANGES);
        assert!(simulation.tabs.iter().all(|tab| tab.statistics.reset_counts.is_empty()));
        if history_bytes_max > 2000 {
            assert_eq!(simulation.cluster.engine_metrics.log_reads.get(), 0);
        }
    }
}

#[test]
fn fetch_no_change_that_the_previous_process_has_received() {
    let mut simulation = start_simulation(SimulationConfig::default());
    let Version { timeline, position } = simulation.history.get_head().point.version;
    run_load(&mut simulation, 2 * SECOND);
    simulation.writers.send_control_request(&mut simulation.cluster, || Request::Rewind { timeline, position });
    run_load(&mut simulation, 2 * SECOND);
    let node = stop_engine(&mut simulation);
    let count_loaded_bytes =
        |it: &Simulation| it.cluster.hosts.iter().map(|host| host.log_metrics.loaded_bytes.get()).sum::<u64>();
    let initial_byte_count = count_loaded_bytes(&simulation);
    simulation.cluster.start_process(node).unwrap();
    simulation.wait_until_ready();
    assert_eq!(count_loaded_bytes(&simulation), initial_byte_count);
    simulation.verify_convergence();
}

#[test]
fn resume_from_the_newest_changes_of_a_catch_up_that_exceeds_the_history() {
    let config = SimulationConfig {
        engine_count: 2,
        tab_count: 1,
        partition_count: 1,
        history_bytes_max: 100_000,
        slice_rows_max: Some(1024),
        in_memory_probability: 0.0,
        ..Default::default()
    };
    let mut simulation = Simulation::new(config, 1);
    simulation.tabs[0].subscribe([View { query: Query::IssueCounts, team_id: 0, user_id: 0 }]);
    simulation.wait_until_ready();
    simulation.run_for(2 * SECOND);
    let insert_issues = |simulation: &mut Simulation, batch_index: i64| {
        let create_issue =
            |id: i64| Operation::create_insert(Table::Issues, -id, &[(Column::TeamId, 0), (Column::Priority, 1)]);
        let operations = (batch_index * 50 + 1..=batch_index * 50 + 50).map(create_issue).collect();
        simulation.writers.add_transaction(&mut simulation.history, operations);
        simulation.run_for(SECOND / 10);
    };
    let node = stop_engine(&mut simulation);
    (0..100).for_each(|batch_index| insert_issues(&mut simulation, batch_index));
    simulation.run_until_satisfied(|it| it.find_staleness(0));
    simulation.cluster.crash_process(node + 1, false);
    insert_issues(&mut simulation, 100);
    let loaded_count = simulation.cluster.engine_metrics.loaded_inputs.get();
    simulation.cluster.start_process(node).unwrap();
    simulation.run_until_satisfied(|it| it.find_staleness(0));
    assert_eq!(simulation.cluster.engine_metrics.loaded_inputs.get(), loaded_count);
    assert!(simulation.tabs[0].statistics.reset_counts.is_empty());
    assert_eq!(simulation.cluster.engine_metrics.log_reads.get(), 0);
}

#[test]
fn fetch_only_the_changes_although_they_exceed_the_buffers() {
    let config =
        SimulationConfig { partition_count: 1, history_bytes_max: 2000, pending_bytes_max: 3000, ..Default::default() };
    let mut simulation = start_simulation(config);
    let node = stop_engine(&mut simulation);
    run_load(&mut simulation, 30 * SECOND);
    assert_eq!(start_engine(&mut simulation, node), ONLY_CHANGES);
    assert!(simulation.tabs.iter().all(|tab| tab.statistics.reset_counts.is_empty()));

    run_load(&mut simulation, SECOND);
    stop_engine(&mut simulation);
    assert_eq!(start_engine(&mut simulation, node), ONLY_CHANGES);
}

/// Deletes all but the first `file_count` files of a first process.
fn shorten_journal(disk: &MemoryDisk, file_count: u64) {
    let is_later =
        |name: &String| name.strip_prefix("changes-").is_some_and(|it| it.parse::<u64>().unwrap() >= file_count);
    disk.list_files().unwrap().into_iter().filter(is_later).for_each(|name| disk.remove_file(&name).unwrap());
}

#[test]
fn undo_a_rewind_exactly_after_a_retried_fetch_of_changes() {
    const TEAM_COUNT: i64 = 12;
    let is_changes =
        |message: &Message| matches!(message, Message::ReaderResponse(ReaderResponse::SnapshotChanges { .. }));
    for (transfer_ms, journal_file_count) in (100..=600).step_by(100).flat_map(|it| [(it, 0), (it, 3)]) {
        let mut simulation = start_simulation(SimulationConfig { team_count: TEAM_COUNT, ..Default::default() });
        let node = stop_engine(&mut simulation);
        shorten_journal(&simulation.cluster.hosts[node].disk, journal_file_count);
        let limits = LinkLimits { bytes_per_second: 10_000, extra_delay: Duration::ZERO };
        simulation.cluster.network.limit_links(node, limits);
        simulation.recorded_messages = Some(Vec::new());
        simulation.cluster.start_process(node).unwrap();
        simulation.run_until_satisfied(|it| {
            (!it.recorded_messages.iter().flatten().any(is_changes)).then(|| "no changes were sent".to_owned())
        });
        simulation.run_for(Duration::from_millis(transfer_ms));
        simulation.cluster.network.disconnect_node(node, false);
        simulation.cluster.network.connect_node(node);
        simulation.cluster.network.remove_link_limits();
        simulation.verify_convergence();

        let Version { timeline, position } = simulation.history.get_head().point.version;
        let position = position * 3 / 4;
        run_load(&mut simulation, 2 * SECOND);
        simulation.writers.send_control_request(&mut simulation.cluster, || Request::Rewind { timeline, position });
        simulation.run_for(SECOND);
        simulation.tabs[0].subscribe((0..TEAM_COUNT).map(|team_id| View {
            query: Query::IssueCounts,
            team_id,
            user_id: 0,
        }));
        simulation.verify_convergence();
        assert_eq!(simulation.history.get_head().point.version.timeline, timeline + 1);
    }
}

/// Takes the tabs offline for longer than the engine's history reaches, optionally restarts the engine, and resumes them.
fn resume_beyond_the_history(should_restart: bool, damage_disk: impl FnOnce(&MemoryDisk)) -> u64 {
    let mut simulation = start_simulation(SimulationConfig { history_bytes_max: 2000, ..Default::default() });
    for tab in &mut simulation.tabs {
        tab.offline_until = Duration::MAX;
        tab.disconnect(&mut simulation.cluster);
    }
    run_load(&mut simulation, 10 * SECOND);
    let node = simulation.cluster.list_nodes(Role::Engine).start;
    if should_restart {
        stop_engine(&mut simulation);
        simulation.cluster.start_process(node).unwrap();
        simulation.wait_until_ready();
    }
    damage_disk(&simulation.cluster.hosts[node].disk);
    simulation.recorded_messages = Some(Vec::new());
    simulation.tabs.iter_mut().for_each(|tab| tab.offline_until = Duration::ZERO);
    simulation.verify_convergence();
    assert!(simulation.cluster.engine_metrics.log_resumes.get() > 0);
    assert!(simulation.tabs.iter().all(|tab| tab.statistics.reset_counts.is_empty()));
    let is_load = |message: &&Message| matches!(message, Message::ReaderRequest(ReaderRequest::LoadStreams { .. }));
    simulation.recorded_messages.iter().flatten().filter(is_load).count() as u64
}

#[test]
fn resume_from_old_bases_without_loading_a_table() {
    for should_restart in [false, true] {
        assert_eq!(resume_beyond_the_history(should_restart, |_| {}), 0, "should_restart={should_restart}");
    }
}

#[test]
fn resume_from_the_log_if_the_old_bases_are_corrupt() {
    assert!(resume_beyond_the_history(true, overwrite_runs) > 0);
}

#[test]
fn resume_without_a_base_from_rows_that_exceed_resume_bytes_max() {
    let config = SimulationConfig { history_bytes_max: 2000, resume_bytes_max: Some(10), ..Default::default() };
    let mut simulation = start_simulation(config);
    let node = stop_engine(&mut simulation);
    run_load(&mut simulation, 10 * SECOND);
    simulation.cluster.hosts[node].disk = MemoryDisk::default();
    assert_eq!(start_engine(&mut simulation, node), ONLY_ROWS);
    assert!(simulation.cluster.engine_metrics.log_resumes.get() > 0);
    let reasons: Vec<_> = simulation.tabs.iter().flat_map(|tab| tab.statistics.reset_counts.keys()).collect();
    assert!(reasons.is_empty(), "{reasons:?}");
}

#[test]
fn keep_resumes_on_a_slow_replica_until_they_reach_the_history_of_the_restarted_engine() {
    const TEAM_COUNT: i64 = 30;
    let mut moved_view_count = 0;
    for crashed_index in 0..2 {
        let config = SimulationConfig {
            engine_count: 2,
            partition_count: 1,
            team_count: TEAM_COUNT,
            tab_count: 2,
            in_memory_probability: 0.0,
            resume_bytes_max: Some(10),
            ..Default::default()
        };
        let mut simulation = Simulation::new(config, 1);
        for tab in &mut simulation.tabs {
            tab.subscribe((0..TEAM_COUNT).map(|team_id| View { query: Query::IssueCounts, team_id, user_id: 0 }));
        }
        simulation.wait_until_ready();
        // The rows of the passive replica reach its disk only after the history's duration.
        run_load(&mut simulation, 10 * SECOND);
        simulation.run_for(100 * SECOND);
        let first_node = simulation.cluster.list_nodes(Role::Engine).start;
        let (crashed_node, surviving_node) = (first_node + crashed_index, first_node + 1 - crashed_index);
        let limits = DiskLimits { bytes_per_second: 1 << 20, job_delay: Duration::from_millis(200) };
        simulation.cluster.hosts[surviving_node].disk.set_limits(Some(limits));
        simulation.cluster.crash_process(crashed_node, false);
        simulation.cluster.hosts[crashed_node].disk = MemoryDisk::default();
        simulation.writers.is_generating = true;
        simulation.run_for(SECOND);
        simulation.cluster.start_process(crashed_node).unwrap();
        run_load(&mut simulation, 10 * SECOND);
        simulation.cluster.remove_disk_limits(surviving_node);
        simulation.verify_convergence();
        assert_eq!(simulation.cluster.engine_metrics.log_resumes.get(), 0, "crashed_index={crashed_index}");
        assert!(simulation.tabs.iter().all(|tab| tab.statistics.reset_counts.is_empty()));
        moved_view_count += simulation.cluster.gateway_metrics.moved_views.get();
    }
    assert!(moved_view_count >= TEAM_COUNT as u64, "only {moved_view_count} views returned to the restarted engine");
}

#[test]
fn fetch_only_the_changes_after_an_hour_within_the_retention() {
    let config = SimulationConfig { retention: 4000 * SECOND, history_bytes_max: 2000, ..Default::default() };
    let mut simulation = start_simulation(config);
    let node = stop_engine(&mut simulation);
    for _ in 0..12 {
        run_load(&mut simulation, SECOND);
        simulation.run_for(297 * SECOND);
    }
    assert_eq!(start_engine(&mut simulation, node), ONLY_CHANGES);
}

#[test]
fn keep_idle_inputs_long_after_the_retention() {
    let config = SimulationConfig { retention: SECOND, flush_bytes: 3000, history_bytes_max: 0, ..Default::default() };
    let mut simulation = start_simulation(config);
    let node = stop_engine(&mut simulation);
    // These transactions change only a table that no query reads.
    for _ in 0..200 {
        simulation.writers.add_transaction(&mut simulation.history, Vec::new());
        simulation.run_for(Duration::from_millis(100));
    }
    assert_eq!(start_engine(&mut simulation, node), ONLY_CHANGES);
}

#[test]
fn load_the_inputs_whose_changes_the_log_has_merged() {
    let config = SimulationConfig { retention: SECOND, flush_bytes: 3000, history_bytes_max: 0, ..Default::default() };
    let mut simulation = start_simulation(config);
    let node = stop_engine(&mut simulation);
    run_load(&mut simulation, 20 * SECOND);
    assert!(start_engine(&mut simulation, node).has_whole_load);
}

#[test]
fn discard_the_bases_whose_positions_a_restored_log_has_reused() {
    let mut simulation = start_simulation(SimulationConfig { history_bytes_max: 0, ..Default::default() });
    let mut injector = Injector::default();
    injector.take_backup(&mut simulation);
    run_load(&mut simulation, 5 * SECOND);
    let (node, lost_version) = (stop_engine(&mut simulation), simulation.history.get_head().point.version);
    let primary = simulation.cluster.list_nodes(Role::Primary).start;
    simulation.cluster.crash_process(primary, false);
    injector.inject_fault(&mut simulation, Fault::RestoreBackup);
    simulation.cluster.start_process(primary).unwrap();
    run_load(&mut simulation, 10 * SECOND);
    let version = simulation.history.get_head().point.version;
    assert!(version.timeline == lost_version.timeline && version > lost_version);
    assert!(start_engine(&mut simulation, node).has_whole_load);
}

#[test]
fn discard_the_bases_of_another_log() {
    let mut simulation = start_simulation(SimulationConfig::default());
    let node = stop_engine(&mut simulation);
    let mut other = Simulation::new(simulation.cluster.config.clone(), 2);
    other.wait_until_ready();
    run_load(&mut other, SECOND);
    simulation.cluster.hosts[node].disk = other.cluster.hosts[node].disk.copy_files();
    assert_eq!(start_engine(&mut simulation, node), ONLY_ROWS);
}

#[test]
fn reload_the_inputs_whose_files_are_torn() {
    let mut simulation = start_simulation(SimulationConfig { history_bytes_max: 0, ..Default::default() });
    let node = stop_engine(&mut simulation);
    overwrite_runs(&simulation.cluster.hosts[node].disk);
    assert!(start_engine(&mut simulation, node).has_whole_load);
}
