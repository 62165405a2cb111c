//! A reader of one server that checks every response against the model.

use std::collections::{BTreeMap, BTreeSet};

use livejoin_cluster::{Environment, LinkId};
use livejoin_data::{Change, ChangeReader, StreamId};
use livejoin_progress::{EpochHistory, Version};
use livejoin_protocol::Message;
use livejoin_protocol::reader::{
    FeedBatch, FeedStart, FilteredRecord, HeldPoint, LoadOutcome, ReaderRequest, ReaderResponse,
};
use livejoin_protocol::record::{LogId, LogTopology, Part, PartId, RecordBody, RecordPoint};
use rand::Rng;

use crate::model::{Model, Rows, STREAM_COUNT, get_stream};
use livejoin_test_network::Endpoint;

enum Request {
    Follow(StreamId),
    /// The lowest acceptable head.
    Head(u64),
    Load {
        streams: Vec<StreamId>,
        index: u64,
        position: u64,
        rows: BTreeMap<StreamId, (Rows, u64)>,
    },
}

pub struct Reader {
    server: usize,
    topology: LogTopology,
    link: Option<LinkId>,
    pub resume: Option<(LogId, RecordPoint)>,
    followed: BTreeSet<StreamId>,
    requests: BTreeMap<u64, Request>,
    request_count: u64,
    pub is_generating: bool,
    /// Whether it starts a random load only while no other one is running.
    pub has_load_limit: bool,
    /// A stream that it does not load.
    pub excluded_stream: Option<StreamId>,
    pub feed_starts: Vec<FeedStart>,
    pub load_outcomes: Vec<LoadOutcome>,
    pub received_part_count: usize,
}

/// Checks the newest epoch, once the model knows that its first record is committed.
fn check_epochs(model: &Model, epochs: &EpochHistory) {
    let first_index = model.committed.iter().rposition(|proposal| Some(proposal.point.hash) == epochs.get_newest_id());
    if let Some([previous, first]) = first_index.and_then(|index| model.committed[..=index].last_chunk()) {
        assert!(previous.record.writer_epoch < first.record.writer_epoch, "{epochs:?} ends inside an epoch");
    }
}

impl Reader {
    pub fn new(server: usize, topology: LogTopology) -> Self {
        Self {
            server,
            topology,
            link: None,
            resume: None,
            followed: [get_stream(0)].into(),
            requests: BTreeMap::new(),
            request_count: 0,
            is_generating: true,
            has_load_limit: false,
            excluded_stream: None,
            feed_starts: Vec::new(),
            load_outcomes: Vec::new(),
            received_part_count: 0,
        }
    }

    pub fn is_idle(&self) -> bool {
        self.link.is_some() && self.requests.is_empty()
    }

    /// Opens a feed that follows no stream and gets no parts.
    pub fn open_empty_feed(&mut self, endpoint: &mut Endpoint) -> LinkId {
        self.followed.clear();
        let link = *self.link.insert(endpoint.open_link(&self.topology.servers[self.server]));
        endpoint.send_message(link, ReaderRequest::OpenFeed { resume: self.resume, streams: Vec::new() }.into());
        link
    }

    pub fn follow_stream(&mut self, endpoint: &mut Endpoint, stream: StreamId) {
        let build_request = |request_id| ReaderRequest::Follow { request_id, streams: vec![stream] };
        self.send_request(endpoint, Request::Follow(stream), build_request);
    }

    pub fn close_link(&mut self, endpoint: &mut Endpoint) {
        self.link.take().into_iter().for_each(|link| endpoint.close_link(link));
        self.requests.clear();
    }

    fn list_stored_streams(&self) -> Vec<StreamId> {
        let is_stored = |stream: &StreamId| {
            self.topology.get_replicas(self.topology.get_shard(*stream)).any(|replica| replica == self.server)
        };
        (0..STREAM_COUNT)
            .map(get_stream)
            .filter(is_stored)
            .filter(|stream| Some(*stream) != self.excluded_stream)
            .collect()
    }

    fn send_request(&mut self, endpoint: &mut Endpoint, expected: Request, build: impl FnOnce(u64) -> ReaderRequest) {
        self.request_count += 1;
        self.requests.insert(self.request_count, expected);
        endpoint.send_message(self.link.unwrap(), build(self.request_count).into());
    }

