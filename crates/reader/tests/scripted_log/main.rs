//! Drives a reader with scripted log servers, message by message.

mod comparisons;

use std::collections::{BTreeMap, HashSet};
use std::time::{Duration, Instant};

use livejoin_cluster::{Environment, LinkId};
use livejoin_data::{Change, InputId, PartitionId, StreamId, TableId, append_change};
use livejoin_progress::{EpochHistory, EpochStart, Frontiers, TimelineHistory, Version, VersionProof};
use livejoin_protocol::reader::*;
use livejoin_protocol::record::*;
use livejoin_protocol::{Address, Message};
use livejoin_reader::*;

const ISSUES: StreamId = StreamId { table: TableId(1), partition: PartitionId(0) };
const COMMENTS: StreamId = StreamId { table: TableId(2), partition: PartitionId(0) };

struct Network {
    now: Instant,
    link_count: u64,
    open_links: BTreeMap<LinkId, Address>,
    /// The links that have been asked for pushes, unlike those of loads and samples.
    live_links: HashSet<LinkId>,
    requests: Vec<(LinkId, ReaderRequest)>,
    /// The links on which bytes of an incomplete message keep arriving.
    receiving_links: Vec<LinkId>,
    /// When those messages will be complete.
    arrival_time: Option<Instant>,
    received_bytes: BTreeMap<LinkId, u64>,
    are_links_accepted: bool,
    unread_link: Option<LinkId>,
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
        self.open_links.insert(LinkId(self.link_count), address.clone());
        LinkId(self.link_count)
    }

    fn send_message(&mut self, link: LinkId, message: Message) {
        let Message::ReaderRequest(request) = message else { panic!("unexpected message {message:?}") };
        self.live_links.extend(matches!(request, ReaderRequest::PushParts { .. }).then_some(link));
        self.requests.push((link, request));
    }

    fn close_link(&mut self, link: LinkId) {
        self.open_links.remove(&link);
    }

    fn get_partial_receive_time(&self, link: LinkId) -> Option<Instant> {
        self.receiving_links.contains(&link).then_some(self.now)
    }

    fn get_received_bytes(&self, link: LinkId) -> u64 {
        self.received_bytes.get(&link).copied().unwrap_or(0)
    }

    fn has_unread_input(&self, link: LinkId) -> bool {
        self.unread_link == Some(link)
    }

    fn is_link_accepted(&self, _: LinkId) -> bool {
        self.are_links_accepted
    }

    fn get_queued_bytes(&self, _: LinkId) -> usize {
        0
    }
}

/// Three servers by default; the reader's feed is the first one's.
struct Script {
    reader: LogReader,
    metrics: ReaderMetrics,
    network: Network,
    head: RecordPoint,
    leader_link: Option<LinkId>,
    servers: Vec<Address>,
}

const SHARD_COUNT: u32 = 4;
const FEED: LinkId = LinkId(1);

fn create_part(record_index: u64, stream: StreamId, position: u64) -> Part {
    let mut changes = Vec::new();
    append_change(&mut changes, Change { position, key: b"key", row: Some(&[7; 100]) });
    Part { record_index, stream, changes: changes.into() }
}

impl Script {
    fn start(pending_bytes_max: usize) -> Self {
        Self::start_with_servers(pending_bytes_max, 3)
    }

    fn start_with_servers(pending_bytes_max: usize, server_count: usize) -> Self {
        let servers: Vec<_> = (0..server_count).map(|index| format!("log-{index}:1")).collect();
        let metrics = ReaderMetrics::default();
        let config = ReaderConfig { log_servers: servers.clone(), seed: 0, pending_bytes_max };
        let network = Network {
            now: Instant::now(),
            link_count: 0,
            open_links: BTreeMap::new(),
            requests: Vec::new(),
            receiving_links: Vec::new(),
            arrival_time: None,
            received_bytes: BTreeMap::new(),
            live_links: HashSet::new(),
            are_links_accepted: false,
            unread_link: None,
        };
        let head = RecordPoint { index: 1, version: Version::new(1, 10), hash: 1 };
        let mut script = Self {
            reader: LogReader::new(config, metrics.clone()),
            metrics,
            network,
            head,
            leader_link: None,
            servers: servers.clone(),
        };
        script.reader.poll(&mut script.network);
        script.wait(Duration::ZERO);
        let topology = LogTopology { servers, shard_count: SHARD_COUNT };
        let timelines = TimelineHistory::default();
        let state = LogState { log_id: LogId([0; 16]), topology, head, timelines, application: None };
        script.respond(FEED, ReaderResponse::FeedOpened(FeedStart::Restarted { state }));
        assert_eq!(script.take_events(), ["Restarted(NewLog)"]);
        script
    }

    fn start_with_loaded_inputs(pending_bytes_max: usize) -> Self {
        let mut script = Self::start(pending_bytes_max);
        script.request_follow();
        script.acknowledge_follow();
        script.finish_loads();
        assert_eq!(script.take_events(), ["loaded 1/0 at [1, 10]", "loaded 2/0 at [1, 10]"]);
        script
    }

    fn request_follow(&mut self) {
        for stream in [ISSUES, COMMENTS] {
            self.reader.follow_input(InputSource::from_stream(stream), Priority::Urgent);
        }
        self.reader.poll(&mut self.network);
    }

    /// Loads a stream that the feed's server does not store. Only its `PushParts` remains in `Network::requests`.
    fn follow_stream_of_another_source(&mut self) -> StreamId {
        let topology = LogTopology { servers: self.servers.clone(), shard_count: SHARD_COUNT };
        let mut streams = (0..100).map(|index| StreamId { partition: PartitionId(index), ..ISSUES });
        let stream = streams.find(|stream| topology.get_shard(*stream) == 1).unwrap();
        self.reader.follow_input(InputSource::from_stream(stream), Priority::Urgent);
        self.reader.poll(&mut self.network);
        let mut push_requests = self.network.requests.clone();
        push_requests.retain(|(_, request)| matches!(request, ReaderRequest::PushParts { .. }));
        self.acknowledge_follow();
        self.finish_loads();
        self.network.requests = push_requests;
        stream
    }

