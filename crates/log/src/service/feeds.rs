//! Sends applied records and their parts to readers.
//!
//! A live feed is filled through the subscription index, so a record costs one lookup per stream that it names and one
//! message per reader of those streams. The other readers take turns at the rate of a `ProgressPacer`, unless they await
//! a version. A feed that resumes from an older point, or whose link is congested, holds only its position and
//! reads the retained records at the link's pace. Its link is closed if they are trimmed first. Records and parts share one
//! window: from a congestion on, each part is pushed with its record, so that a reader that is behind need not fetch it.

use std::time::{Duration, Instant};

use livejoin_cluster::{Environment, LinkId};
use livejoin_data::StreamId;
use livejoin_progress::Version;
use livejoin_protocol::attestation::{PendingProbes, ProbeRelay};
use livejoin_protocol::reader::{FeedBatch, FeedStart, FilteredRecord, ReaderResponse, RecordRange};
use livejoin_protocol::record::{LogId, Part, PartEntry, PartId, Record, RecordBody, RecordPoint};
use livejoin_protocol::timing::{CONSENSUS_TICK_INTERVAL, FEED_HEARTBEAT_INTERVAL, WRITER_LAG_THRESHOLD};
use rustc_hash::FxHashMap;
use slab::Slab;

use super::progress_pacer::ProgressPacer;
use super::subscriptions::{ReaderKey, ReaderStreams, SubscriptionIndex};
use crate::consensus::Waiter;
use crate::replica::LogReplica;

/// While a link's queue and batch together exceed this, its feed waits. Without a feed, parts are skipped.
const WINDOW_BYTES: usize = 16 << 20;
/// Beyond this many bytes of one record, a reader is pushed only small parts. It fetches the others at its link's pace, so
/// that neither the event loop nor the following records wait for all of them.
const RECORD_PUSH_BYTES_MAX: usize = 3 << 20;
const SMALL_PART_BYTES_MAX: usize = 32 << 10;
/// A feed waits only from the end of a round on. Until then, parts are skipped beyond this size of the queue and the batch.
const ROUND_QUEUE_BYTES_MAX: usize = 48 << 20;
/// The records that all feeds together read from the log in one poll.
const CATCH_UP_RECORD_COUNT_MAX: usize = 256;
const STREAM_COUNT_MAX: usize = 4_000_000;
/// Heartbeats are sent on ticks, so they are due early.
const IDLE_INTERVAL: Duration =
    FEED_HEARTBEAT_INTERVAL.saturating_sub(CONSENSUS_TICK_INTERVAL).saturating_sub(Duration::from_millis(5));

#[derive(Default)]
enum Feed {
    #[default]
    Absent,
    Opening {
        resume: Option<(LogId, RecordPoint)>,
        /// Whether this server has applied all that was committed when the request arrived.
        is_confirmed: bool,
        follow_request_ids: Vec<u64>,
    },
    Open {
        sent: RecordPoint,
        /// Whether `Reader::records` has every record after `sent` that names a followed stream.
        is_live: bool,
    },
}

struct Reader {
    link: LinkId,
    feed: Feed,
    streams: ReaderStreams,
    records: Vec<FilteredRecord>,
    parts: Vec<Part>,
    /// The link's queue at the first part of the round plus the bytes of `parts`, or `None` if no part was due.
    push_bytes: Option<usize>,
    /// Present from a congestion until the feed is live again: the parts above this record are pushed only with their records.
    unpushed_after_index: Option<u64>,
    /// The newest record of which a part was pushed, and the size of its pushed parts.
    pushed_record_index: u64,
    pushed_record_bytes: usize,
    sent_at: Option<Instant>,
    /// The newest epoch in the last `ReaderResponse::Epochs`.
    sent_epoch_id: Option<u64>,
    /// The highest version of `ReaderRequest::AwaitVersion`.
    awaited_version: Option<Version>,
    /// Whether the feed has been sent `ReaderResponse::ProgressPaced`.
    is_pacing_announced: bool,
    is_identity_sent: bool,
    /// As in the newest identity that was sent.
    announced_timeline: Option<u32>,
    probes: PendingProbes,
}

