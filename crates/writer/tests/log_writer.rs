//! `LogWriter` against scripted log servers, of which server 0 leads.

use std::time::{Duration, Instant};

use livejoin_cluster::{Environment, LinkId};
use livejoin_data::{Change, PartitionId, StreamId, TableId};
use livejoin_progress::{TimelineHistory, Version};
use livejoin_protocol::record::{LogId, LogState, LogTopology, RecordPoint};
use livejoin_protocol::timing::WRITER_HEARTBEAT_INTERVAL;
use livejoin_protocol::writer::{RefusalCause, WriterRequest, WriterResponse};
use livejoin_protocol::{Address, Message};
use livejoin_writer::{LogWriter, WriterConfig};

const STATUS: WriterResponse = WriterResponse::Status {
    probe: None,
    leader_index: Some(0),
    disk_delay: Duration::ZERO,
    oldest_position: 0,
    is_later_version_awaited: false,
    leadership_id: None,
};
const NOT_LEADER: WriterResponse = WriterResponse::NotLeader { leader_index: None };

#[derive(Default)]
struct ScriptedServer {
    link: Option<LinkId>,
    last_batch_id: u64,
}

struct Network {
    now: Instant,
    link_count: u64,
    are_links_accepted: bool,
    servers: Vec<ScriptedServer>,
    inline_record_count: usize,
    last_append: Option<RecordPoint>,
    last_confirmation_id: Option<u64>,
}

impl Environment for Network {
    fn get_time(&self) -> Instant {
        self.now
    }

    fn get_unix_time_us(&self) -> u64 {
        0
    }

    fn open_link(&mut self, address: &Address) -> LinkId {
        self.link_count += 1;
        *self.servers[address.parse::<usize>().unwrap()].link.insert(LinkId(self.link_count))
    }

    fn send_message(&mut self, link: LinkId, message: Message) {
        let server = self.servers.iter_mut().find(|server| server.link == Some(link)).unwrap();
        let Message::WriterRequest(request) = message else { panic!("{message:?} is not a writer request") };
        match request {
            WriterRequest::StoreParts { batch_id, .. } => server.last_batch_id = batch_id,
            WriterRequest::Append { record, .. } => self.last_append = Some(record.compute_point()),
            WriterRequest::AppendWithParts { record, .. } => {
                self.last_append = Some(record.compute_point());
                self.inline_record_count += 1;
            }
            WriterRequest::ConfirmEpoch { request_id, .. } => self.last_confirmation_id = Some(request_id),
            _ => {}
        }
    }

    fn close_link(&mut self, _link: LinkId) {}

    fn is_link_accepted(&self, _: LinkId) -> bool {
        self.are_links_accepted
    }

    fn get_queued_bytes(&self, _link: LinkId) -> usize {
        0
    }
}

struct Driver {
    writer: LogWriter,
    network: Network,
}

impl Driver {
    /// The only shard is on the first three of four servers, so no parts are inline.
    fn acquire_epoch() -> Self {
        Self::acquire_epoch_of_servers(4)
    }

    fn acquire_epoch_of_servers(server_count: usize) -> Self {
        let servers: Vec<Address> = (0..server_count).map(|index| index.to_string()).collect();
        let writer = LogWriter::new(WriterConfig {
            name: "writer".to_owned(),
            log_servers: servers.clone(),
            commit_interval: Duration::ZERO,
            buffer_bytes_max: 1 << 20,
        });
        let network = Network {
            now: Instant::now(),
            link_count: 0,
            are_links_accepted: false,
            servers: (0..server_count).map(|_| ScriptedServer::default()).collect(),
            inline_record_count: 0,
            last_append: None,
            last_confirmation_id: None,
        };
        let state = LogState {
            log_id: LogId([0; 16]),
            topology: LogTopology { servers, shard_count: 1 },
            head: RecordPoint::ORIGIN,
            timelines: TimelineHistory::default(),
            application: None,
        };
        let mut driver = Self { writer, network };
        driver.writer.set_candidate(true);
        driver.writer.poll(&mut driver.network);
        driver.send_response(0, WriterResponse::EpochGranted { epoch: 1, state });
        driver.run_heartbeat(&[0, 1, 2]);
        driver
    }