    fn acknowledge_follow(&mut self) {
        for (link, request) in std::mem::take(&mut self.network.requests) {
            if let ReaderRequest::Follow { request_id, .. } = request {
                self.respond(link, ReaderResponse::Followed { request_id });
            }
        }
    }

    fn finish_loads(&mut self) {
        for (link, request) in std::mem::take(&mut self.network.requests) {
            if let ReaderRequest::LoadStreams { request_id, .. } = request {
                self.respond(link, ReaderResponse::LoadEnded { request_id, outcome: LoadOutcome::Complete });
            }
        }
    }

    fn respond(&mut self, link: LinkId, response: ReaderResponse) {
        self.reader.handle_response(&mut self.network, link, response);
        self.reader.poll(&mut self.network);
    }

    fn send_batch(&mut self, link: LinkId, records: Option<RecordRange>, parts: Vec<Part>) {
        let identity = LogIdentity {
            log_id: LogId([0; 16]),
            timeline: None,
            position: 0,
            servers: self.servers.clone(),
            server_index: self
                .servers
                .iter()
                .position(|address| self.network.open_links.get(&link).is_some_and(|it| it == address))
                .unwrap_or(0),
        };
        self.reader.handle_response(&mut self.network, link, ReaderResponse::Identity(identity));
        let batch = FeedBatch {
            records,
            parts,
            applied_index: self.head.index,
            is_in_contact: true,
            is_leader: self.leader_link == Some(link),
            writer_status: None,
            attestation: None,
        };
        self.respond(link, ReaderResponse::Batch(batch));
    }

    /// Lets time pass, with heartbeats on every link.
    fn wait(&mut self, duration: Duration) {
        for _ in 0..=duration.as_millis() / 100 {
            self.network.now += duration.min(Duration::from_millis(100));
            for link in self.network.open_links.keys().copied().collect::<Vec<_>>() {
                self.send_batch(link, None, Vec::new());
            }
        }
    }

    fn append_record(&mut self, version: Version, body: RecordBody, pushed_parts: Vec<Part>) {
        let previous = self.head;
        self.head = RecordPoint { index: previous.index + 1, version, hash: previous.hash + 1 };
        let records = vec![FilteredRecord {
            index: self.head.index,
            previous_version: previous.version,
            version,
            unix_time_us: 0,
            body,
        }];
        self.send_batch(FEED, Some(RecordRange { previous, records, through: self.head }), pushed_parts);
    }

    /// Commits one change to each of `streams`, pushes the parts of `pushed`, and returns all parts.
    fn commit(&mut self, streams: &[StreamId], pushed: &[StreamId]) -> Vec<Part> {
        let version = Version::new(self.head.version.timeline, self.head.version.position + 1);
        let parts: Vec<_> =
            streams.iter().map(|stream| create_part(self.head.index + 1, *stream, version.position)).collect();
        let entries = parts.iter().map(|part| PartEntry { stream: part.stream, checksum: part.compute_id().checksum });
        let pushed_parts = parts.iter().filter(|part| pushed.contains(&part.stream)).cloned().collect();
        self.append_record(version, RecordBody::Commits(entries.collect()), pushed_parts);
        parts
    }

    /// Sends `record_count` records in one batch without their parts, as a resumed feed does. Returns the parts' ids.
    fn commit_backlog(&mut self, record_count: usize) -> Vec<PartId> {
        let previous = self.head;
        let (mut records, mut ids) = (Vec::new(), Vec::new());
        for _ in 0..record_count {
            let (index, previous_version) = (self.head.index + 1, self.head.version);
            let version = Version::new(previous_version.timeline, previous_version.position + 1);
            let id = create_part(index, ISSUES, version.position).compute_id();
            let body = RecordBody::Commits(vec![PartEntry { stream: id.stream, checksum: id.checksum }]);
            records.push(FilteredRecord { index, previous_version, version, unix_time_us: 0, body });
            ids.push(id);
            self.head = RecordPoint { index, version, hash: self.head.hash + 1 };
        }
        self.send_batch(FEED, Some(RecordRange { previous, records, through: self.head }), Vec::new());
        ids
    }

    fn wait_without_messages(&mut self, duration: Duration) {
        self.network.now += duration;
        self.reader.poll(&mut self.network);
    }

    /// Returns the fetched ids of each link, in request order. It omits samples.
    fn take_fetches(&mut self) -> Vec<(LinkId, Vec<PartId>)> {
        let mut fetches: BTreeMap<LinkId, Vec<PartId>> = BTreeMap::new();
        for (link, request) in self.network.requests.drain(..) {
            if let ReaderRequest::FetchParts { ids } = request
                && self.network.live_links.contains(&link)
            {
                fetches.entry(link).or_default().extend(ids);
            }
        }
        fetches.into_iter().collect()
    }

    fn take_events(&mut self) -> Vec<String> {
        let describe_event = |event| match event {
            ReaderEvent::Loaded { input: InputId::Stream(stream), version, .. } => {
                format!("loaded {stream} at {version}")
            }
            ReaderEvent::Changes { input: InputId::Stream(stream), version, .. } => {
                format!("changed {stream} at {version}")
            }
            ReaderEvent::Invalidated { input: InputId::Stream(stream), cause } => {
                format!("invalidated {stream}: {cause:?}")
            }
            ReaderEvent::Forked { version, rewound_inputs, .. } if rewound_inputs.is_empty() => {
                format!("forked at {version}")
            }
            ReaderEvent::Forked { version, rewound_inputs, .. } => {
                format!("forked at {version}, undo {}", rewound_inputs.len())
            }
            ReaderEvent::Rewound { input: InputId::Stream(stream), previous, version } => {
                format!("rewound {stream} from {previous} to {version}")
            }
            other => format!("{other:?}"),
        };
        std::iter::from_fn(|| self.reader.poll_event()).map(describe_event).collect()
    }