    /// Loads all streams of the server at `position` in the history of record `index`.
    pub fn load_streams(&mut self, endpoint: &mut Endpoint, model: &Model, index: u64, position: u64) {
        let (streams, as_of) =
            (self.list_stored_streams(), Version::new(model.get_point(index).version.timeline, position));
        let expected = Request::Load { streams: streams.clone(), index, position, rows: BTreeMap::new() };
        let build = |request_id| ReaderRequest::LoadStreams {
            request_id,
            streams,
            as_of,
            changes_through: None,
            record_index: index,
        };
        self.send_request(endpoint, expected, build);
    }

    /// Loads the changes of all streams of the server up to record `index`, from a random earlier record.
    fn load_changes(&mut self, endpoint: &mut Endpoint, model: &Model, index: u64) {
        let held_index = endpoint.network.random.random_range(index.saturating_sub(400).max(1)..=index);
        if model.committed[held_index as usize..index as usize].iter().any(|it| it.record.body == RecordBody::Fork) {
            return;
        }
        let record_index_min = held_index.saturating_sub(endpoint.network.random.random_range(0..30));
        let held = HeldPoint { position: model.get_point(held_index).version.position, record_index_min };
        let (streams, as_of) = (self.list_stored_streams(), model.get_point(index).version);
        let rows =
            streams.iter().map(|&stream| (stream, model.compute_rows(stream, held_index, held.position))).collect();
        let expected = Request::Load { streams: streams.clone(), index, position: as_of.position, rows };
        let streams = streams.into_iter().map(|stream| (stream, held)).collect();
        self.send_request(endpoint, expected, |request_id| ReaderRequest::LoadChanges {
            request_id,
            streams,
            as_of,
            record_index: index,
        });
    }

    /// Called once per millisecond.
    pub fn run_step(&mut self, endpoint: &mut Endpoint, model: &Model) {
        let random = &mut endpoint.network.random;
        if !random.random_ratio(1, 40) {
            return;
        }
        let head_index = model.get_head().index;
        let index = head_index.saturating_sub(random.random_range(0..150)).max(1);
        let (choice, position_offset) = (random.random_range(0..4), random.random_range(0..4));
        let stream = get_stream(random.random_range(0..STREAM_COUNT));
        let Some(link) = self.link else {
            let link = *self.link.insert(endpoint.open_link(&self.topology.servers[self.server]));
            let (resume, streams) = (self.resume, self.followed.iter().copied().collect());
            endpoint.send_message(link, ReaderRequest::OpenFeed { resume, streams }.into());
            let streams = self.list_stored_streams();
            return endpoint.send_message(link, ReaderRequest::PushParts { streams, after_index: 0 }.into());
        };
        match choice {
            _ if head_index == 0 || !self.is_generating => {}
            0 | 2 if self.has_load_limit && self.requests.values().any(|it| matches!(it, Request::Load { .. })) => {}
            0 => self.load_streams(
                endpoint,
                model,
                index,
                model.get_point(index).version.position.saturating_sub(position_offset),
            ),
            1 => self.send_request(endpoint, Request::Head(head_index), |request_id| ReaderRequest::ConfirmHead {
                request_id,
            }),
            2 if position_offset == 0 => self.follow_stream(endpoint, stream),
            2 if position_offset == 1 => self.load_changes(endpoint, model, index),
            _ => {
                let ids: Vec<PartId> = model.committed[index as usize - 1].parts.iter().map(Part::compute_id).collect();
                endpoint.send_message(link, ReaderRequest::FetchParts { ids }.into());
            }
        }
    }

