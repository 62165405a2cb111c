//! Engines near their capacity, which is 2,000 indexed or processed rows per second here.

use std::time::Duration;

use livejoin_cluster::{Priority, Reservation, Role};
use livejoin_primary::Request;
use livejoin_progress::Version;
use livejoin_simulation::{Query, Simulation, SimulationConfig, View};
use livejoin_test_network::Conditions;
use serde_json::Value;

use crate::SECOND;
use crate::client::{Client, UserView, commit_operations, create_issue, insert_issues, start_single_engine};

const ROW_DURATION: Duration = Duration::from_micros(500);
const TEAM_COUNT: i64 = 16;
const DELIVERY_DELAY_MAX: Duration = Duration::from_secs(2);
const RECOVERY_DURATION_MAX: Duration = Duration::from_secs(10);

/// Two engines. Tab `i` shows the issue counts of team `i`.
struct Scenario {
    simulation: Simulation,
    next_issue_id: i64,
    /// They leave the engines no memory for standbys.
    _reservations: Vec<Reservation>,
}

impl Scenario {
    fn start(has_standbys: bool) -> Self {
        let config = SimulationConfig {
            engine_count: 2,
            gateway_count: 1,
            partition_count: TEAM_COUNT as u32,
            team_count: TEAM_COUNT,
            tab_count: TEAM_COUNT as usize,
            in_memory_probability: 0.0,
            engine_row_duration: ROW_DURATION,
            slice_rows_max: Some(16),
            ..Default::default()
        };
        let mut simulation = Simulation::new(config, 1);
        simulation.wait_until_ready();
        simulation.run_for(5 * SECOND);
        let reservations = match has_standbys {
            true => Vec::new(),
            false => simulation.cluster.exhaust_engine_memory(Priority::Standby),
        };
        for (team_id, tab) in (0..).zip(&mut simulation.tabs) {
            tab.subscribe([View { query: Query::IssueCounts, team_id, user_id: 0 }]);
        }
        simulation.run_for(5 * SECOND);
        let standby_count = simulation.cluster.gateway_metrics.standby_views.get();
        assert_eq!(standby_count, if has_standbys { TEAM_COUNT } else { 0 });
        Self { simulation, next_issue_id: 1, _reservations: reservations }
    }

    /// Inserts issues of all teams in turn, in 10 transactions per second.
    fn run_load(&mut self, rows_per_second: i64, duration: Duration) {
        for _ in 0..duration.as_millis() / 100 {
            let ids = self.next_issue_id..self.next_issue_id + rows_per_second / 10;
            self.next_issue_id = ids.end;
            let operations = ids.map(|id| create_issue(id, id % TEAM_COUNT, 1)).collect();
            self.simulation.writers.add_transaction(&mut self.simulation.history, operations);
            self.simulation.run_for(SECOND / 10);
        }
    }

    /// Returns the time until every tab is current, or `RECOVERY_DURATION_MAX` if that is shorter.
    fn measure_catch_up(&mut self) -> Duration {
        let (simulation, mut duration) = (&mut self.simulation, Duration::ZERO);
        while duration < RECOVERY_DURATION_MAX
            && (0..simulation.tabs.len()).any(|tab| simulation.find_staleness(tab).is_some())
        {
            simulation.run_for(SECOND / 10);
            duration += SECOND / 10;
        }
        duration
    }

    /// Runs the load for `duration`, and returns its slowest delivery.
    fn measure_slowest_delivery(&mut self, rows_per_second: i64, duration: Duration) -> Duration {
        self.simulation.tabs.iter_mut().for_each(|tab| tab.statistics.delay_max = Duration::ZERO);
        self.run_load(rows_per_second, duration);
        let catch_up_duration = self.measure_catch_up();
        self.simulation.tabs.iter().map(|tab| tab.statistics.delay_max).fold(catch_up_duration, Duration::max)
    }
}

#[test]
fn keep_up_with_a_load_that_the_engines_hold_without_standbys() {
    let [unprotected_delay, delay] =
        [false, true].map(|has_standbys| Scenario::start(has_standbys).measure_slowest_delivery(700, 20 * SECOND));
    assert!(unprotected_delay <= DELIVERY_DELAY_MAX, "{unprotected_delay:?}");
    assert!(delay <= DELIVERY_DELAY_MAX, "U47: standbys make engines fall behind that keep up without them: {delay:?}");
}