    fn get_versions(&self) -> [Version; 2] {
        [ISSUES, COMMENTS].map(|stream| self.reader.get_frontier(InputId::Stream(stream)).get_complete_version())
    }

    fn get_positions(&self) -> [u64; 2] {
        self.get_versions().map(|version| version.position)
    }
}

#[test]
fn advance_an_idle_input_with_the_record() {
    let mut script = Script::start_with_loaded_inputs(usize::MAX);
    script.commit(&[ISSUES], &[ISSUES]);
    assert_eq!(script.take_events(), ["changed 1/0 at [1, 11]"]);
    assert_eq!(script.get_positions(), [11, 11]);
}

#[test]
fn hold_the_frontier_for_a_lost_part_however_long_it_takes() {
    let mut script = Script::start_with_loaded_inputs(usize::MAX);
    let lost_part = script.commit(&[ISSUES, COMMENTS], &[ISSUES]).remove(1);
    script.commit(&[COMMENTS], &[COMMENTS]);
    script.wait(Duration::from_secs(3600));
    assert_eq!(script.take_events(), ["changed 1/0 at [1, 11]"]);
    assert_eq!(script.get_positions(), [12, 10]);

    let fetch = ReaderRequest::FetchParts { ids: vec![lost_part.compute_id()] };
    let links: Vec<_> =
        script.network.requests.iter().filter(|(_, request)| *request == fetch).map(|(link, _)| *link).collect();
    assert_eq!(links.len(), 3);
    for link in links {
        let parts = vec![lost_part.clone()];
        script.respond(link, ReaderResponse::FetchedParts { parts, unavailable: Vec::new(), expired: Vec::new() });
    }
    assert_eq!(script.take_events(), ["changed 2/0 at [1, 11]", "changed 2/0 at [1, 12]"]);
    assert_eq!(script.get_positions(), [12, 12]);
    assert_eq!(script.metrics.duplicate_parts.get(), 2);
}

#[test]
fn retry_only_some_of_many_missing_parts_per_poll() {
    let mut script = Script::start_with_loaded_inputs(usize::MAX);
    (0..5000).for_each(|_| _ = script.commit(&[ISSUES], &[]));
    script.network.now += Duration::from_millis(200);
    assert_eq!(script.reader.poll(&mut script.network), script.network.now);
    assert_eq!(script.metrics.fetched_parts.get(), 5000 + 1024);
    while script.reader.poll(&mut script.network) == script.network.now {}
    assert_eq!(script.metrics.fetched_parts.get(), 2 * 5000);
}

#[test]
fn retry_less_often_the_more_parts_are_missing() {
    let mut script = Script::start_with_loaded_inputs(usize::MAX);
    (0..20_000).for_each(|_| _ = script.commit(&[ISSUES], &[]));
    script.network.now += Duration::from_millis(200);
    while script.reader.poll(&mut script.network) == script.network.now {}
    assert_eq!(script.metrics.fetched_parts.get(), 20_000 + 10_001);
}

#[test]
fn delay_retries_for_throughput_while_many_fetches_are_unanswered() {
    let mut script = Script::start_with_loaded_inputs(usize::MAX);
    script.reader.prefer_throughput();
    (0..5000).for_each(|_| _ = script.commit(&[ISSUES], &[]));
    script.wait(Duration::from_secs(10));
    assert_eq!(script.metrics.fetched_parts.get(), 5000);
    script.wait(Duration::from_secs(2));
    assert_eq!(script.metrics.fetched_parts.get(), 2 * 5000);
}

#[test]
fn load_more_background_streams_at_once_for_throughput() {
    let mut script = Script::start(usize::MAX);
    for partition in (0..1000).map(PartitionId) {
        let input = InputId::Stream(StreamId { partition, ..ISSUES });
        script.reader.follow_input(InputSource { input, partition_count: 1, copy: None }, Priority::Background);
    }
    let count_requested_streams = |script: &mut Script| -> usize {
        script.reader.poll(&mut script.network);
        let count_streams = |(_, request): &(LinkId, ReaderRequest)| match request {
            ReaderRequest::Follow { streams, .. } => streams.len(),
            _ => 0,
        };
        script.network.requests.iter().map(count_streams).sum()
    };
    assert_eq!(count_requested_streams(&mut script), 128);
    script.reader.prefer_throughput();
    assert_eq!(count_requested_streams(&mut script), 512);
}

#[test]
fn accept_the_late_answer_to_a_fetch_whose_part_was_also_pushed() {
    let mut script = Script::start_with_loaded_inputs(usize::MAX);
    let parts = script.commit(&[ISSUES], &[]);
    assert_eq!(script.metrics.fetched_parts.get(), 1);
    script.send_batch(FEED, None, parts.clone());
    // More parts than the reader remembers.
    (0..5000).for_each(|_| _ = script.commit(&[COMMENTS], &[COMMENTS]));
    script.take_events();
    script.respond(FEED, ReaderResponse::FetchedParts { parts, unavailable: Vec::new(), expired: Vec::new() });
    assert_eq!((script.take_events(), script.metrics.frontier_violations.get()), (Vec::new(), 0));
}