/// What a feed that is not live needs to read records from the log.
struct CatchUp<'a> {
    index: &'a SubscriptionIndex,
    key: ReaderKey,
    record_budget: &'a mut usize,
}

enum BatchNeed {
    Absent,
    /// The batch has only progress, an attestation or a heartbeat.
    Paced,
    Immediate,
}

#[derive(Default)]
pub struct Feeds {
    readers: Slab<Reader>,
    keys: FxHashMap<LinkId, ReaderKey>,
    index: SubscriptionIndex,
    /// Whether `send_batches` has work besides heartbeats.
    is_dirty: bool,
    /// The result of `ProbeRelay::get_answered_probe` in the previous round.
    answered_probe: Option<u64>,
    pacer: ProgressPacer,
    /// The reader whose turn for a paced batch is next.
    next_paced_key: ReaderKey,
    /// When to continue with the batches that the pacer has refused.
    resume_at: Option<Instant>,
    /// The highest timeline of a version that the log has lost without a fork.
    pub lost_timeline: Option<u32>,
}

fn filter_record(record: &Record, body: RecordBody) -> FilteredRecord {
    let (index, previous_version) = (record.previous.index + 1, record.previous.version);
    FilteredRecord { index, previous_version, version: record.version, unix_time_us: record.unix_time_us, body }
}

/// Removes and returns the start of `range` through its first deploy, unless it ends there. A reader can then reopen its feed at
/// the deploy, with the streams of the new application.
fn split_after_deploy(range: &mut RecordRange, replica: &LogReplica) -> Option<RecordRange> {
    let index = range.records.iter().position(|record| matches!(record.body, RecordBody::Deploy(_)))?;
    let through = replica.get_log().get_point(range.records[index].index).filter(|point| *point != range.through)?;
    let previous = std::mem::replace(&mut range.previous, through);
    Some(RecordRange { previous, records: range.records.drain(..=index).collect(), through })
}

impl Feeds {
    pub fn list_links(&self) -> impl Iterator<Item = LinkId> {
        self.readers.iter().map(|(_, reader)| reader.link)
    }

    pub fn get_reader_count(&self) -> usize {
        self.readers.len()
    }

    /// Starts the heartbeats of `link`, unless they are running.
    pub fn register_reader(&mut self, link: LinkId) -> ReaderKey {
        *self.keys.entry(link).or_insert_with(|| {
            self.is_dirty = true;
            let (feed, streams, records, parts) = Default::default();
            self.readers.insert(Reader {
                link,
                feed,
                streams,
                records,
                parts,
                push_bytes: None,
                unpushed_after_index: None,
                pushed_record_index: 0,
                pushed_record_bytes: 0,
                sent_at: None,
                sent_epoch_id: None,
                awaited_version: None,
                is_pacing_announced: false,
                is_identity_sent: false,
                announced_timeline: None,
                probes: PendingProbes::default(),
            })
        })
    }

    pub fn handle_link_closed(&mut self, link: LinkId) {
        if let Some(key) = self.keys.remove(&link) {
            let mut streams = self.readers.remove(key).streams;
            let all_streams = streams.list_streams();
            self.index.remove_streams(key, &mut streams, all_streams);
        }
    }

    pub fn open_feed(&mut self, replica: &mut LogReplica, key: ReaderKey, resume: Option<(LogId, RecordPoint)>) {
        let reader = &mut self.readers[key];
        reader.feed = Feed::Opening { resume, is_confirmed: false, follow_request_ids: Vec::new() };
        reader.is_pacing_announced = false;
        // An open feed may have some of this round.
        reader.records.clear();
        replica.request_confirmation(reader.link, Waiter::Feed);
        self.is_dirty = true;
    }

    pub fn handle_confirmation(&mut self, link: LinkId) {
        if let Some(Feed::Opening { is_confirmed, .. }) = self.keys.get(&link).map(|key| &mut self.readers[*key].feed) {
            (*is_confirmed, self.is_dirty) = (true, true);
        }
    }

    pub fn follow_streams(&mut self, key: ReaderKey, streams: Vec<StreamId>) {
        self.index.follow_streams(key, &mut self.readers[key].streams, streams);
    }