#[test]
fn drop_the_standbys_that_get_no_time_and_fail_over_to_their_replacements() {
    let mut scenario = Scenario::start(true);
    let (engine_metrics, gateway_metrics) =
        (scenario.simulation.cluster.engine_metrics.clone(), scenario.simulation.cluster.gateway_metrics.clone());
    scenario.run_load(700, 25 * SECOND);
    assert!(engine_metrics.dropped_standbys.get() > 0);
    assert_eq!(gateway_metrics.moved_views.get(), 0);

    scenario.simulation.cluster.config.engine_row_duration = Duration::ZERO;
    scenario.run_load(10, 63 * SECOND);
    assert_eq!(gateway_metrics.standby_views.get(), TEAM_COUNT);
    let fetch_count = gateway_metrics.fetches.get();
    let engine = scenario.simulation.cluster.list_nodes(Role::Engine).start;
    scenario.simulation.cluster.crash_process(engine, false);
    assert!(scenario.measure_slowest_delivery(10, 2 * SECOND) <= SECOND / 2);
    assert_eq!(gateway_metrics.fetches.get(), fetch_count);
}

#[test]
fn move_no_view_of_a_lagging_engine_to_one_without_time_for_its_standbys() {
    let mut scenario = Scenario::start(true);
    scenario.run_load(700, 6 * SECOND);
    let engine = scenario.simulation.cluster.list_nodes(Role::Engine).start;
    scenario.simulation.cluster.hosts[engine].is_paused = true;
    scenario.run_load(700, SECOND / 2);
    scenario.simulation.cluster.hosts[engine].is_paused = false;
    scenario.run_load(400, SECOND / 2);
    let metrics = &scenario.simulation.cluster.gateway_metrics;
    assert_eq!((metrics.engine_failures.get(), metrics.moved_views.get()), (1, 0));
}

#[test]
fn recover_within_10_s_of_a_rewind_and_a_crash_of_a_busy_engine() {
    const ROWS_PER_SECOND: i64 = 400;
    let mut scenario = Scenario::start(true);
    assert!(scenario.measure_slowest_delivery(ROWS_PER_SECOND, 10 * SECOND) <= DELIVERY_DELAY_MAX);
    let Version { timeline, position } = scenario.simulation.history.get_head().point.version;
    scenario.run_load(ROWS_PER_SECOND, 2 * SECOND);
    let Simulation { writers, cluster, .. } = &mut scenario.simulation;
    writers.send_control_request(cluster, || Request::Rewind { timeline, position });
    scenario.run_load(ROWS_PER_SECOND, SECOND);
    let engine = scenario.simulation.cluster.list_nodes(Role::Engine).start;
    scenario.simulation.cluster.crash_process(engine, false);
    scenario.run_load(ROWS_PER_SECOND, SECOND);
    scenario.simulation.cluster.start_process(engine).unwrap();
    scenario.run_load(ROWS_PER_SECOND, RECOVERY_DURATION_MAX);
    let delay = scenario.measure_slowest_delivery(ROWS_PER_SECOND, 10 * SECOND);
    assert!(delay <= DELIVERY_DELAY_MAX, "TIME10: an overload outlasts its cause: {delay:?}");
}

#[test]
fn drain_the_backlog_of_a_rewind_although_more_than_a_slice_arrives_per_poll() {
    // A poll takes 20 ms on average, so its slice of 16 rows gives 800 per second. Each engine serves half of the rows.
    const ROWS_PER_SECOND: i64 = 3000;
    let mut scenario = Scenario::start(false);
    let config = &mut scenario.simulation.cluster.config;
    (config.engine_row_duration, config.busy_duration_max) = (Duration::ZERO, Duration::from_millis(40));
    let Version { timeline, position } = scenario.simulation.history.get_head().point.version;
    scenario.run_load(ROWS_PER_SECOND, SECOND / 2);
    let engines = scenario.simulation.cluster.list_nodes(Role::Engine);
    let Simulation { writers, cluster, .. } = &mut scenario.simulation;
    // The records of the pause arrive together with the rewind, and are queued behind it.
    cluster.hosts[engines.clone()].iter_mut().for_each(|host| host.is_paused = true);
    writers.send_control_request(cluster, || Request::Rewind { timeline, position });
    scenario.run_load(ROWS_PER_SECOND, SECOND / 2);
    scenario.simulation.cluster.hosts[engines].iter_mut().for_each(|host| host.is_paused = false);
    let delay = scenario.measure_slowest_delivery(ROWS_PER_SECOND, 6 * SECOND);
    assert!(delay <= DELIVERY_DELAY_MAX, "TIME10: the backlog of a rewind does not drain: {delay:?}");
}