#[test]
fn fetch_from_one_replica_first_when_preferring_throughput() {
    let mut script = Script::start_with_loaded_inputs(usize::MAX);
    script.reader.prefer_throughput();
    let fetch = ReaderRequest::FetchParts { ids: vec![script.commit(&[ISSUES], &[])[0].compute_id()] };
    let count_fetches = |script: &Script| script.network.requests.iter().filter(|(_, it)| *it == fetch).count();
    assert_eq!(count_fetches(&script), 1);
    script.wait(Duration::from_secs(2));
    assert_eq!(count_fetches(&script), 3);
}

#[test]
fn fetch_from_one_replica_first_while_many_parts_are_missing() {
    let mut script = Script::start_with_loaded_inputs(usize::MAX);
    let mut count_fetches = || {
        let fetch = ReaderRequest::FetchParts { ids: vec![script.commit(&[ISSUES], &[])[0].compute_id()] };
        script.network.requests.drain(..).filter(|(_, request)| *request == fetch).count()
    };
    let fetch_counts: Vec<_> = (0..2000).map(|_| count_fetches()).collect();
    assert_eq!((fetch_counts[0], fetch_counts[1999]), (3, 1));
}

#[test]
fn load_as_of_the_acknowledgement_and_keep_later_records() {
    let mut script = Script::start(usize::MAX);
    script.request_follow();
    script.commit(&[], &[]);
    script.acknowledge_follow();
    script.commit(&[ISSUES], &[ISSUES]);
    assert!(script.take_events().is_empty());
    script.finish_loads();
    assert_eq!(script.take_events(), ["loaded 1/0 at [1, 11]", "changed 1/0 at [1, 12]", "loaded 2/0 at [1, 11]"]);
}

#[test]
fn count_a_proven_duplicate_and_reload_after_any_other_late_part() {
    let mut script = Script::start_with_loaded_inputs(usize::MAX);
    let parts = script.commit(&[ISSUES], &[ISSUES]);
    script.take_events();
    script.send_batch(FEED, None, parts);
    assert!(script.take_events().is_empty());
    assert_eq!((script.metrics.duplicate_parts.get(), script.metrics.frontier_violations.get()), (1, 0));

    script.send_batch(FEED, None, vec![create_part(2, ISSUES, 9), create_part(2, COMMENTS, 11)]);
    assert_eq!(script.take_events(), ["invalidated 1/0: FrontierViolation", "invalidated 2/0: FrontierViolation"]);
    assert_eq!(script.metrics.frontier_violations.get(), 2);
    script.finish_loads();
    assert_eq!(script.take_events(), ["loaded 1/0 at [1, 11]", "loaded 2/0 at [1, 11]"]);
}

#[test]
fn reload_only_the_inputs_that_a_fork_touched() {
    let mut script = Script::start_with_loaded_inputs(usize::MAX);
    script.commit(&[COMMENTS], &[COMMENTS]);
    script.commit(&[ISSUES], &[]);
    script.take_events();
    script.append_record(Version::new(2, 11), RecordBody::Fork, Vec::new());
    script.finish_loads();
    assert_eq!(script.take_events(), ["invalidated 1/0: Rewind", "forked at [2, 11]", "loaded 1/0 at [2, 11]"]);
}

#[test]
fn rewind_a_lagging_input_after_its_parts_and_other_inputs_at_once() {
    let mut script = Script::start_with_loaded_inputs(usize::MAX);
    script.reader.enable_undo();
    let late_part = script.commit(&[COMMENTS, ISSUES], &[COMMENTS]).remove(1);
    script.take_events();
    script.append_record(Version::new(2, 10), RecordBody::Fork, Vec::new());
    script.commit(&[COMMENTS, ISSUES], &[COMMENTS, ISSUES]);
    let expected = ["forked at [2, 10], undo 2", "rewound 2/0 from [1, 11] to [2, 10]", "changed 2/0 at [2, 11]"];
    assert_eq!(script.take_events(), expected);

    script.wait(Duration::from_secs(3600));
    assert!(script.take_events().is_empty());
    assert_eq!(script.get_versions(), [Version::new(1, 10), Version::new(2, 11)]);

    script.send_batch(FEED, None, vec![late_part]);
    let expected = ["changed 1/0 at [1, 11]", "rewound 1/0 from [1, 11] to [2, 10]", "changed 1/0 at [2, 11]"];
    assert_eq!(script.take_events(), expected);
    assert_eq!((script.get_versions(), script.metrics.pending_bytes.get()), ([Version::new(2, 11); 2], 0));
}

#[test]
fn rewind_a_lagging_input_at_each_fork_that_discards_its_changes() {
    let mut script = Script::start_with_loaded_inputs(usize::MAX);
    script.reader.enable_undo();
    let mut late_parts = [script.commit(&[ISSUES], &[]), script.commit(&[ISSUES], &[])].concat();
    script.append_record(Version::new(2, 11), RecordBody::Fork, Vec::new());
    script.commit(&[], &[]);
    script.append_record(Version::new(3, 11), RecordBody::Fork, Vec::new());
    late_parts.extend(script.commit(&[ISSUES], &[]));
    script.append_record(Version::new(4, 10), RecordBody::Fork, Vec::new());
    assert_eq!(script.take_events(), ["forked at [2, 11], undo 1", "forked at [3, 11]", "forked at [4, 10], undo 1"]);

    late_parts.reverse();
    script.send_batch(FEED, None, late_parts);
    let expected = [
        "changed 1/0 at [1, 11]",
        "changed 1/0 at [1, 12]",
        "rewound 1/0 from [1, 12] to [2, 11]",
        "changed 1/0 at [3, 12]",
        "rewound 1/0 from [3, 12] to [4, 10]",
    ];
    assert_eq!(script.take_events(), expected);
}

