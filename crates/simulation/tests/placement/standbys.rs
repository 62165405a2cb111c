//! What standbys cost, when an engine drops them, and promotions that the checksums alone do not protect.

use std::time::Duration;

use livejoin_cluster::{Priority, Role};
use livejoin_simulation::{Column, Operation, Query, Simulation, SimulationConfig, Table, View};
use livejoin_test_network::LinkLimits;

use crate::list_view_counts;

const SECOND: Duration = Duration::from_secs(1);
const RECORD_INTERVAL: Duration = Duration::from_millis(20);

/// Two engines and one partition. Tab `i` shows the issue counts and the users of team `i`, and the scores of all teams.
struct Scenario {
    simulation: Simulation,
    serving_engine: usize,
    standby_engine: usize,
}

impl Scenario {
    fn start(config: SimulationConfig) -> Self {
        let config = SimulationConfig {
            engine_count: 2,
            gateway_count: 1,
            partition_count: 1,
            in_memory_probability: 1.0,
            ..config
        };
        let mut simulation = Simulation::new(config, 1);
        for (team_id, tab) in (0..).zip(&mut simulation.tabs) {
            tab.subscribe([Query::IssueCounts, Query::Roster, Query::TeamScores].map(|query| View {
                query,
                team_id,
                user_id: 0,
            }));
        }
        simulation.wait_until_ready();
        simulation.run_for(5 * SECOND);
        let mut engines = Vec::from_iter(
            list_view_counts(&mut simulation).into_iter().zip(simulation.cluster.list_nodes(Role::Engine)),
        );
        engines.sort_unstable();
        let scenario = Self { simulation, serving_engine: engines[1].1, standby_engine: engines[0].1 };
        assert_eq!(scenario.get_standby_count(), 2 * scenario.simulation.tabs.len() + 1);
        scenario
    }

    fn get_standby_count(&self) -> usize {
        self.simulation.cluster.gateway_metrics.standby_views.get() as usize
    }

    fn commit_record(&mut self, operations: impl IntoIterator<Item = Operation>) {
        let Self { simulation, .. } = self;
        simulation.writers.add_transaction(&mut simulation.history, operations.into_iter().collect());
        simulation.run_for(RECORD_INTERVAL);
        simulation
            .run_until_satisfied(|it| (it.writers.get_pending_count() > 0).then(|| "the commit is pending".to_owned()));
    }

    /// Changes the counts of team 0 and restores them, so that the checksums before and after are equal. Between the two
    /// records is a change of its users. The first also changes the scores, so that the tab gets a message at that version.
    fn commit_reverted_change(&mut self) {
        let comment_values = [(Column::TeamId, 0), (Column::IssueId, -1), (Column::Score, 1)];
        self.commit_record([create_issue(1, 0), Operation::create_insert(Table::Comments, -1, &comment_values)]);
        self.commit_record([Operation::create_insert(Table::Users, -1, &[(Column::TeamId, 0), (Column::Name, 1)])]);
        self.commit_record([Operation::create_delete(Table::Issues, -1)]);
    }

    fn withhold_table(&mut self, engine: usize, table: Option<Table>) {
        self.simulation.set_withheld_streams(engine, table.map(|table| table.get_stream(0, 1)).as_slice());
    }

    /// Commits a reverted change that only the standbys see, and keeps tab 0 between its two records by withholding the users.
    fn fail_over_across_reverted_change(&mut self, before_failover: impl FnOnce(&mut Self)) {
        let streams = [Table::Issues, Table::Users].map(|table| table.get_stream(0, 1));
        self.simulation.set_withheld_streams(self.serving_engine, &streams);
        self.withhold_table(self.standby_engine, Some(Table::Users));
        self.commit_reverted_change();
        before_failover(self);
        self.simulation.cluster.crash_process(self.serving_engine, false);
        self.simulation.run_for(SECOND / 2);
        self.withhold_table(self.standby_engine, None);
        self.simulation.run_for(SECOND);
        assert_eq!(self.simulation.find_staleness(0), None);
    }
}

fn create_issue(index: i64, team_id: i64) -> Operation {
    Operation::create_insert(Table::Issues, -index, &[(Column::TeamId, team_id), (Column::Priority, 1)])
}