    pub fn handle_message(&mut self, model: &mut Model, message: Option<Message>) {
        let Some(Message::ReaderResponse(response)) = message else {
            self.link = None;
            return self.requests.clear();
        };
        match response {
            ReaderResponse::SnapshotChanges { request_id, stream, changes } => {
                let Some(Request::Load { rows, .. }) = self.requests.get_mut(&request_id) else {
                    panic!("unknown load")
                };
                let (rows, last_change_position) = rows.entry(stream).or_default();
                for Change { position, key, row } in ChangeReader::new(&changes) {
                    assert!(position >= *last_change_position, "the changes of stream {stream} are out of order");
                    *last_change_position = position;
                    rows.remove(key);
                    rows.extend(row.map(|row| (key.to_vec(), row.to_vec())));
                }
            }
            ReaderResponse::ChangesMerged { request_id, stream } => {
                let Some(Request::Load { streams, .. }) = self.requests.get_mut(&request_id) else {
                    panic!("unknown load")
                };
                streams.retain(|other| *other != stream);
            }
            ReaderResponse::Epochs(epochs) => check_epochs(model, &epochs),
            ReaderResponse::FeedOpened(start) => {
                if let FeedStart::Restarted { state } | FeedStart::Diverged { state } = &start {
                    assert!(self.resume.is_none_or(|(log_id, _)| log_id == state.log_id), "the log id changed");
                    model.note_committed(state.head);
                    self.resume = Some((state.log_id, state.head));
                }
                self.feed_starts.push(start);
            }
            ReaderResponse::Batch(batch) => self.check_batch(model, batch),
            ReaderResponse::FetchedParts { parts, .. } => self.check_parts(model, &parts),
            ReaderResponse::Snapshots { request_id, chunks } => {
                let Some(Request::Load { rows, .. }) = self.requests.get_mut(&request_id) else {
                    panic!("unknown load")
                };
                for chunk in chunks {
                    let (rows, last_change_position) = rows.entry(chunk.stream).or_default();
                    *last_change_position = chunk.last_change_position.max(*last_change_position);
                    for change in ChangeReader::new(&chunk.rows) {
                        assert_eq!(rows.insert(change.key.to_vec(), change.row.unwrap().to_vec()), None);
                    }
                }
            }
            ReaderResponse::ForkAwaited | ReaderResponse::ProgressPaced | ReaderResponse::Identity(_) => {}
            ReaderResponse::Followed { request_id }
            | ReaderResponse::LoadEnded { request_id, .. }
            | ReaderResponse::HeadConfirmed { request_id, .. } => {
                let request = self.requests.remove(&request_id).unwrap();
                self.check_answer(model, request, response);
            }
        }
    }

    fn check_answer(&mut self, model: &mut Model, request: Request, response: ReaderResponse) {
        match (request, response) {
            (Request::Follow(stream), ReaderResponse::Followed { .. }) => _ = self.followed.insert(stream),
            (Request::Head(lowest_index), ReaderResponse::HeadConfirmed { head, .. }) => {
                assert!(head.index >= lowest_index, "confirmed {head:?}, but record {lowest_index} was committed");
                model.note_committed(head);
            }
            (Request::Load { streams, index, position, mut rows }, ReaderResponse::LoadEnded { outcome, .. }) => {
                self.load_outcomes.push(outcome);
                for stream in streams.into_iter().filter(|_| outcome == LoadOutcome::Complete) {
                    let (actual, expected) =
                        (rows.remove(&stream).unwrap_or_default(), model.compute_rows(stream, index, position));
                    assert!(actual == expected, "server {}: stream {stream} differs at record {index}", self.server);
                }
            }
            (_, response) => panic!("{response:?} does not answer its request"),
        }
    }

    fn check_batch(&mut self, model: &mut Model, batch: FeedBatch) {
        let Some(range) = batch.records else { return };
        let (_, point) = self.resume.as_mut().unwrap();
        assert_eq!(std::mem::replace(point, range.through), range.previous, "the feed has a gap");
        model.note_committed(range.through);
        let mut expected = Vec::new();
        for proposal in &model.committed[range.previous.index as usize..range.through.index as usize] {
            let (record, mut body) = (&proposal.record, proposal.record.body.clone());
            if let RecordBody::Commits(entries) = &mut body {
                entries.retain(|entry| self.followed.contains(&entry.stream));
            }
            if body != RecordBody::Commits(Vec::new()) {
                let (index, previous_version) = (proposal.point.index, record.previous.version);
                expected.push(FilteredRecord {
                    index,
                    previous_version,
                    version: record.version,
                    unix_time_us: record.unix_time_us,
                    body,
                });
            }
        }
        assert_eq!(range.records, expected);
        self.check_parts(model, &batch.parts);
    }

    fn check_parts(&mut self, model: &Model, parts: &[Part]) {
        self.received_part_count += parts.len();
        for part in parts {
            let proposal = model.committed.get(part.record_index as usize - 1);
            assert!(proposal.is_none_or(|proposal| proposal.parts.contains(part)), "received an orphan part");
        }
    }
}