    fn send_response(&mut self, server_index: usize, response: WriterResponse) {
        let link = self.network.servers[server_index].link.unwrap();
        self.writer.handle_response(&mut self.network, link, response);
        self.writer.poll(&mut self.network);
    }

    fn run_heartbeat(&mut self, responding_servers: &[usize]) {
        self.network.now += WRITER_HEARTBEAT_INTERVAL;
        self.writer.poll(&mut self.network);
        responding_servers.iter().for_each(|&server_index| self.send_response(server_index, STATUS));
    }

    fn add_record(&mut self) {
        self.add_record_of_size(0);
    }

    fn add_record_of_size(&mut self, row_bytes: usize) {
        let position = self.writer.add_commit(self.writer.get_version().position + 1).position;
        let stream = StreamId { table: TableId(1), partition: PartitionId(0) };
        self.writer.add_change(stream, Change { position, key: &[], row: Some(&vec![0; row_bytes]) });
        self.writer.poll(&mut self.network);
    }

    fn acknowledge_parts(&mut self, server_indexes: &[usize]) {
        for &server_index in server_indexes {
            let batch_id = self.network.servers[server_index].last_batch_id;
            self.send_response(server_index, WriterResponse::PartsStored { batch_id, incarnation: 1 });
        }
    }
}

#[test]
fn store_the_parts_of_an_incomplete_commit_and_append_it_once_complete() {
    let mut driver = Driver::acquire_epoch_of_servers(3);
    let position = driver.writer.add_commit(1).position;
    driver.writer.set_commit_incomplete(true);
    let (stream, row) = (StreamId { table: TableId(1), partition: PartitionId(0) }, vec![0; 3 << 20]);
    driver.writer.add_change(stream, Change { position, key: &[], row: Some(&row) });
    driver.writer.poll(&mut driver.network);
    assert!(driver.network.servers.iter().all(|server| server.last_batch_id == 1));
    driver.acknowledge_parts(&[0, 1, 2]);
    assert_eq!(driver.network.last_append, None);

    driver.writer.set_commit_incomplete(false);
    driver.writer.poll(&mut driver.network);
    assert_eq!(driver.network.last_append.map(|point| point.version.position), Some(position));
}

#[test]
fn send_a_small_record_with_its_parts_only_to_the_leader_and_repeat_both() {
    let mut driver = Driver::acquire_epoch_of_servers(3);
    driver.add_record();
    assert_eq!(driver.network.inline_record_count, 1);
    driver.send_response(0, NOT_LEADER);
    driver.run_heartbeat(&[0, 1, 2]);
    assert_eq!(driver.network.inline_record_count, 2);
    assert!(driver.network.servers.iter().all(|server| server.last_batch_id == 0));
}

#[test]
fn append_an_inline_record_only_after_the_large_record_before_it() {
    let mut driver = Driver::acquire_epoch_of_servers(3);
    driver.add_record_of_size(5 << 20);
    driver.add_record();
    assert_eq!(driver.network.last_append, None);
    driver.acknowledge_parts(&[1, 2]);
    assert_eq!(driver.network.last_append.map(|point| point.index), Some(2));
    assert_eq!(driver.network.inline_record_count, 1);
}

#[test]
fn send_a_backlog_inline_a_window_at_a_time_and_one_record_after_a_refusal() {
    let mut driver = Driver::acquire_epoch_of_servers(3);
    (0..10).for_each(|_| driver.add_record_of_size(2 << 20));
    assert_eq!(driver.network.inline_record_count, 4);

    driver.send_response(0, NOT_LEADER);
    driver.run_heartbeat(&[0, 1, 2]);
    assert_eq!(driver.network.inline_record_count, 5);

    driver.send_response(0, WriterResponse::Committed { head: driver.network.last_append.unwrap() });
    assert_eq!(driver.network.last_append.map(|point| point.index), Some(5));
    assert!(driver.network.servers.iter().all(|server| server.last_batch_id == 0));
}