/// Opens ten views of 100 stored rows per second for 8 s, and returns the further time until all have a result.
fn measure_surge_of_new_views(has_standbys: bool) -> Duration {
    const VIEW_COUNT: i64 = 80;
    const ISSUE_COUNT: i64 = 100;
    let mut scenario = Scenario::start(has_standbys);
    let create_stored_issue = |index| create_issue(1_000_000 + index, TEAM_COUNT + index / ISSUE_COUNT, 1);
    // The import is metered, but takes almost no time.
    scenario.simulation.cluster.config.engine_row_duration = Duration::from_nanos(1);
    commit_operations(&mut scenario.simulation, (0..VIEW_COUNT * ISSUE_COUNT).map(create_stored_issue));
    // The rows leave the engines' memory.
    scenario.simulation.run_for(100 * SECOND);
    scenario.simulation.cluster.config.engine_row_duration = ROW_DURATION;
    for team_id in TEAM_COUNT..TEAM_COUNT + VIEW_COUNT {
        scenario.simulation.tabs[0].subscribe([View { query: Query::IssueCounts, team_id, user_id: 0 }]);
        scenario.run_load(40, SECOND / 10);
    }
    scenario.measure_catch_up()
}

#[test]
fn answer_a_surge_of_new_views_that_the_engines_hold_without_standbys() {
    let [unprotected_delay, delay] = [false, true].map(measure_surge_of_new_views);
    assert!(unprotected_delay <= DELIVERY_DELAY_MAX, "{unprotected_delay:?}");
    assert!(
        delay <= DELIVERY_DELAY_MAX,
        "TIME8: with standbys, first results fall behind a surge of new views: {delay:?}"
    );
}

#[test]
#[should_panic(expected = "U48: the backlog of a surge takes longer than the surge")]
fn catch_up_within_the_duration_of_a_surge_at_three_times_the_capacity() {
    const SURGE_DURATION: Duration = Duration::from_secs(4);
    let [initial_duration, duration] = [850, 2400].map(|rows_per_second| {
        let mut scenario = Scenario::start(false);
        scenario.run_load(rows_per_second, SURGE_DURATION);
        scenario.measure_catch_up()
    });
    assert!(initial_duration <= SURGE_DURATION, "{initial_duration:?}");
    assert!(duration <= SURGE_DURATION, "U48: the backlog of a surge takes longer than the surge: {duration:?}");
}

#[test]
fn fetch_no_single_parts_after_a_surge_of_commits() {
    // A log server stops pushing parts at a queue of 16 MiB, which is 16 kB here.
    let conditions = Conditions { queued_bytes_factor: 1000, ..Default::default() };
    let config = SimulationConfig { conditions, engine_count: 1, tab_count: 0, ..Default::default() };
    let mut simulation = Simulation::new(config, 1);
    simulation.wait_until_ready();
    let engine = simulation.cluster.list_nodes(Role::Engine).start;
    let [steady_count, surge_count] = [false, true].map(|is_saturated| {
        let initial_count = simulation.cluster.engine_metrics.reader.fetched_parts.get();
        for _ in 0..5 {
            simulation.cluster.hosts[engine].is_paused = is_saturated;
            for _ in 0..10 {
                let first_id = simulation.history.transactions.len() as i64 * 200;
                insert_issues(&mut simulation, first_id + 1..first_id + 200, 0);
            }
            simulation.cluster.hosts[engine].is_paused = false;
            simulation.run_for(SECOND / 10);
        }
        simulation.verify_convergence();
        simulation.cluster.engine_metrics.reader.fetched_parts.get() - initial_count
    });
    assert_eq!(steady_count, 0);
    assert_eq!(surge_count, 0, "U48: an engine that is behind fetches each part by its id");
}

/// Returns the slowest delivery from 10 s after the restart of an engine, under a load that has ended the standbys.
fn measure_delivery_without_spare_time(has_crash: bool) -> Duration {
    const ROWS_PER_SECOND: i64 = 700;
    let mut scenario = Scenario::start(true);
    scenario.run_load(ROWS_PER_SECOND, 25 * SECOND);
    if has_crash {
        let engine = scenario.simulation.cluster.list_nodes(Role::Engine).start;
        scenario.simulation.cluster.crash_process(engine, false);
        scenario.run_load(ROWS_PER_SECOND, SECOND);
        scenario.simulation.cluster.start_process(engine).unwrap();
    }
    scenario.run_load(ROWS_PER_SECOND, RECOVERY_DURATION_MAX);
    scenario.measure_slowest_delivery(ROWS_PER_SECOND, 2 * SECOND)
}

#[test]
#[should_panic(expected = "TIME10: the lag after the crash of a fully busy engine outlasts 10 s")]
fn recover_within_10_s_of_a_crash_while_the_engines_have_no_time_for_standbys() {
    let [initial_delay, delay] = [false, true].map(measure_delivery_without_spare_time);
    assert!(initial_delay <= DELIVERY_DELAY_MAX, "{initial_delay:?}");
    assert!(
        delay <= DELIVERY_DELAY_MAX,
        "TIME10: the lag after the crash of a fully busy engine outlasts 10 s: {delay:?}"
    );
}

