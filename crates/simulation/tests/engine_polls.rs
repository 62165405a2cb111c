//! The work of one poll of an engine, under a clock that advances during the poll as a real one does.

use std::cell::Cell;
use std::time::{Duration, Instant};

use livejoin_cluster::{Environment, LinkId, Node, Role};
use livejoin_data::encode_row;
use livejoin_log::MemoryDisk;
use livejoin_progress::Version;
use livejoin_protocol::view::{Fetch, ViewId, ViewRequest};
use livejoin_protocol::{Address, Message};
use livejoin_simulation::{Column, Operation, Process, Simulation, SimulationConfig, Table};

const LINK: LinkId = LinkId(u64::MAX);
const TEAM_COUNT: i64 = 1000;

/// Drops all messages.
struct AdvancingClock(Cell<Instant>);

impl Environment for AdvancingClock {
    fn get_time(&self) -> Instant {
        self.0.replace(self.0.get() + Duration::from_nanos(1))
    }

    fn get_unix_time_us(&self) -> u64 {
        0
    }

    fn open_link(&mut self, _: &Address) -> LinkId {
        LINK
    }

    fn send_message(&mut self, _: LinkId, _: Message) {}

    fn close_link(&mut self, _: LinkId) {}

    fn get_queued_bytes(&self, _: LinkId) -> usize {
        0
    }
}

/// The engine reads the log only between polls.
#[test]
fn open_at_most_32_views_per_poll_while_reads_are_answered() {
    let config = SimulationConfig { engine_count: 1, in_memory_probability: 0.0, ..Default::default() };
    let mut simulation = Simulation::new(config, 1);
    simulation.wait_until_ready();
    let create_issue =
        |id: i64| Operation::create_insert(Table::Issues, -id, &[(Column::TeamId, id), (Column::Priority, 1)]);
    simulation.writers.add_transaction(&mut simulation.history, (1..=TEAM_COUNT).map(create_issue).collect());
    simulation.verify_convergence();
    let node = simulation.cluster.choose_node(Role::Engine);
    let disk = MemoryDisk::default();
    simulation.cluster.crash_process(node, false);
    simulation.cluster.hosts[node].disk = disk.clone();
    simulation.cluster.start_process(node).unwrap();
    simulation.wait_until_ready();

    let Some((Process::Engine(engine), endpoint)) = simulation.cluster.access_process(node) else { unreachable!() };
    let environment = &mut AdvancingClock(Cell::new(endpoint.get_time()));
    let query_fingerprint = engine.get_application().unwrap().get_query("issue_counts").unwrap().fingerprint;
    let create_fetch = |team_id: i64| Fetch {
        request_id: team_id as u64,
        view: ViewId(team_id as u64),
        query_fingerprint,
        parameters: encode_row([team_id.into()]).into(),
        minimum_version: Version::INITIAL,
        resume: None,
        tenant: team_id.to_string(),
        is_standby: false,
    };
    engine.handle_message(environment, LINK, ViewRequest::Fetch((1..=TEAM_COUNT).map(create_fetch).collect()).into());
    let mut view_count = 0;
    for _ in 0..TEAM_COUNT {
        while disk.get_queued_job_count() > 0 {
            disk.run_job(0);
        }
        engine.poll(environment);
        let previous_count = view_count;
        view_count = engine.get_status(environment)["view_count"].as_i64().unwrap();
        assert!(view_count - previous_count <= 32, "one poll went from {previous_count} to {view_count} views");
    }
    assert_eq!(view_count, TEAM_COUNT);
}