#[test]
fn restart_a_load_only_if_a_fork_discards_its_version() {
    let list_events = |fork_position| {
        let mut script = Script::start(usize::MAX);
        script.reader.enable_undo();
        script.request_follow();
        script.acknowledge_follow();
        script.commit(&[ISSUES], &[ISSUES]);
        script.append_record(Version::new(2, fork_position), RecordBody::Fork, Vec::new());
        script.finish_loads();
        script.take_events().into_iter().filter(|event| event.contains("1/0")).collect::<Vec<_>>()
    };
    let expected = ["loaded 1/0 at [1, 10]", "changed 1/0 at [1, 11]", "rewound 1/0 from [1, 11] to [2, 10]"];
    assert_eq!(list_events(10), expected);
    assert_eq!(list_events(9), ["invalidated 1/0: Rewind", "loaded 1/0 at [2, 9]"]);
}

#[test]
fn reload_a_lagging_input_at_the_byte_budget() {
    let mut script = Script::start_with_loaded_inputs(10_000);
    script.commit(&[COMMENTS], &[]);
    for _ in 0..50 {
        script.commit(&[COMMENTS], &[COMMENTS]);
        assert!(script.metrics.pending_bytes.get() <= 10_000);
    }
    assert_eq!(script.take_events(), ["invalidated 2/0: Lag"]);
}

#[test]
fn reopen_the_feed_at_the_same_record_after_a_gap() {
    let mut script = Script::start_with_loaded_inputs(usize::MAX);
    let last_received = script.head;
    script.head = RecordPoint { index: 2, version: Version::new(1, 11), hash: 2 };
    script.commit(&[], &[]);
    assert_eq!((script.get_positions(), script.metrics.chain_breaks.get()), ([10, 10], 1));
    let is_reopened = |(link, request): &(LinkId, ReaderRequest)| {
        *link != FEED
            && matches!(request, ReaderRequest::OpenFeed { resume: Some((_, point)), .. } if *point == last_received)
    };
    assert!(script.network.requests.iter().any(is_reopened));
}

#[test]
fn cancel_only_the_load_of_an_input_that_is_no_longer_followed() {
    let mut script = Script::start(1 << 20);
    script.request_follow();
    script.acknowledge_follow();
    let find_load = |(link, request): (LinkId, ReaderRequest)| match request {
        ReaderRequest::LoadStreams { request_id, streams, .. } if streams == [ISSUES] => Some((link, request_id)),
        _ => None,
    };
    let load = script.network.requests.drain(..).find_map(find_load).unwrap();
    script.reader.unfollow_input(InputId::Stream(ISSUES));
    script.reader.poll(&mut script.network);
    let cancelled_loads = script.network.requests.iter().filter_map(|(link, request)| match request {
        ReaderRequest::CancelLoad { request_id } => Some((*link, *request_id)),
        _ => None,
    });
    assert_eq!(Vec::from_iter(cancelled_loads), [load]);
}

#[test]
fn leave_the_parts_of_a_paused_input_in_the_log_and_fetch_them_a_window_at_a_time() {
    let mut script = Script::start_with_loaded_inputs(32 * 150);
    script.reader.pause_input(InputId::Stream(COMMENTS));
    let parts: Vec<_> = (0..5).map(|_| script.commit(&[ISSUES, COMMENTS], &[ISSUES, COMMENTS]).remove(1)).collect();
    script.wait(Duration::from_secs(1));
    assert_eq!((script.get_positions(), &script.network.requests[..]), ([15, 10], &[][..]));

    script.reader.resume_input(InputId::Stream(COMMENTS));
    script.wait(Duration::ZERO);
    for window in parts.chunks(2) {
        let (link, request) = script.network.requests[0].clone();
        assert_eq!(request, ReaderRequest::FetchParts { ids: window.iter().map(Part::compute_id).collect() });
        script.network.requests.clear();
        let (parts, unavailable, expired) = (window.to_vec(), Vec::new(), Vec::new());
        script.respond(link, ReaderResponse::FetchedParts { parts, unavailable, expired });
    }
    script.commit(&[COMMENTS], &[COMMENTS]);
    assert_eq!((script.get_positions(), script.metrics.frontier_violations.get()), ([16, 16], 0));
}

#[test]
fn ask_for_an_awaited_version_once_and_only_on_a_paced_feed() {
    let mut script = Script::start_with_loaded_inputs(1 << 20);
    let await_position = |script: &mut Script, position| {
        script.reader.await_version(Version::new(1, position));
        script.reader.poll(&mut script.network);
    };
    await_position(&mut script, 12);
    assert_eq!(script.network.requests, []);

    script.respond(FEED, ReaderResponse::ProgressPaced);
    await_position(&mut script, 11);
    await_position(&mut script, 12);
    let expected = (FEED, ReaderRequest::AwaitVersion { version: Version::new(1, 12) });
    assert_eq!(std::mem::take(&mut script.network.requests), [expected]);

    script.append_record(Version::new(1, 15), RecordBody::Commits(Vec::new()), Vec::new());
    await_position(&mut script, 14);
    assert_eq!(script.network.requests, []);
}

#[test]
fn tolerate_a_longer_silence_during_a_long_load_for_throughput() {
    for (load_duration_s, silence_s, is_link_kept) in [(1, 2, false), (60, 5, true), (60, 9, false)] {
        let mut script = Script::start(usize::MAX);
        script.reader.prefer_throughput();
        script.request_follow();
        script.acknowledge_follow();
        let mut requests = script.network.requests.iter();
        let link = requests.find(|(_, request)| matches!(request, ReaderRequest::LoadStreams { .. })).unwrap().0;
        script.wait(Duration::from_secs(load_duration_s));
        script.network.now += Duration::from_secs(silence_s);
        script.reader.poll(&mut script.network);
        assert_eq!(script.network.open_links.contains_key(&link), is_link_kept, "{load_duration_s} {silence_s}");
    }
}