#[test]
fn combine_the_records_of_a_standby_and_promote_it_without_a_fetch() {
    const RECORD_COUNT: i64 = 200;
    let mut scenario = Scenario::start(SimulationConfig { tab_count: 1, ..Default::default() });
    let (engine_metrics, gateway_metrics) =
        (scenario.simulation.cluster.engine_metrics.clone(), scenario.simulation.cluster.gateway_metrics.clone());
    let fetch_count = gateway_metrics.fetches.get();
    (1..=RECORD_COUNT).for_each(|index| scenario.commit_record([create_issue(index, 0)]));
    let standby_delta_count = engine_metrics.deltas.get() - gateway_metrics.deltas.get();
    assert!((1..=4).contains(&standby_delta_count), "the standby has computed {standby_delta_count} deltas in 4 s");

    scenario.simulation.cluster.hosts[scenario.serving_engine].is_paused = true;
    (1..=RECORD_COUNT / 4).for_each(|index| scenario.commit_record([create_issue(RECORD_COUNT + index, 0)]));
    scenario.simulation.run_for(RECORD_INTERVAL);
    assert_eq!(scenario.simulation.find_staleness(0), None);
    assert_eq!(gateway_metrics.fetches.get(), fetch_count);
    assert!(scenario.simulation.tabs[0].statistics.delay_max < SECOND / 2);
}

#[test]
fn drop_standbys_without_memory_and_open_them_again_later() {
    let mut scenario = Scenario::start(SimulationConfig::default());
    let standby_count = scenario.get_standby_count();
    scenario.simulation.writers.is_generating = true;
    let reservations = scenario.simulation.cluster.exhaust_engine_memory(Priority::Cache);
    scenario.simulation.run_for(2 * SECOND);
    assert_eq!(scenario.get_standby_count(), 0);
    assert_eq!(scenario.simulation.cluster.engine_metrics.dropped_standbys.get(), standby_count as u64);
    scenario.simulation.writers.is_generating = false;

    drop(reservations);
    scenario.simulation.run_for(62 * SECOND);
    assert_eq!(scenario.get_standby_count(), standby_count);
    scenario.simulation.verify_convergence();
    assert!(scenario.simulation.tabs.iter().all(|tab| tab.statistics.delay_max < SECOND / 4));
}

#[test]
fn replay_the_gaps_of_a_promoted_standby() {
    // With at least one of the offsets, both records are in the same interval.
    let skip_counts = [Duration::ZERO, SECOND / 10].map(|offset| {
        let config =
            SimulationConfig { tab_count: 1, skip_gain_min: 0, standby_interval: SECOND / 5, ..Default::default() };
        let mut scenario = Scenario::start(config);
        let metrics = scenario.simulation.cluster.engine_metrics.clone();
        let mut skip_count = 0;
        scenario.simulation.run_for(offset);
        scenario.fail_over_across_reverted_change(|scenario| {
            scenario.simulation.run_for(SECOND * 3 / 5);
            skip_count = metrics.skips.get();
        });
        assert_eq!(metrics.refused_promotions.get(), 0);
        skip_count
    });
    assert_ne!(skip_counts, [0, 0]);
}

#[test]
fn refuse_a_promotion_whose_events_are_evicted() {
    const TEAM_COUNT: i64 = 100;
    // The ring buffer has room for about 200 deltas.
    let config = SimulationConfig {
        tab_count: TEAM_COUNT as usize,
        team_count: TEAM_COUNT,
        history_bytes_max: 100_000,
        standby_interval: Duration::ZERO,
        ..Default::default()
    };
    let mut scenario = Scenario::start(config);
    scenario.fail_over_across_reverted_change(|scenario| {
        for round in 1..=4 {
            scenario.commit_record((1..TEAM_COUNT).map(|team_id| create_issue(round * TEAM_COUNT + team_id, team_id)));
        }
    });
    assert!(scenario.simulation.cluster.engine_metrics.refused_promotions.get() > 0);
}

#[test]
fn answer_a_promotion_only_once_the_standby_has_reached_its_version() {
    let mut scenario = Scenario::start(SimulationConfig { tab_count: 1, ..Default::default() });
    scenario.withhold_table(scenario.standby_engine, Some(Table::Issues));
    scenario.commit_reverted_change();
    scenario.simulation.cluster.crash_process(scenario.serving_engine, false);
    scenario.simulation.run_for(SECOND / 4);
    scenario.withhold_table(scenario.standby_engine, None);
    scenario.commit_record([create_issue(2, 0)]);
    scenario.simulation.run_for(SECOND);
    assert_eq!(scenario.simulation.find_staleness(0), None);
    let metrics = &scenario.simulation.cluster.engine_metrics;
    assert_eq!(
        (metrics.refused_promotions.get(), scenario.simulation.cluster.gateway_metrics.frontier_violations.get()),
        (0, 0)
    );
}

