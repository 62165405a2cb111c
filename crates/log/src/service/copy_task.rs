//! Answers `ReplicationMessage::CopyShard`.
//!
//! The task captures the histories of some streams at one instant. It sends them as data files of bounded size, each
//! once the peer has written the previous one.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;
use livejoin_data::StreamId;
use livejoin_protocol::Message;
use livejoin_protocol::replication::{CopyOutcome, Gap, ReplicationMessage};

use super::read_tasks::{JobOutput, MESSAGE_BYTES_TARGET, ReadJob, Step};
use crate::replica::LogReplica;
use crate::storage::{Block, DataFileBuilder, StoredPart, split_parts};

/// A peer that does not continue within this time after an image has left the link's queue has given up the copy.
/// The captured files can then be deleted.
const CONTINUATION_TIMEOUT: Duration = Duration::from_secs(60);

pub struct CopyTask {
    pub request_id: u64,
    gap: Gap,
    after_stream: Option<StreamId>,
    /// Present after the first step: what is left to send, and the outcome that follows it.
    remainder: Option<(VecDeque<CopyItem>, CopyOutcome)>,
    /// Present while the task waits for `ReplicationMessage::ContinueCopy`.
    paused_at: Option<Instant>,
}

enum CopyItem {
    Block(Block),
    /// The parts in memory that form one block.
    Parts(StreamId, Vec<StoredPart>),
}

impl CopyItem {
    fn count_bytes(&self) -> u64 {
        match self {
            Self::Block(block) => block.header.stored_bytes,
            Self::Parts(_, parts) => parts.iter().map(|part| part.changes.len() as u64).sum(),
        }
    }
}

fn get_image_bytes(replica: &LogReplica) -> u64 {
    2 * replica.config.get_job_bytes()
}

impl CopyTask {
    pub fn new(request_id: u64, gap: Gap, after_stream: Option<StreamId>) -> Self {
        Self { request_id, gap, after_stream, remainder: None, paused_at: None }
    }

    pub fn resume_copy(&mut self) {
        self.paused_at = None;
    }

    pub fn restart_timeout(&mut self, now: Instant) {
        self.paused_at = self.paused_at.map(|_| now);
    }

    pub fn is_started(&self) -> bool {
        self.remainder.is_some()
    }

    pub fn build_end(&self, outcome: CopyOutcome) -> Message {
        ReplicationMessage::CopyEnded { request_id: self.request_id, outcome }.into()
    }

    pub fn plan_step(&mut self, replica: &LogReplica, now: Instant) -> (Step, bool) {
        let request_id = self.request_id;
        match self.paused_at {
            Some(time) if now < time + CONTINUATION_TIMEOUT => return (Step::Wait, false),
            Some(_) => return (Step::Send(self.build_end(CopyOutcome::Unavailable)), true),
            None => {}
        }
        let (mut items, mut outcome) = self.remainder.take().unwrap_or_else(|| self.capture_streams(replica));
        if items.is_empty() {
            return (Step::Send(self.build_end(outcome)), true);
        }
        let (mut image_items, mut stored_bytes) = (Vec::new(), 0);
        while let Some(item) = items.pop_front_if(|_| stored_bytes < get_image_bytes(replica)) {
            stored_bytes += item.count_bytes();
            image_items.push(item);
        }
        if !items.is_empty() {
            self.remainder = Some((items, std::mem::replace(&mut outcome, CopyOutcome::Paused)));
            self.paused_at = Some(now);
        }
        let end = self.build_end(outcome);
        let job: ReadJob = Box::new(move |file_system| {
            let mut builder = DataFileBuilder::default();
            for item in image_items {
                match item {
                    CopyItem::Block(block) => builder.copy_block(file_system, &block)?,
                    CopyItem::Parts(stream, parts) => builder.add_parts(stream, &parts),
                }
            }
            let image = Bytes::from(builder.build_image());
            let fragments = image.chunks(MESSAGE_BYTES_TARGET).map(|fragment| image.slice_ref(fragment));
            let messages = fragments.map(|bytes| ReplicationMessage::CopyFragment { request_id, bytes }.into());
            Ok(JobOutput { messages: messages.chain([end]).collect(), continuation: None })
        });
        (Step::Run { job, failure: self.build_end(CopyOutcome::Unavailable) }, self.remainder.is_none())
    }

    /// Captures whole streams, until they fill one image.
    fn capture_streams(&self, replica: &LogReplica) -> (VecDeque<CopyItem>, CopyOutcome) {
        let (gap, LogReplica { config, storage, .. }) = (self.gap, replica);
        if replica.get_state().head.index < gap.through_index || !storage.parts.can_fill_gap(gap, config) {
            return (VecDeque::new(), CopyOutcome::Unavailable);
        }
        // The copy ends before a stream that is damaged here too. The peer then asks another replica for the rest.
        let is_requested = |stream: &StreamId| Some(*stream) > self.after_stream;
        let damaged_stream = storage.parts.list_damaged_streams(gap, config).filter(is_requested).min();
        let mut streams = storage.list_streams(gap);
        streams.retain(|stream| is_requested(stream) && damaged_stream.is_none_or(|damaged| *stream < damaged));
        let (mut items, mut stored_bytes) = (VecDeque::new(), 0);
        for &stream in &streams {
            let history = storage.get_history(stream, gap.after_index, gap.through_index);
            stored_bytes += history.get_stored_bytes();
            items.extend(history.list_portable_segments().into_iter().chain(history.part_blocks).map(CopyItem::Block));
            let part_groups = split_parts(&history.memory_parts, config.get_block_bytes());
            items.extend(part_groups.map(|parts| CopyItem::Parts(stream, parts.to_vec())));
            if stored_bytes >= get_image_bytes(replica) {
                return (items, CopyOutcome::Partial { last_stream: stream });
            }
        }
        let outcome = match (damaged_stream, streams.last()) {
            (None, _) => CopyOutcome::Complete,
            (Some(_), Some(&last_stream)) => CopyOutcome::Partial { last_stream },
            (Some(_), None) => CopyOutcome::Unavailable,
        };
        (items, outcome)
    }
}