#[test]
fn fetch_the_parts_of_a_large_commit_from_their_source_for_as_long_as_it_answers() {
    let mut script = Script::start_with_loaded_inputs(1 << 20);
    let parts: Vec<_> = (11..=14).map(|position| create_part(2, ISSUES, position)).collect();
    let ids: Vec<PartId> = parts.iter().map(Part::compute_id).collect();
    let entries = ids.iter().map(|id| PartEntry { stream: id.stream, checksum: id.checksum });
    script.append_record(Version::new(1, 14), RecordBody::Commits(entries.collect()), Vec::new());
    assert_eq!(std::mem::take(&mut script.network.requests), [(FEED, ReaderRequest::FetchParts { ids: ids.clone() })]);

    for part in &parts[..3] {
        script.wait(Duration::from_millis(90));
        let (parts, unavailable, expired) = (vec![part.clone()], Vec::new(), Vec::new());
        script.respond(FEED, ReaderResponse::FetchedParts { parts, unavailable, expired });
    }
    assert_eq!(script.network.requests, []);

    script.wait(Duration::from_millis(200));
    let expected = [2, 3].map(|link| (LinkId(link), ReaderRequest::FetchParts { ids: ids[3..].to_vec() }));
    assert_eq!(script.network.requests, expected);
}

#[test]
fn open_a_feed_on_the_leader_only_if_no_follower_is_healthy() {
    let mut script = Script::start_with_loaded_inputs(1 << 20);
    script.leader_link = Some(LinkId(2));
    script.wait(Duration::ZERO);
    for (closed_link, expected_link) in [(FEED, LinkId(3)), (LinkId(3), LinkId(2))] {
        script.network.requests.clear();
        script.reader.handle_link_closed(&mut script.network, closed_link);
        script.reader.poll(&mut script.network);
        assert!(
            matches!(script.network.requests[..], [(link, ReaderRequest::OpenFeed { .. })] if link == expected_link)
        );
    }
}

#[test]
fn wait_briefly_for_a_follower_after_the_first_election() {
    for (delay_ms, is_follower_in_contact, expected_link) in [(150, true, LinkId(2)), (300, false, FEED)] {
        let log_servers = ["a:1", "b:1"].map(String::from).into();
        let config = ReaderConfig { log_servers, seed: 0, pending_bytes_max: 1 << 20 };
        let mut reader = LogReader::new(config, ReaderMetrics::default());
        let mut network = Network {
            now: Instant::now(),
            link_count: 0,
            open_links: BTreeMap::new(),
            requests: Vec::new(),
            receiving_links: Vec::new(),
            arrival_time: None,
            received_bytes: BTreeMap::new(),
            live_links: HashSet::new(),
            are_links_accepted: false,
            unread_link: None,
        };
        reader.poll(&mut network);
        network.requests.clear();
        let mut report_health = |network: &mut Network, link: LinkId, is_in_contact: bool| {
            let identity = LogIdentity {
                log_id: LogId([0; 16]),
                timeline: None,
                position: 0,
                servers: Vec::new(),
                server_index: 0,
            };
            reader.handle_response(network, link, ReaderResponse::Identity(identity));
            let is_leader = link == FEED;
            let batch = FeedBatch {
                records: None,
                parts: Vec::new(),
                applied_index: 0,
                is_in_contact,
                is_leader,
                writer_status: None,
                attestation: None,
            };
            reader.handle_response(network, link, ReaderResponse::Batch(batch));
            reader.poll(network);
        };
        report_health(&mut network, LinkId(2), false);
        report_health(&mut network, FEED, true);
        assert_eq!(network.requests, []);
        network.now += Duration::from_millis(delay_ms);
        report_health(&mut network, LinkId(2), is_follower_in_contact);
        assert!(matches!(network.requests[..], [(link, ReaderRequest::OpenFeed { .. })] if link == expected_link));
    }
}

#[test]
fn keep_a_link_for_as_long_as_a_message_is_arriving() {
    let mut script = Script::start_with_loaded_inputs(usize::MAX);
    for receiving_links in [vec![FEED], vec![FEED], vec![]] {
        let is_receiving = !receiving_links.is_empty();
        script.network.receiving_links = receiving_links;
        script.network.now += Duration::from_secs(5);
        script.reader.poll(&mut script.network);
        assert_eq!(script.network.open_links.contains_key(&FEED), is_receiving);
    }
}

#[test]
fn keep_a_source_whose_input_the_reader_has_yet_to_read() {
    let mut script = Script::start_with_loaded_inputs(usize::MAX);
    script.network.receiving_links.push(FEED);
    script.network.unread_link = Some(FEED);
    assert_eq!(count_source_changes_on_a_slow_link(script), 0);
}

#[test]
fn keep_a_server_if_each_falls_behind_within_a_large_message() {
    let mut script = Script::start_with_loaded_inputs(usize::MAX);
    script.network.receiving_links.push(FEED);
    assert_eq!(count_source_changes_on_a_slow_link(script), 0);

    let mut script = Script::start_with_servers(usize::MAX, 5);
    script.follow_stream_of_another_source();
    assert_eq!(count_source_changes_on_a_slow_link(script), 0);
}

