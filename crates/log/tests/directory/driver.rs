//! Drives one log server on a real directory and a real clock, as its writer and its readers, without sockets.

use std::collections::VecDeque;
use std::path::Path;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use livejoin_cluster::{Environment, LinkId, Node};
use livejoin_data::{ChangeReader, StreamId};
use livejoin_log::{DIRECTORY_CONFIG, DirectoryDisk, LogConfig, LogError, LogMetrics, LogServer};
use livejoin_progress::Version;
use livejoin_protocol::part_batch::PartBatch;
use livejoin_protocol::reader::{LoadOutcome, ReaderRequest, ReaderResponse};
use livejoin_protocol::record::{Part, PartEntry, Record, RecordBody, RecordPoint};
use livejoin_protocol::writer::{PartHolder, WriterRequest, WriterResponse};
use livejoin_protocol::{Address, Message};

pub const CLIENT_LINK: LinkId = LinkId(0);

/// Keeps the messages of `CLIENT_LINK`, and drops those of other links.
#[derive(Default)]
struct Outbox(VecDeque<Message>);

impl Environment for Outbox {
    fn get_time(&self) -> Instant {
        Instant::now()
    }

    fn get_unix_time_us(&self) -> u64 {
        0
    }

    fn open_link(&mut self, address: &Address) -> LinkId {
        panic!("a single server opened a link to {address}")
    }

    fn send_message(&mut self, link: LinkId, message: Message) {
        self.0.extend((link == CLIENT_LINK).then_some(message));
    }

    fn close_link(&mut self, link: LinkId) {
        panic!("the server closed {link:?}")
    }

    fn get_queued_bytes(&self, _link: LinkId) -> usize {
        0
    }
}

pub struct Driver {
    server: LogServer,
    outbox: Outbox,
    completions: mpsc::Receiver<()>,
    epoch: u64,
    pub head: RecordPoint,
    /// The time spent in the server's event loop.
    pub busy_time: Duration,
}

impl Driver {
    /// Starts the server and acquires an epoch.
    pub fn start(path: &Path, config: LogConfig, metrics: LogMetrics) -> Result<Self, LogError> {
        let (sender, completions) = mpsc::channel();
        let disk = DirectoryDisk::open(path, DIRECTORY_CONFIG, move || _ = sender.send(())).unwrap();
        let server = LogServer::open(config, disk, metrics, &mut rand::rng())?;
        let (outbox, busy_time) = Default::default();
        let mut driver = Self { server, outbox, completions, epoch: 0, head: RecordPoint::ORIGIN, busy_time };
        while !driver.server.is_ready() {
            driver.poll_server();
        }
        driver.send_request(CLIENT_LINK, WriterRequest::AcquireEpoch { writer_name: "writer".to_owned() });
        let Message::WriterResponse(WriterResponse::EpochGranted { epoch, state }) = driver.receive_response() else {
            panic!("the epoch was not granted")
        };
        (driver.epoch, driver.head) = (epoch, state.head);
        Ok(driver)
    }

    pub fn send_request(&mut self, link: LinkId, request: impl Into<Message>) {
        let started_at = Instant::now();
        self.server.handle_message(&mut self.outbox, link, request.into());
        self.busy_time += started_at.elapsed();
    }

    /// Polls once, and then waits for the server's next input unless it has answered.
    pub fn poll_server(&mut self) {
        let started_at = Instant::now();
        let deadline = self.server.poll(&mut self.outbox);
        self.busy_time += started_at.elapsed();
        assert!(self.server.get_failure().is_none(), "{:?}", self.server.get_failure());
        if self.outbox.0.is_empty() {
            _ = self.completions.recv_timeout(deadline.saturating_duration_since(Instant::now()));
        }
    }

    pub fn receive_response(&mut self) -> Message {
        loop {
            match self.outbox.0.pop_front() {
                Some(Message::ReaderResponse(ReaderResponse::Batch(_) | ReaderResponse::Identity(_))) => {}
                Some(message) => return message,
                None => self.poll_server(),
            }
        }
    }

    /// Commits one record whose changes are at the position after the head's.
    pub fn commit_changes(&mut self, changes: impl IntoIterator<Item = (StreamId, Vec<u8>)>) {
        let (previous, epoch) = (self.head, self.epoch);
        let build_part = |(stream, changes): (_, Vec<u8>)| Part {
            record_index: previous.index + 1,
            stream,
            changes: changes.into(),
        };
        let parts: Vec<_> = changes.into_iter().map(build_part).collect();
        let entries = parts.iter().map(|part| PartEntry { stream: part.stream, checksum: part.compute_id().checksum });
        let (version, body) = (Version::new(1, previous.version.position + 1), RecordBody::Commits(entries.collect()));
        let record = Record { writer_epoch: epoch, previous, version, unix_time_us: 0, body };
        self.head = record.compute_point();
        let batches = vec![PartBatch::from_parts(self.head.index, &parts)];
        self.send_request(CLIENT_LINK, WriterRequest::StoreParts { epoch, batch_id: 1, batches });
        let response = self.receive_response();
        let Message::WriterResponse(WriterResponse::PartsStored { batch_id: 1, incarnation }) = response else {
            panic!("expected PartsStored for batch 1, but got {response:?}");
        };
        let holders = vec![PartHolder { server_index: 0, incarnation, leadership_id: None }];
        self.send_request(CLIENT_LINK, WriterRequest::Append { record, holders });
        assert_eq!(self.receive_response(), WriterResponse::Committed { head: self.head }.into());
    }

    /// Calls `visit_row` with the key and the row of each row of `streams` at the head.
    pub fn load_streams(&mut self, streams: Vec<StreamId>, mut visit_row: impl FnMut(&[u8], &[u8])) {
        let RecordPoint { index: record_index, version: as_of, .. } = self.head;
        self.send_request(
            CLIENT_LINK,
            ReaderRequest::LoadStreams { request_id: 1, streams, as_of, changes_through: None, record_index },
        );
        loop {
            match self.receive_response() {
                Message::ReaderResponse(ReaderResponse::Snapshots { chunks, .. }) => {
                    let rows = chunks.iter().flat_map(|chunk| ChangeReader::new(&chunk.rows));
                    rows.for_each(|change| visit_row(change.key, change.row.unwrap()));
                }
                end => {
                    return assert_eq!(
                        end,
                        ReaderResponse::LoadEnded { request_id: 1, outcome: LoadOutcome::Complete }.into()
                    );
                }
            }
        }
    }
}