    /// Sends the progress that waits for the pacer. It must precede a change of the filter, which it does not satisfy.
    pub fn flush_progress(&mut self, environment: &mut dyn Environment, replica: &mut LogReplica, key: ReaderKey) {
        let reader = &mut self.readers[key];
        if reader.has_unsent_progress(replica.get_state().head) {
            reader.send_batch(environment, replica, None);
        }
    }

    pub fn await_version(&mut self, key: ReaderKey, version: Version) {
        let awaited_version = &mut self.readers[key].awaited_version;
        *awaited_version = (*awaited_version).max(Some(version));
        self.is_dirty = true;
    }

    pub fn add_probe(&mut self, replica: &mut LogReplica, key: ReaderKey, probe: u64) {
        replica.probes.add_probe(&mut self.readers[key].probes, probe);
    }

    pub fn is_later_version_awaited(&self, head: Version) -> bool {
        self.readers.iter().any(|(_, reader)| reader.awaited_version > Some(head))
    }

    /// Must follow `flush_progress`, so that no record is filtered but unsent.
    pub fn acknowledge_follow(&mut self, environment: &mut dyn Environment, key: ReaderKey, request_id: u64) {
        match &mut self.readers[key] {
            Reader { feed: Feed::Opening { follow_request_ids, .. }, .. } => follow_request_ids.push(request_id),
            Reader { link, .. } => environment.send_message(*link, ReaderResponse::Followed { request_id }.into()),
        }
    }

    pub fn push_streams(&mut self, key: ReaderKey, streams: Vec<StreamId>, after_index: u64) {
        self.index.push_streams(key, &mut self.readers[key].streams, streams, after_index);
    }

    pub fn remove_streams(&mut self, key: ReaderKey, streams: Vec<StreamId>) {
        self.index.remove_streams(key, &mut self.readers[key].streams, streams);
    }

    pub fn is_over_limit(&self, key: ReaderKey) -> bool {
        let Reader { feed, streams, .. } = &self.readers[key];
        let follow_count =
            if let Feed::Opening { follow_request_ids, .. } = feed { follow_request_ids.len() } else { 0 };
        streams.get_count() + follow_count > STREAM_COUNT_MAX
    }

    /// The head has moved without records, so no feed is at it.
    pub fn handle_snapshot_installed(&mut self) {
        for (_, reader) in &mut self.readers {
            if let Feed::Open { is_live, .. } = &mut reader.feed {
                *is_live = false;
                // The feed reads them from the log again, or ends if the snapshot has replaced them.
                reader.records.clear();
            }
        }
        self.is_dirty = true;
    }

    /// Adds a record that has just been applied to the batches of this round.
    pub fn add_record(&mut self, environment: &dyn Environment, replica: &LogReplica, record: &Record) {
        self.is_dirty = true;
        let RecordBody::Commits(entries) = &record.body else {
            for (_, reader) in self.readers.iter_mut().filter(|(_, reader)| reader.is_live()) {
                reader.records.push(filter_record(record, record.body.clone()));
            }
            return;
        };
        let record_index = record.previous.index + 1;
        for entry in entries {
            let Some(subscribers) = self.index.get_subscribers(entry.stream) else { continue };
            subscribers.followers.iter().for_each(|key| self.readers[*key].add_entry(record, *entry));
            for (key, _) in subscribers.part_receivers.iter().filter(|(_, after_index)| *after_index < record_index) {
                if self.readers[*key].unpushed_after_index.is_none() {
                    self.readers[*key].push_part(environment, replica, record_index, *entry);
                }
            }
        }
    }