/// Commits one record per `interval_ms`, each of which takes `transfer_ms` on the feed's link. The other servers are
/// `rate_factor` times as fast. Returns the time at which the reader leaves the feed's server, unless it stays for 10 s.
fn find_source_change_time_ms(interval_ms: u64, transfer_ms: u64, rate_factor: u64) -> Option<u64> {
    const STEP_BYTES: u64 = 100_000;
    let mut script = Script::start_with_loaded_inputs(usize::MAX);
    let (first_index, mut delivered_count) = (script.head.index, 0);
    let mut sample_link = None;
    for elapsed_ms in (0..10_000).step_by(100) {
        let committed_count = elapsed_ms / interval_ms + 1;
        let has_arrived = script.network.arrival_time.take_if(|time| *time <= script.network.now).is_some();
        delivered_count += u64::from(has_arrived);
        if script.network.arrival_time.is_none() {
            script.network.receiving_links.clear();
            script.head.index = first_index + delivered_count;
            script.send_batch(FEED, None, Vec::new());
            if delivered_count < committed_count {
                script.network.receiving_links.push(FEED);
                script.network.arrival_time = Some(script.network.now + Duration::from_millis(transfer_ms));
            }
        }
        script.head.index = first_index + committed_count;
        [2, 3].into_iter().for_each(|link| script.send_batch(LinkId(link), None, Vec::new()));
        if script.metrics.source_changes.get() > 0 {
            return Some(elapsed_ms);
        }
        let Network { open_links, live_links, receiving_links, received_bytes, requests, .. } = &mut script.network;
        *received_bytes.entry(FEED).or_default() += STEP_BYTES * u64::from(receiving_links.contains(&FEED));
        for (link, request) in requests.drain(..) {
            if matches!(request, ReaderRequest::OpenFeed { .. }) && !live_links.contains(&link) {
                sample_link = Some(link);
            }
        }
        if let Some(link) = sample_link.filter(|link| open_links.contains_key(link)) {
            *received_bytes.entry(link).or_default() += STEP_BYTES * rate_factor;
            script.send_batch(link, None, Vec::new());
        }
        script.network.now += Duration::from_millis(100);
    }
    None
}

#[test]
fn keep_a_source_whose_commit_takes_700_ms_to_transfer() {
    assert_eq!([1, 2, 3].map(|rate_factor| find_source_change_time_ms(1000, 700, rate_factor)), [None; 3]);
}

#[test]
#[should_panic(expected = "N852: a source that delivers in time is left")]
fn keep_a_source_whose_commit_takes_700_ms_to_transfer_beside_much_faster_replicas() {
    let change_times_ms = [5, 10, 50].map(|rate_factor| find_source_change_time_ms(1000, 700, rate_factor));
    assert_eq!(change_times_ms, [None; 3], "N852: a source that delivers in time is left");
}

#[test]
fn leave_a_source_whose_transfers_would_exceed_the_delivery_limit() {
    for (rate_factor, expected_time_ms) in [(5, 600), (10, 500)] {
        let change_times_ms = [(5000, 2500), (500, 700)]
            .map(|(interval_ms, transfer_ms)| find_source_change_time_ms(interval_ms, transfer_ms, rate_factor));
        assert_eq!(change_times_ms, [Some(expected_time_ms); 2], "rate_factor {rate_factor}");
    }
}

#[test]
#[should_panic(expected = "N852: the sample delays the change of the source")]
fn leave_within_400_ms_a_source_whose_commit_would_exceed_the_delivery_limit() {
    let change_time_ms = find_source_change_time_ms(5000, 2500, 10).unwrap();
    assert!(change_time_ms <= 400, "N852: the sample delays the change of the source: {change_time_ms} ms");
}

#[test]
#[should_panic(expected = "N852: a commit exceeds the delivery limit although another source would meet it")]
fn leave_a_source_whose_commit_would_exceed_the_delivery_limit_for_one_that_is_twice_as_fast() {
    let change_time_ms = find_source_change_time_ms(5000, 2500, 2);
    assert!(
        change_time_ms.is_some_and(|time_ms| time_ms <= 400),
        "N852: a commit exceeds the delivery limit although another source would meet it: {change_time_ms:?}"
    );
}

#[test]
#[should_panic(expected = "N852: a source that cannot keep up is kept although another one could")]
fn leave_a_source_that_cannot_keep_up_for_one_that_is_twice_as_fast() {
    let change_time_ms = find_source_change_time_ms(500, 700, 2);
    assert!(
        change_time_ms.is_some_and(|time_ms| time_ms <= 1100),
        "N852: a source that cannot keep up is kept although another one could"
    );
}

#[test]
fn wait_for_a_push_while_the_link_of_its_source_is_congested() {
    let mut script = Script::start_with_servers(usize::MAX, 5);
    let stream = script.follow_stream_of_another_source();
    script.network.receiving_links = script.network.open_links.keys().copied().collect();
    script.commit(&[stream], &[]);
    script.wait_without_messages(Duration::from_millis(100));
    assert_eq!(script.take_fetches(), []);
    assert!(script.reader.poll(&mut script.network) > script.network.now);

    script.network.receiving_links.clear();
    script.wait_without_messages(Duration::ZERO);
    assert_eq!(script.take_fetches().len(), 3);
}

/// Runs for 8 s, during which each link that is asked for records or pushes receives one incomplete message.
fn count_source_changes_on_a_slow_link(mut script: Script) -> u64 {
    for _ in 0..80 {
        let source_requests = script.network.requests.drain(..).filter(|(_, request)| match request {
            ReaderRequest::PushParts { streams, .. } => !streams.is_empty(),
            other => matches!(other, ReaderRequest::OpenFeed { .. }),
        });
        script.network.receiving_links.extend(source_requests.map(|(link, _)| link));
        script.network.now += Duration::from_millis(100);
        script.head.index += 1;
        for link in script.network.open_links.keys().copied().collect::<Vec<_>>() {
            if !script.network.receiving_links.contains(&link) {
                script.send_batch(link, None, Vec::new());
            }
        }
    }
    script.metrics.source_changes.get()
}