/// Restarts all engines from their disks, once those have all rows.
fn restart_engines(simulation: &mut Simulation, row_duration: Duration) {
    simulation.run_for(100 * SECOND);
    let cluster = &mut simulation.cluster;
    cluster.config.engine_row_duration = row_duration;
    cluster.list_nodes(Role::Engine).for_each(|engine| cluster.crash_process(engine, false));
    cluster.list_nodes(Role::Engine).for_each(|engine| cluster.start_process(engine).unwrap());
}

/// Returns the time from the restart of the only engine until a connection with `view_count` views gets an update.
fn measure_restart(view_count: i64) -> Duration {
    let simulation = &mut start_single_engine(SimulationConfig { in_memory_probability: 0.0, ..Default::default() });
    insert_issues(simulation, 1..=500, 0);
    let create_view = |index| (UserView { query: "issue_count", team_id: 0, user_id: index }, &Value::Null);
    let client = Client::connect(simulation, &Vec::from_iter((0..view_count).map(create_view)));
    client.wait_for_answer(simulation);
    restart_engines(simulation, ROW_DURATION / 5);
    let (restarted_at, load_count) = (simulation.get_time(), simulation.cluster.engine_metrics.loaded_inputs.get());
    insert_issues(simulation, [1000], 0);
    while client.take_results(simulation).is_empty() {
        assert!(simulation.get_time() - restarted_at < 120 * SECOND, "no update has arrived");
        simulation.run_for(SECOND / 10);
    }
    assert_eq!(simulation.cluster.engine_metrics.loaded_inputs.get(), load_count);
    simulation.get_time() - restarted_at
}

#[test]
#[should_panic(expected = "TIME7: a restart of all engines evaluates every view again")]
fn deliver_within_10_s_of_a_restart_of_all_engines_with_many_views() {
    let [initial_delay, delay] = [20, 200].map(measure_restart);
    assert!(initial_delay <= RECOVERY_DURATION_MAX, "{initial_delay:?}");
    assert!(delay <= RECOVERY_DURATION_MAX, "TIME7: a restart of all engines evaluates every view again: {delay:?}");
}

/// Restarts both engines under a light load, and returns the moves per view of the next 20 s.
fn count_moves_after_restart(row_duration: Duration) -> u64 {
    const VIEW_COUNT: i64 = 50;
    const ISSUE_COUNT: i64 = 100;
    let mut scenario = Scenario::start(true);
    scenario.simulation.cluster.config.engine_row_duration = Duration::from_nanos(1);
    let create_stored_issue = |index| create_issue(1_000_000 + index, TEAM_COUNT + index / ISSUE_COUNT, 1);
    commit_operations(&mut scenario.simulation, (0..VIEW_COUNT * ISSUE_COUNT).map(create_stored_issue));
    for team_id in TEAM_COUNT..TEAM_COUNT + VIEW_COUNT {
        let view = View { query: Query::IssueCounts, team_id, user_id: 0 };
        scenario.simulation.tabs[(team_id % TEAM_COUNT) as usize].subscribe([view]);
    }
    restart_engines(&mut scenario.simulation, row_duration);
    let moved_views = scenario.simulation.cluster.gateway_metrics.moved_views.clone();
    let initial_count = moved_views.get();
    scenario.run_load(40, 20 * SECOND);
    (moved_views.get() - initial_count) / (TEAM_COUNT + VIEW_COUNT) as u64
}

#[test]
#[should_panic(expected = "TIME11: unanswered views keep moving between two busy engines")]
fn move_each_view_at_most_4_times_after_a_restart_of_both_engines() {
    let [initial_count, move_count] = [ROW_DURATION / 10, ROW_DURATION].map(count_moves_after_restart);
    assert!(initial_count <= 4, "{initial_count}");
    assert!(move_count <= 4, "TIME11: unanswered views keep moving between two busy engines: {move_count} moves each");
}

/// Returns the delivery time of one transaction that inserts `row_count` issues into a count.
fn measure_transaction(row_count: i64) -> Duration {
    let config =
        SimulationConfig { in_memory_probability: 1.0, engine_row_duration: ROW_DURATION / 5, ..Default::default() };
    let simulation = &mut start_single_engine(config);
    let client = Client::open_view(simulation, UserView { query: "issue_count", team_id: 0, user_id: 0 });
    client.wait_for_answer(simulation);
    insert_issues(simulation, 1..=row_count, 0);
    let committed_at = simulation.get_time();
    client.wait_for_answer(simulation);
    simulation.get_time() - committed_at
}

#[test]
#[should_panic(expected = "U55: a large transaction exceeds the delivery limit")]
fn deliver_a_large_transaction_within_2_s() {
    let [initial_delay, delay] = [1000, 20_000].map(measure_transaction);
    assert!(initial_delay <= DELIVERY_DELAY_MAX, "{initial_delay:?}");
    assert!(delay <= DELIVERY_DELAY_MAX, "U55: a large transaction exceeds the delivery limit: {delay:?}");
}