    /// Ends the round. Returns whether a feed can make more progress at once.
    pub fn send_batches(&mut self, environment: &mut dyn Environment, replica: &mut LogReplica, is_tick: bool) -> bool {
        let (now, head) = (environment.get_time(), replica.get_state().head);
        let is_resuming = self.resume_at.is_some_and(|time| time <= now);
        let answered_probe = replica.probes.get_answered_probe();
        self.is_dirty |= std::mem::replace(&mut self.answered_probe, answered_probe) != answered_probe;
        if !std::mem::take(&mut self.is_dirty) && !is_tick && !is_resuming {
            return false;
        }
        let mut record_budget = CATCH_UP_RECORD_COUNT_MAX;
        let mut paced_keys = Vec::new();
        for (key, reader) in &mut self.readers {
            reader.announce_identity(environment, replica);
            let lost_timeline = reader.try_open_feed(environment, replica).filter(|_| is_tick);
            if lost_timeline.is_some() {
                self.lost_timeline = self.lost_timeline.max(lost_timeline);
                environment.send_message(reader.link, ReaderResponse::ForkAwaited.into());
            }
            match reader.get_batch_need(head, &replica.probes, now) {
                BatchNeed::Absent => {}
                BatchNeed::Paced => paced_keys.push(key),
                BatchNeed::Immediate => {
                    let catch_up = CatchUp { index: &self.index, key, record_budget: &mut record_budget };
                    reader.send_batch(environment, replica, Some(catch_up));
                }
            }
            self.is_dirty |= matches!(reader.feed, Feed::Open { is_live: false, .. });
        }
        self.send_paced_batches(environment, replica, paced_keys);
        record_budget == 0
    }

    /// `keys` are in ascending order.
    fn send_paced_batches(
        &mut self,
        environment: &mut dyn Environment,
        replica: &mut LogReplica,
        mut keys: Vec<ReaderKey>,
    ) {
        let now = environment.get_time();
        let first_index = keys.partition_point(|key| *key < self.next_paced_key);
        keys.rotate_left(first_index);
        self.pacer.start_poll(self.readers.len(), keys.len(), now);
        let mut keys = keys.into_iter().peekable();
        while let Some(key) = keys.next_if(|_| self.pacer.admit_batch(now)) {
            let reader = &mut self.readers[key];
            if self.pacer.is_delaying(now) {
                reader.announce_pacing(environment);
            }
            reader.send_batch(environment, replica, None);
            self.next_paced_key = key + 1;
        }
        self.resume_at = keys.peek().map(|_| self.pacer.get_resume_time(now));
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.resume_at
    }
}

impl Reader {
    fn is_live(&self) -> bool {
        matches!(self.feed, Feed::Open { is_live: true, .. })
    }

    fn has_unsent_progress(&self, head: RecordPoint) -> bool {
        matches!(self.feed, Feed::Open { sent, is_live: true } if sent != head)
    }

    fn is_heartbeat_due(&self, now: Instant) -> bool {
        self.sent_at.is_none_or(|time| time + IDLE_INTERVAL <= now)
    }

    fn get_batch_need(&self, head: RecordPoint, relay: &ProbeRelay, now: Instant) -> BatchNeed {
        let is_feed_waiting = match self.feed {
            Feed::Open { sent, is_live } => !is_live || (sent != head && Some(sent.version) < self.awaited_version),
            Feed::Absent | Feed::Opening { .. } => false,
        };
        if is_feed_waiting || !self.records.is_empty() || self.push_bytes.is_some() || self.sent_at.is_none() {
            BatchNeed::Immediate
        } else if self.has_unsent_progress(head) || self.is_heartbeat_due(now) || relay.has_attestation(&self.probes) {
            BatchNeed::Paced
        } else {
            BatchNeed::Absent
        }
    }

    fn announce_identity(&mut self, environment: &mut dyn Environment, replica: &LogReplica) {
        if (!self.is_identity_sent || self.announced_timeline != replica.get_state().get_served_timeline())
            && let Some(identity) = replica.get_state().build_log_identity(&replica.config)
        {
            self.is_identity_sent = true;
            self.announced_timeline = identity.timeline;
            environment.send_message(self.link, ReaderResponse::Identity(identity).into());
        }
    }

    fn announce_pacing(&mut self, environment: &mut dyn Environment) {
        if self.is_live() && !std::mem::replace(&mut self.is_pacing_announced, true) {
            environment.send_message(self.link, ReaderResponse::ProgressPaced.into());
        }
    }

