//! Whether a reader leaves a log server whose transfer is slow.

use super::*;

const STEP: Duration = Duration::from_millis(50);
const MEGABYTE: u64 = 1_000_000;

/// Sends one endless message on each link that has been asked for records, parts or rows, and heartbeats on the others.
struct Transfers {
    script: Script,
    /// The bytes per second of each server. One with 0 sends only heartbeats.
    server_rates: [u64; 3],
    /// Divided equally among the transfers.
    reader_rate: u64,
    /// Whether a record is committed in each step, so that a link with a transfer lags.
    is_committing: bool,
    /// The bytes of the transfers on links that have been closed.
    discarded_bytes: u64,
    /// The parts that were requested from each link, except for samples.
    fetched_ids: BTreeMap<LinkId, Vec<PartId>>,
}

impl Transfers {
    fn new(script: Script, server_rates: [u64; 3]) -> Self {
        Self {
            script,
            server_rates,
            reader_rate: u64::MAX,
            is_committing: false,
            discarded_bytes: 0,
            fetched_ids: BTreeMap::new(),
        }
    }

    fn start_feed(server_rates: [u64; 3]) -> Self {
        let mut script = Script::start_with_loaded_inputs(usize::MAX);
        script.network.receiving_links.push(FEED);
        Self { is_committing: true, ..Self::new(script, server_rates) }
    }

    fn start_backlog(server_rates: [u64; 3]) -> Self {
        let mut script = Script::start_with_loaded_inputs(usize::MAX);
        script.commit_backlog(60);
        script.wait(Duration::ZERO);
        Self::new(script, server_rates)
    }

    fn start_backlog_with_lagging_feed(server_rates: [u64; 3]) -> Self {
        Self { is_committing: true, ..Self::start_backlog(server_rates) }
    }

    fn start_load(server_rates: [u64; 3]) -> Self {
        let mut script = Script::start(usize::MAX);
        let topology = LogTopology { servers: script.servers.clone(), shard_count: SHARD_COUNT };
        let mut streams = (0..100).map(|index| StreamId { partition: PartitionId(index), ..ISSUES });
        let stream_of_first_server = streams.find(|stream| topology.get_shard(*stream) == 0).unwrap();
        script.reader.follow_input(InputSource::from_stream(stream_of_first_server), Priority::Urgent);
        script.reader.poll(&mut script.network);
        script.acknowledge_follow();
        Self::new(script, server_rates)
    }

    fn get_server_rate(&self, link: LinkId) -> u64 {
        let address = self.script.network.open_links.get(&link);
        self.script.servers.iter().position(|it| Some(it) == address).map_or(0, |index| self.server_rates[index])
    }

    fn run_step(&mut self) {
        for (link, request) in std::mem::take(&mut self.script.network.requests) {
            use ReaderRequest::{FetchParts, LoadStreams, OpenFeed};
            if matches!(request, OpenFeed { .. } | FetchParts { .. } | LoadStreams { .. })
                && self.get_server_rate(link) > 0
                && !self.script.network.receiving_links.contains(&link)
            {
                self.script.send_batch(link, None, Vec::new());
                self.script.network.receiving_links.push(link);
            }
            if let FetchParts { ids } = request
                && self.script.network.live_links.contains(&link)
            {
                self.fetched_ids.entry(link).or_default().extend(ids);
            }
        }
        let network = &mut self.script.network;
        network.receiving_links.retain(|link| network.open_links.contains_key(link));
        let discarded = network.received_bytes.extract_if(.., |link, _| !network.open_links.contains_key(link));
        self.discarded_bytes += discarded.map(|(_, byte_count)| byte_count).sum::<u64>();
        let receiving_links = network.receiving_links.clone();
        for &link in &receiving_links {
            let rate = self.get_server_rate(link).min(self.reader_rate / receiving_links.len() as u64);
            *self.script.network.received_bytes.entry(link).or_default() += rate * STEP.as_millis() as u64 / 1000;
        }
        self.script.network.now += STEP;
        self.script.head.index += u64::from(self.is_committing);
        for link in Vec::from_iter(self.script.network.open_links.keys().copied()) {
            if !receiving_links.contains(&link) {
                self.script.send_batch(link, None, Vec::new());
            }
        }
    }

    /// Returns the times at which the reader leaves a server.
    fn list_change_times_ms(&mut self, duration_s: u64) -> Vec<u64> {
        let mut times_ms = Vec::new();
        for step_index in 1..=duration_s * 1000 / STEP.as_millis() as u64 {
            let change_count = self.script.metrics.source_changes.get();
            self.run_step();
            times_ms.extend(
                (self.script.metrics.source_changes.get() > change_count)
                    .then_some(step_index * STEP.as_millis() as u64),
            );
        }
        times_ms
    }