#[test]
fn fetch_a_backlog_only_from_the_source_while_its_answer_is_arriving() {
    let mut script = Script::start_with_loaded_inputs(usize::MAX);
    let ids = script.commit_backlog(60);
    assert_eq!(script.take_fetches(), [(FEED, ids.clone())]);

    script.network.receiving_links.push(FEED);
    for _ in 0..15 {
        script.network.now += Duration::from_millis(100);
        [2, 3].into_iter().for_each(|link| script.send_batch(LinkId(link), None, Vec::new()));
    }
    assert_eq!(script.take_fetches(), []);

    script.network.receiving_links.clear();
    script.wait(Duration::from_millis(500));
    assert_eq!(script.take_fetches(), []);
    script.wait(Duration::from_millis(500));
    assert_eq!(script.take_fetches(), [(LinkId(2), ids.clone()), (LinkId(3), ids)]);
}

#[test]
fn fetch_a_backlog_only_from_the_next_source_after_a_link_closes() {
    let mut script = Script::start_with_loaded_inputs(usize::MAX);
    let ids = script.commit_backlog(60);
    script.wait(Duration::ZERO);
    script.reader.handle_link_closed(&mut script.network, FEED);
    script.wait_without_messages(Duration::ZERO);
    assert_eq!(script.take_fetches(), [(FEED, ids.clone()), (LinkId(2), ids)]);
}

#[test]
fn fetch_a_backlog_from_the_other_replicas_if_the_source_sends_only_batches() {
    let mut script = Script::start_with_loaded_inputs(usize::MAX);
    let ids = script.commit_backlog(60);
    script.network.receiving_links.push(FEED);
    script.wait(Duration::from_secs(1));
    assert_eq!(script.take_fetches(), [1, 2, 3].map(|link| (LinkId(link), ids.clone())));
}

#[test]
fn fetch_a_backlog_part_from_every_replica_at_once_if_the_source_lacks_it() {
    let mut script = Script::start_with_loaded_inputs(usize::MAX);
    let id = script.commit_backlog(60)[7];
    script.take_fetches();
    script
        .respond(FEED, ReaderResponse::FetchedParts { parts: Vec::new(), unavailable: vec![id], expired: Vec::new() });
    assert_eq!(script.take_fetches(), [1, 2, 3].map(|link| (LinkId(link), vec![id])));
}

#[test]
fn move_a_load_from_a_slow_server_to_an_idle_one() {
    let mut script = Script::start(1 << 20);
    script.request_follow();
    script.acknowledge_follow();
    script.network.requests.clear();
    script.network.receiving_links = (4..=script.network.link_count).map(LinkId).collect();
    script.network.arrival_time = Some(script.network.now + Duration::from_secs(60));
    for _ in 0..100 {
        script.network.now += Duration::from_millis(100);
        (1..=3).for_each(|live_link| script.send_batch(LinkId(live_link), None, Vec::new()));
    }
    let requests = script.network.requests.iter();
    let load_count = requests.filter(|(_, request)| matches!(request, ReaderRequest::LoadStreams { .. })).count();
    assert!(load_count > 0, "N852: a load stays on a slow log server");
}

#[test]
fn wait_five_round_trips_only_for_the_first_message_of_an_accepted_link() {
    for are_links_accepted in [false, true] {
        let mut script = Script::start(1 << 20);
        script.network.are_links_accepted = are_links_accepted;
        script.request_follow();
        script.acknowledge_follow();
        let load_link = LinkId(script.network.link_count);
        for elapsed_ms in (100..=5000).step_by(100) {
            script.network.now += Duration::from_millis(100);
            (1..=3).for_each(|live_link| script.send_batch(LinkId(live_link), None, Vec::new()));
            let timeout_ms = if are_links_accepted { 5000 } else { 1000 };
            assert_eq!(script.network.open_links.contains_key(&load_link), elapsed_ms < timeout_ms, "{elapsed_ms} ms");
        }
        script.wait(Duration::from_secs(1));
        script.network.now += Duration::from_secs(1);
        script.reader.poll(&mut script.network);
        assert_eq!(script.network.open_links.len(), 0);
    }
}

/// Withholds a stream for 130 s of `commits_per_second`. Returns the time from then until all its parts are requested.
fn measure_fetches_after_withholding(commits_per_second: usize) -> Duration {
    let mut script = Script::start_with_loaded_inputs(usize::MAX);
    script.reader.set_withheld_streams([ISSUES]);
    let mut missing_ids = HashSet::new();
    for _ in 0..130 {
        missing_ids.extend(script.commit_backlog(commits_per_second));
        script.wait(Duration::from_millis(900));
    }
    script.reader.set_withheld_streams([]);
    let start_time = script.network.now;
    while !missing_ids.is_empty() && script.network.now < start_time + Duration::from_secs(60) {
        script.wait(Duration::from_millis(10));
        script.take_fetches().iter().flat_map(|(_, ids)| ids).for_each(|id| _ = missing_ids.remove(id));
    }
    script.network.now - start_time
}

#[test]
fn first_ask_one_replica_for_each_part_of_a_long_lag() {
    let mut script = Script::start_with_loaded_inputs(usize::MAX);
    script.reader.set_withheld_streams([ISSUES]);
    let part_count = script.commit_backlog(5000).len();
    script.wait(Duration::from_secs(1));
    script.reader.set_withheld_streams([]);
    let mut fetches = Vec::new();
    while fetches.len() < part_count {
        script.wait(Duration::from_millis(1));
        fetches.extend(script.take_fetches().into_iter().flat_map(|(_, ids)| ids));
    }
    assert_eq!(HashSet::<PartId>::from_iter(fetches).len(), part_count);
}

#[test]
fn fetch_the_parts_of_a_long_lag_within_10_s() {
    let [small_lag_duration, duration] = [100, 8000].map(measure_fetches_after_withholding);
    assert!(small_lag_duration <= Duration::from_secs(2), "{small_lag_duration:?}");
    assert!(
        duration <= Duration::from_secs(10),
        "TIME2: the retries of missing parts are paced by their number: {duration:?}"
    );
}