    fn push_part(&mut self, environment: &dyn Environment, replica: &LogReplica, record_index: u64, entry: PartEntry) {
        let PartEntry { stream, checksum } = entry;
        let bytes_max = if matches!(self.feed, Feed::Open { .. }) { ROUND_QUEUE_BYTES_MAX } else { WINDOW_BYTES };
        let has_room = *self.push_bytes.get_or_insert_with(|| environment.get_queued_bytes(self.link)) < bytes_max;
        let changes = replica.storage.parts.find_verified_part(PartId { record_index, stream, checksum });
        let part = changes.filter(|_| has_room).map(|it| Part { record_index, stream, changes: it.clone() });
        if !part.is_some_and(|part| self.add_part(part)) {
            replica.metrics.skipped_parts.inc();
        }
    }

    /// Returns false if the reader must fetch `part` instead.
    fn add_part(&mut self, part: Part) -> bool {
        if std::mem::replace(&mut self.pushed_record_index, part.record_index) != part.record_index {
            self.pushed_record_bytes = 0;
        }
        let byte_count = part.changes.len();
        if byte_count > SMALL_PART_BYTES_MAX && self.pushed_record_bytes >= RECORD_PUSH_BYTES_MAX {
            return false;
        }
        self.pushed_record_bytes += byte_count;
        *self.push_bytes.get_or_insert(0) += byte_count;
        self.parts.push(part);
        true
    }

    fn add_entry(&mut self, record: &Record, entry: PartEntry) {
        if !self.is_live() {
            return;
        }
        match self.records.last_mut().filter(|last| last.index == record.previous.index + 1) {
            Some(FilteredRecord { body: RecordBody::Commits(entries), .. }) => entries.push(entry),
            _ => self.records.push(filter_record(record, RecordBody::Commits(vec![entry]))),
        }
    }

    /// Answers a pending `OpenFeed` if possible. Returns the resume point's timeline if that needs a fork first.
    fn try_open_feed(&mut self, environment: &mut dyn Environment, replica: &LogReplica) -> Option<u32> {
        let Feed::Opening { resume, is_confirmed, follow_request_ids } = &mut self.feed else { return None };
        let (log, applied) = (replica.get_log(), replica.get_state());
        let resume = resume.filter(|(log_id, _)| applied.log_id == Some(*log_id)).map(|(_, point)| point);
        let (start, sent) = match resume.filter(|point| log.get_point(point.index) == Some(*point)) {
            Some(point) if replica.confirmations.is_caught_up() => (FeedStart::Resumed, point),
            _ if !*is_confirmed => return None,
            _ => {
                let (state, oldest) = (applied.build_log_state(&replica.config.topology)?, log.get_oldest_point());
                match resume.filter(|point| point.index >= oldest.index || point.version >= oldest.version) {
                    None => (FeedStart::Restarted { state }, applied.head),
                    Some(point) if point.version.timeline < applied.head.version.timeline => {
                        (FeedStart::Diverged { state }, applied.head)
                    }
                    Some(point) => return Some(point.version.timeline),
                }
            }
        };
        environment.send_message(self.link, ReaderResponse::FeedOpened(start).into());
        self.sent_epoch_id = applied.epochs.get_newest_id();
        environment.send_message(self.link, ReaderResponse::Epochs(applied.epochs.clone()).into());
        for request_id in follow_request_ids.drain(..) {
            environment.send_message(self.link, ReaderResponse::Followed { request_id }.into());
        }
        (self.feed, self.sent_at) = (Feed::Open { sent, is_live: false }, None);
        None
    }