    /// Returns the server of the only transfer.
    fn get_sending_server(&self) -> &str {
        let [link] = self.script.network.receiving_links[..] else { panic!("expected exactly one transfer") };
        &self.script.network.open_links[&link]
    }
}

const KINDS: [fn([u64; 3]) -> Transfers; 4] = [
    Transfers::start_feed,
    Transfers::start_backlog,
    Transfers::start_backlog_with_lagging_feed,
    Transfers::start_load,
];

#[test]
fn move_a_transfer_once_to_a_replica_that_is_several_times_faster() {
    for (start_transfer, expected_time_ms) in KINDS.into_iter().zip([500, 1050, 500, 1050]) {
        let mut transfers = start_transfer([MEGABYTE, 50 * MEGABYTE, 50 * MEGABYTE]);
        assert_eq!(transfers.list_change_times_ms(33), [expected_time_ms]);
    }
}

#[test]
fn fetch_a_moved_backlog_once_and_only_from_the_faster_replica() {
    for start_transfer in [Transfers::start_backlog, Transfers::start_backlog_with_lagging_feed] {
        let mut transfers = start_transfer([MEGABYTE, 50 * MEGABYTE, 50 * MEGABYTE]);
        assert_eq!(transfers.list_change_times_ms(2).len(), 1);
        let ids = transfers.fetched_ids[&FEED].clone();
        assert_eq!(ids.len(), 60);
        assert_eq!(std::mem::take(&mut transfers.fetched_ids), [(FEED, ids.clone()), (LinkId(2), ids)].into());
        assert_eq!(transfers.list_change_times_ms(30), [0; 0]);
        assert_eq!(transfers.fetched_ids, BTreeMap::new());
    }
}

#[test]
fn keep_a_backlog_with_a_lagging_feed_if_every_server_is_as_slow() {
    let mut transfers = Transfers::start_backlog_with_lagging_feed([MEGABYTE; 3]);
    assert_eq!(transfers.list_change_times_ms(60), [0; 0]);
    assert_eq!(Vec::from_iter(transfers.fetched_ids.iter().map(|(link, ids)| (*link, ids.len()))), [(FEED, 60)]);
}

#[test]
fn keep_a_transfer_if_the_other_replicas_are_only_three_times_faster() {
    for start_transfer in [Transfers::start_backlog, Transfers::start_load] {
        assert_eq!(start_transfer([MEGABYTE, 3 * MEGABYTE, 3 * MEGABYTE]).list_change_times_ms(60), [0; 0]);
    }
}

#[test]
#[should_panic(expected = "N852: a feed that keeps falling behind stays on its server")]
fn move_a_lagging_feed_within_10_s_to_a_replica_that_is_three_times_faster() {
    let [control_count, change_count] = [5, 3].map(|factor| {
        Transfers::start_feed([MEGABYTE, factor * MEGABYTE, factor * MEGABYTE]).list_change_times_ms(10).len()
    });
    assert!(control_count > 0);
    assert!(change_count > 0, "N852: a feed that keeps falling behind stays on its server");
}

#[test]
fn keep_a_transfer_on_a_slow_link_of_the_reader_and_sample_with_4_percent_of_it() {
    for start_transfer in KINDS {
        let mut transfers = Transfers { reader_rate: MEGABYTE, ..start_transfer([50 * MEGABYTE; 3]) };
        assert_eq!(transfers.list_change_times_ms(60), [0; 0]);
        assert!((1..60 * MEGABYTE / 25).contains(&transfers.discarded_bytes), "{}", transfers.discarded_bytes);
    }
}

#[test]
fn move_a_load_to_the_only_fast_replica() {
    let mut transfers = Transfers::start_load([MEGABYTE, MEGABYTE, 50 * MEGABYTE]);
    assert_eq!(transfers.list_change_times_ms(10), [4050]);
    assert_eq!(transfers.get_sending_server(), "log-2:1");
}

#[test]
fn move_a_load_from_a_server_that_sends_only_heartbeats_and_keep_its_feed() {
    let mut transfers = Transfers::start_load([0, MEGABYTE, MEGABYTE]);
    assert_eq!(transfers.list_change_times_ms(2), [1050]);
    assert_eq!(transfers.get_sending_server(), "log-1:1");
    assert!(transfers.script.network.open_links.contains_key(&FEED));
}

#[test]
fn keep_a_long_load_during_a_short_stall() {
    let mut transfers = Transfers::start_load([MEGABYTE; 3]);
    assert_eq!(transfers.list_change_times_ms(20), [0; 0]);
    transfers.server_rates[0] = 1;
    assert_eq!(transfers.list_change_times_ms(5), [0; 0]);
}