#[test]
fn retransmit_a_refused_append_while_confirmations_succeed() {
    let mut driver = Driver::acquire_epoch();
    let request_id = driver.writer.request_confirmation();
    driver.add_record();
    driver.acknowledge_parts(&[0, 1, 2]);
    let refused_append = driver.network.last_append.take().unwrap();
    driver.send_response(0, NOT_LEADER);
    driver.send_response(0, WriterResponse::EpochConfirmed { request_id });
    driver.run_heartbeat(&[0, 1, 2]);
    assert_eq!(driver.network.last_append, Some(refused_append));
}

#[test]
fn retransmit_a_refused_append_although_an_earlier_one_commits() {
    let mut driver = Driver::acquire_epoch_of_servers(3);
    let [accepted_append, refused_append] = [(); 2].map(|()| {
        driver.add_record();
        driver.network.last_append.take().unwrap()
    });
    driver.send_response(0, NOT_LEADER);
    driver.send_response(0, WriterResponse::Committed { head: accepted_append });
    driver.run_heartbeat(&[0, 1, 2]);
    assert_eq!(driver.network.last_append, Some(refused_append));
}

#[test]
fn retransmit_a_refused_confirmation_while_appends_succeed() {
    let mut driver = Driver::acquire_epoch();
    driver.writer.request_confirmation();
    driver.add_record();
    driver.acknowledge_parts(&[0, 1, 2]);
    let refused_id = driver.network.last_confirmation_id.take().unwrap();
    driver.send_response(0, NOT_LEADER);
    driver.send_response(0, WriterResponse::Committed { head: driver.network.last_append.unwrap() });
    driver.run_heartbeat(&[0, 1, 2]);
    assert_eq!(driver.network.last_confirmation_id, Some(refused_id));
}

#[test]
fn ignore_a_copy_on_a_half_open_link_after_the_leader_restarts() {
    let mut driver = Driver::acquire_epoch();
    driver.add_record();
    driver.acknowledge_parts(&[2]);
    driver.writer.handle_link_closed(driver.network.servers[0].link.unwrap());
    driver.run_heartbeat(&[0, 1]);
    driver.acknowledge_parts(&[0]);
    assert_eq!(driver.network.last_append, None);
    driver.run_heartbeat(&[0, 1, 2]);
    assert!(driver.network.last_append.is_some());
}

#[test]
fn discard_a_copy_when_its_link_times_out() {
    let mut driver = Driver::acquire_epoch();
    driver.add_record();
    driver.acknowledge_parts(&[2]);
    let silent_link = driver.network.servers[2].link;
    (0..30).for_each(|_| driver.run_heartbeat(&[0, 1]));
    assert_ne!(driver.network.servers[2].link, silent_link);
    driver.run_heartbeat(&[0, 1, 2]);
    driver.acknowledge_parts(&[0]);
    assert_eq!(driver.network.last_append, None);
    driver.acknowledge_parts(&[2]);
    assert!(driver.network.last_append.is_some());
}

#[test]
fn ignore_a_repeated_refusal_of_an_earlier_fork() {
    let mut driver = Driver::acquire_epoch_of_servers(3);
    driver.add_record();
    let head = driver.network.last_append.unwrap();
    driver.send_response(0, WriterResponse::Committed { head });
    let refusal = WriterResponse::Refused { record_index: 2, cause: RefusalCause::PositionNotRetained { position: 0 } };
    for (position, expected_version) in [(0, Version::new(1, 1)), (1, Version::new(2, 1))] {
        driver.writer.add_fork(&driver.network, Version::new(2, position));
        driver.send_response(0, refusal.clone());
        assert_eq!(driver.writer.get_version(), expected_version);
    }
}

#[test]
fn wait_five_round_trips_only_for_the_first_response_of_an_accepted_link() {
    for are_links_accepted in [false, true] {
        let mut driver = Driver::acquire_epoch();
        driver.network.are_links_accepted = are_links_accepted;
        // Server 2 has responded on its link, and server 3 has not.
        let links = [2, 3].map(|index| (index, driver.network.servers[index].link));
        for (heartbeat_count, expected) in [(45, [false, are_links_accepted]), (10, [false, false])] {
            (0..heartbeat_count).for_each(|_| driver.run_heartbeat(&[0, 1]));
            assert_eq!(links.map(|(index, link)| driver.network.servers[index].link == link), expected);
        }
    }
}