    fn send_batch(
        &mut self,
        environment: &mut dyn Environment,
        replica: &mut LogReplica,
        catch_up: Option<CatchUp<'_>>,
    ) {
        let mut records = self.take_record_range(environment, replica, catch_up);
        let (now, epochs) = (environment.get_time(), &replica.get_state().epochs);
        if records.is_some() && self.sent_epoch_id != epochs.get_newest_id() {
            self.sent_epoch_id = epochs.get_newest_id();
            environment.send_message(self.link, ReaderResponse::Epochs(epochs.clone()).into());
        }
        let has_progress = records.as_ref().is_some_and(|range| range.previous != range.through);
        let attestation = replica.probes.take_attestation(&mut self.probes);
        if self.push_bytes.take().is_some() || has_progress || attestation.is_some() || self.is_heartbeat_due(now) {
            replica.metrics.pushed_parts.inc_by(self.parts.len() as u64);
            let (mut parts, applied_index) = (std::mem::take(&mut self.parts), replica.get_state().head.index);
            let is_in_contact = replica.consensus.is_in_contact(now) && replica.confirmations.is_caught_up();
            let writer_status = replica.writer_status.and_then(|(status, received_at)| {
                (is_in_contact && now < received_at + WRITER_LAG_THRESHOLD).then_some(status)
            });
            let is_leader = replica.consensus.is_leader();
            let mut send_range = |records, attestation| {
                replica.metrics.sent_batches.inc();
                let parts = std::mem::take(&mut parts);
                let batch =
                    FeedBatch { records, parts, applied_index, is_in_contact, is_leader, writer_status, attestation };
                environment.send_message(self.link, ReaderResponse::Batch(batch).into());
            };
            while let Some(prefix) = records.as_mut().and_then(|range| split_after_deploy(range, replica)) {
                send_range(Some(prefix), None);
            }
            send_range(records, attestation);
            self.sent_at = Some(now);
        }
    }

    fn is_window_full(&self, environment: &dyn Environment) -> bool {
        self.push_bytes.unwrap_or_else(|| environment.get_queued_bytes(self.link)) >= WINDOW_BYTES
    }

    fn take_record_range(
        &mut self,
        environment: &dyn Environment,
        replica: &mut LogReplica,
        mut catch_up: Option<CatchUp<'_>>,
    ) -> Option<RecordRange> {
        let Feed::Open { sent: previous, is_live } = self.feed else { return None };
        let head = replica.get_state().head;
        let mut sent = if is_live { head } else { previous };
        while sent.index < head.index
            && !self.is_window_full(environment)
            && let Some(catch_up) = catch_up.as_mut().filter(|it| *it.record_budget > 0)
        {
            let Some(record) = replica.get_log().read_record_after(sent.index) else {
                replica.reject_link(self.link, "its feed is behind the retained records");
                break;
            };
            self.add_retained_record(environment, replica, catch_up, record);
            sent = replica.get_log().get_point(sent.index + 1).expect("a retained record has a point");
            *catch_up.record_budget -= 1;
        }
        let is_congested = self.is_window_full(environment);
        let is_live = sent == head && !is_congested;
        self.feed = Feed::Open { sent, is_live };
        self.unpushed_after_index =
            self.unpushed_after_index.or(is_congested.then_some(head.index)).filter(|_| !is_live);
        Some(RecordRange { previous, records: std::mem::take(&mut self.records), through: sent })
    }

    fn add_retained_record(
        &mut self,
        environment: &dyn Environment,
        replica: &LogReplica,
        catch_up: &CatchUp<'_>,
        mut record: Record,
    ) {
        let record_index = record.previous.index + 1;
        let mut body = std::mem::replace(&mut record.body, RecordBody::Fork);
        if let RecordBody::Commits(entries) = &mut body {
            entries.retain(|entry| self.streams.followed.contains(&entry.stream));
            if self.unpushed_after_index.is_some_and(|index| index < record_index) {
                for entry in
                    entries.iter().filter(|it| catch_up.index.is_part_pushed(catch_up.key, it.stream, record_index))
                {
                    self.push_part(environment, replica, record_index, *entry);
                }
            }
        }
        if !matches!(&body, RecordBody::Commits(entries) if entries.is_empty()) {
            self.records.push(filter_record(&record, body));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn discard_the_unsent_records_of_a_live_feed_at_a_snapshot() {
        let mut feeds = Feeds::default();
        let key = feeds.register_reader(LinkId(1));
        feeds.readers[key].feed = Feed::Open { sent: RecordPoint::ORIGIN, is_live: true };
        let (previous, version) = (RecordPoint::ORIGIN, Version::new(2, 0));
        let record = Record { writer_epoch: 1, previous, version, unix_time_us: 0, body: RecordBody::Fork };
        feeds.readers[key].records.push(filter_record(&record, RecordBody::Fork));
        feeds.handle_snapshot_installed();
        assert_eq!(feeds.readers[key].records, []);
    }
}