#[test]
fn take_no_sample_while_the_reader_itself_delays_a_load() {
    for is_paused in [false, true] {
        let mut transfers = Transfers::start_load([MEGABYTE, 50 * MEGABYTE, 50 * MEGABYTE]);
        let Script { reader, network, metrics, .. } = &mut transfers.script;
        let metrics = metrics.clone();
        reader.set_loads_paused(network, is_paused);
        network.unread_link = (!is_paused).then_some(LinkId(network.link_count));
        assert_eq!((transfers.list_change_times_ms(10), metrics.server_samples.get()), (Vec::new(), 0));
    }
}

#[test]
fn wait_longer_after_each_move_of_a_load_that_slows_down_on_every_server() {
    let mut transfers = Transfers::start_load([0; 3]);
    let mut change_times_s = Vec::new();
    for step_index in 0..100_000 / STEP.as_millis() as u64 {
        // Only a sample is fast, which is the newest link while another one has a transfer.
        let network = &mut transfers.script.network;
        let load_links = Vec::from_iter(network.open_links.keys().copied().filter(|link| link.0 > 3));
        load_links.get(1).into_iter().for_each(|link| _ = network.received_bytes.insert(*link, MEGABYTE));
        transfers.run_step();
        if transfers.script.metrics.source_changes.get() > change_times_s.len() as u64 {
            change_times_s.push(step_index * STEP.as_millis() as u64 / 1000);
        }
    }
    assert_eq!(change_times_s, [1, 5, 21, 85]);
}

#[test]
fn wait_longer_after_each_move_of_a_backlog_that_slows_down_on_every_server() {
    let mut script = Script::start_with_loaded_inputs(usize::MAX);
    let previous = script.head;
    script.commit_backlog(2000);
    script.take_fetches();
    let (mut source, mut change_times_s) = (FEED, Vec::new());
    for step in 1..=600 {
        let parts = vec![create_part(previous.index + step, ISSUES, previous.version.position + step)];
        script.respond(source, ReaderResponse::FetchedParts { parts, unavailable: Vec::new(), expired: Vec::new() });
        // Only a sample is fast.
        let Network { open_links, live_links, received_bytes, .. } = &mut script.network;
        received_bytes
            .extend(open_links.keys().filter(|link| !live_links.contains(link)).map(|link| (*link, MEGABYTE)));
        script.wait(STEP);
        for (link, _) in script.take_fetches() {
            source = link;
            change_times_s.push(step / 20);
        }
    }
    assert_eq!(change_times_s, [1, 3, 7, 15]);
}

#[test]
fn deliver_each_change_once_after_the_move_of_a_catch_up() {
    let mut script = Script::start(usize::MAX);
    let mut epochs = EpochHistory::default();
    epochs.add_record(EpochStart { writer_epoch: 1, previous_version: Version::INITIAL, epoch_id: 7 });
    script.respond(FEED, ReaderResponse::Epochs(epochs));
    let rows = HeldRows { version: Version::new(1, 5), proof: VersionProof { epoch_id: 7, record_index_min: 0 } };
    script.reader.offer_held_rows(InputId::Stream(ISSUES), rows);
    script.reader.follow_input(InputSource::from_stream(ISSUES), Priority::Urgent);
    script.reader.poll(&mut script.network);
    script.acknowledge_follow();
    let changes = [6, 7].map(|position| create_part(1, ISSUES, position).changes);
    // The slow server, the sample, and the faster server.
    for change_count in [1, 2, 2] {
        let Some((link, ReaderRequest::LoadChanges { request_id, .. })) = script.network.requests.pop() else {
            panic!("expected a request for changes");
        };
        for changes in changes[..change_count].iter().cloned() {
            script.respond(link, ReaderResponse::SnapshotChanges { request_id, stream: ISSUES, changes });
        }
        match change_count {
            1 => script.wait(Duration::from_secs(1)),
            _ => script.respond(link, ReaderResponse::LoadEnded { request_id, outcome: LoadOutcome::Complete }),
        }
        script.reader.poll(&mut script.network);
    }
    let expected =
        ReaderEvent::CaughtUp { input: InputId::Stream(ISSUES), version: script.head.version, changes: changes.into() };
    assert_eq!(Vec::from_iter(std::iter::from_fn(|| script.reader.poll_event())), [expected]);
}

#[test]
fn leave_a_lagging_server_without_arriving_bytes_without_a_sample() {
    let mut script = Script::start_with_loaded_inputs(usize::MAX);
    script.head.index += 1;
    for elapsed_ms in (0..=400).step_by(100) {
        [2, 3].into_iter().for_each(|link| script.send_batch(LinkId(link), None, Vec::new()));
        assert_eq!(script.metrics.source_changes.get(), u64::from(elapsed_ms == 400));
        script.network.now += Duration::from_millis(100);
    }
    assert_eq!(script.metrics.server_samples.get(), 0);
}