#[test]
fn keep_most_views_on_a_paused_engine_while_the_other_has_no_capacity() {
    const TEAM_COUNT: i64 = 2000;
    let config = SimulationConfig {
        engine_count: 2,
        gateway_count: 1,
        partition_count: 1,
        tab_count: 40,
        team_count: TEAM_COUNT,
        ..Default::default()
    };
    let mut simulation = Simulation::new(config, 1);
    simulation.wait_until_ready();
    simulation.run_for(3 * SECOND);
    let standby_reservations = simulation.cluster.exhaust_engine_memory(Priority::Standby);
    for team_id in 0..TEAM_COUNT {
        simulation.tabs[team_id as usize % 40].subscribe([View { query: Query::IssueCounts, team_id, user_id: 0 }]);
    }
    simulation.verify_convergence();
    let engine_index = list_view_counts(&mut simulation).iter().position(|count| *count == TEAM_COUNT as u64).unwrap();
    let engine = simulation.cluster.list_nodes(Role::Engine).start + engine_index;

    let resume_reservations = simulation.cluster.exhaust_engine_memory(Priority::Resume);
    simulation.cluster.hosts[engine].is_paused = true;
    simulation.run_for(2 * SECOND);
    let moved_count = simulation.cluster.gateway_metrics.moved_views.get();
    assert!((1..TEAM_COUNT as u64 / 2).contains(&moved_count), "{moved_count} views have moved");

    drop((standby_reservations, resume_reservations));
    simulation.run_for(SECOND / 2);
    assert_eq!(list_view_counts(&mut simulation)[1 - engine_index], TEAM_COUNT as u64);
}

fn count_indexed_rows(simulation: &mut Simulation, engine: usize) -> u64 {
    let (process, endpoint) = simulation.cluster.access_process(engine).unwrap();
    process.get_node_mut().get_status(&endpoint)["row_count"].as_u64().unwrap()
}

#[test]
fn index_the_changes_of_a_standby_partition_only_once_they_are_due() {
    const RECORD_COUNT: u64 = 20;
    let mut scenario =
        Scenario::start(SimulationConfig { tab_count: 1, slice_rows_max: Some(1024), ..Default::default() });
    let engines = [scenario.serving_engine, scenario.standby_engine];
    let count_rows = |scenario: &mut Scenario| engines.map(|it| count_indexed_rows(&mut scenario.simulation, it));
    assert_eq!(count_rows(&mut scenario), [0, 0]);
    (1..=RECORD_COUNT).for_each(|index| scenario.commit_record([create_issue(index as i64, 0)]));
    scenario.simulation.run_for(RECORD_INTERVAL);
    // The scores read the whole table, which is a second input and is never deferred.
    assert_eq!(count_rows(&mut scenario), [2 * RECORD_COUNT, RECORD_COUNT]);
    scenario.simulation.run_for(5 * SECOND / 2);
    assert_eq!(count_rows(&mut scenario), [2 * RECORD_COUNT; 2]);
}

#[test]
fn return_all_views_of_a_partition_within_one_round_trip() {
    const TEAM_COUNT: i64 = 1000;
    const LINK_DELAY: Duration = Duration::from_millis(50);
    let config = SimulationConfig {
        engine_count: 2,
        gateway_count: 1,
        partition_count: 1,
        tab_count: 40,
        team_count: TEAM_COUNT,
        ..Default::default()
    };
    let mut simulation = Simulation::new(config, 1);
    simulation.wait_until_ready();
    simulation.run_for(3 * SECOND);
    for team_id in 0..TEAM_COUNT {
        simulation.tabs[team_id as usize % 40].subscribe([View { query: Query::IssueCounts, team_id, user_id: 0 }]);
    }
    simulation.run_for(10 * SECOND);
    let metrics = simulation.cluster.gateway_metrics.clone();
    assert_eq!(metrics.standby_views.get(), TEAM_COUNT);
    let engine_index = list_view_counts(&mut simulation).iter().position(|count| *count == TEAM_COUNT as u64).unwrap();
    let engine = simulation.cluster.list_nodes(Role::Engine).start + engine_index;
    simulation.cluster.network.limit_links(engine, LinkLimits { bytes_per_second: u32::MAX, extra_delay: LINK_DELAY });
    simulation.cluster.hosts[engine].is_paused = true;
    simulation.run_for(2 * SECOND);
    simulation.cluster.hosts[engine].is_paused = false;
    assert_eq!(metrics.moved_views.get(), TEAM_COUNT as u64);

    simulation.run_until_satisfied(|_| {
        (metrics.moved_views.get() == TEAM_COUNT as u64).then(|| "no view has returned".to_owned())
    });
    simulation.run_for(2 * LINK_DELAY);
    assert_eq!(metrics.moved_views.get(), 2 * TEAM_COUNT as u64);
}
