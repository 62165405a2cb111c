//! The events of one link that wait behind a large one, so that the events of other views overtake them.
//!
//! A large event is sent in chunks, only while the link has little queued. From then until its last event has been sent, its
//! view is *withheld*: the gateway does not apply the link's frontiers to it, and all its later events queue here too. The
//! withheld views take turns of about one chunk, so that none waits for a much larger event of another.
//!
//! The deltas that wait behind an event are merged where that saves a third, so a view's backlog follows the size of its result
//! and not its rate of changes. The view then has a gap, as after a skip.
//!
//! A connection needs a version that is in no gap of its views. So a merge, like a skip, ends at the position that is a multiple
//! of the highest power of two, and the next gap starts only at the record before the next delta. The view has a result between
//! the two, as every other view with a merge of that length has, on any engine.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use livejoin_dataflow::choose_target_position;
use livejoin_progress::Version;
use livejoin_protocol::change::merge_changes;
use livejoin_protocol::view::{ResultChange, ViewEvent, ViewId};
use rustc_hash::FxHashMap;

/// More deltas would take too long to merge.
const MERGED_BYTES_MAX: usize = 16 << 20;
/// A smaller delta arrives almost as soon as a gap before it.
const ANNOUNCED_DELTA_BYTES_MIN: usize = 16 << 10;
/// The end of an event without chunks starts a merge of at most this multiple of its size.
const MERGE_WORK_RATIO_MAX: usize = 32;

#[derive(Default)]
struct ViewQueue {
    /// Never empty.
    events: VecDeque<ViewEvent>,
    /// The part of the first event's body that has been sent.
    sent_chunk_bytes: u32,
    size_bytes: usize,
    /// The bytes that have been queued since the first event became the first.
    added_bytes: usize,
    /// The `added_bytes` of the answers that were sent in chunks. It falls with `size_bytes`, which it never exceeds.
    answer_backlog_bytes: usize,
    /// The bytes that the last call of `merge_deltas` left, and those that have been queued since.
    merged_bytes: usize,
    unmerged_bytes: usize,
    /// By the version of a queued delta, the end of the log's preceding record.
    previous_versions: BTreeMap<Version, Version>,
}

impl ViewQueue {
    /// Returns the first event, if it is the answer to a fetch.
    fn get_answer(&self) -> Option<&ViewEvent> {
        self.events.front().filter(|event| matches!(event, ViewEvent::Fetched { .. }))
    }

    /// Replaces the last deltas by gaps and their merges. The first event stays, since a part of it may have been sent.
    fn merge_deltas(&mut self, merged_bytes_min: usize) {
        (self.merged_bytes, self.unmerged_bytes) = (self.merged_bytes + self.unmerged_bytes, 0);
        let events = self.events.make_contiguous();
        let Some(&ViewEvent::Delta { version, .. }) = events.last() else { return };
        // An empty result is a guard's denial.
        let is_mergeable = |event: &ViewEvent| match event {
            ViewEvent::Delta { change, .. } => change.row_count > 0,
            event => matches!(event, ViewEvent::Skipped { .. }),
        };
        let mergeable_start = events[1..].iter().rposition(|event| !is_mergeable(event)).map_or(0, |index| index + 1);
        // The gap starts at a result of its own timeline, which also keeps the delta of a fork separate.
        let find_gap_start = |(index, event): (usize, &ViewEvent)| match *event {
            ViewEvent::Delta { version: start, .. } | ViewEvent::Fetched { version: start, .. } => {
                (start.timeline == version.timeline).then_some((index + 1, start))
            }
            _ => None,
        };
        let Some((start, mut previous)) = events.iter().enumerate().skip(mergeable_start).find_map(find_gap_start)
        else {
            return;
        };
        let mut remaining_events = Vec::from(self.events.split_off(start));
        while let Some(first_version) = remaining_events.iter().find_map(get_delta_version) {
            let position = choose_target_position(first_version.position..=version.position);
            let is_included = |event| get_delta_version(event).is_some_and(|version| version.position <= position);
            let last_index = remaining_events.iter().rposition(is_included).expect("the first delta is included");
            let events = Vec::from_iter(remaining_events.drain(..=last_index));
            let end_version = get_delta_version(&events[last_index]).expect("only a delta is included");
            self.append_merge(events, previous, merged_bytes_min);
            previous = end_version;
        }
    }

    /// Appends `events`, which follow the result at `previous` and end with a delta, or else their merge if that saves a third.
    fn append_merge(&mut self, events: Vec<ViewEvent>, previous: Version, merged_bytes_min: usize) {
        let deltas = Vec::from_iter(events.iter().filter_map(|event| match event {
            ViewEvent::Delta { view, version, commit_unix_time_us, previous_checksum, change } => {
                Some(((*view, *version), (*commit_unix_time_us, *previous_checksum), change))
            }
            _ => None,
        }));
        let changes = deltas.iter().map(|(_, _, change)| *change);
        let expanded_bytes: usize = changes.clone().map(|change| change.body.get_expanded_bytes()).sum();
        if deltas.len() < 2 || !(merged_bytes_min..=MERGED_BYTES_MAX).contains(&expanded_bytes) {
            return self.events.extend(events);
        }
        let body = merge_changes(changes).expect("the engine has encoded the changes");
        let ((_, first_version), (commit_unix_time_us, previous_checksum), _) = deltas[0];
        let ((view, version), _, &ResultChange { handle, row_count, .. }) = deltas[deltas.len() - 1];
        let previous = match events[0] {
            ViewEvent::Skipped { previous: gap_start, .. } => gap_start.max(previous),
            _ => self.previous_versions.get(&first_version).map_or(previous, |gap_start| previous.max(*gap_start)),
        };
        let change = ResultChange { handle, row_count, body };
        let merged_events = [
            ViewEvent::Skipped { view, previous, version },
            ViewEvent::Delta { view, version, commit_unix_time_us, previous_checksum, change },
        ];
        let [old_bytes, new_bytes] =
            [&events[..], &merged_events].map(|events| events.iter().map(ViewEvent::get_size_bytes).sum::<usize>());
        if new_bytes > old_bytes / 3 * 2 {
            return self.events.extend(events);
        }
        self.previous_versions.extract_if(first_version..=version, |_, _| true).for_each(drop);
        self.events.extend(merged_events);
        self.size_bytes -= old_bytes - new_bytes;
        self.added_bytes = self.added_bytes.saturating_sub(old_bytes - new_bytes);
        self.merged_bytes = self.merged_bytes.saturating_sub(old_bytes - new_bytes);
    }

    /// Follows the delta at `sent_version`. If the next one is not small, a gap without any version precedes it, whose start
    /// tells the gateway how long the sent result is valid.
    fn announce_next_delta(&mut self, sent_version: Version) {
        self.previous_versions.remove(&sent_version);
        if let Some(event @ &ViewEvent::Delta { view, version, .. }) = self.events.front()
            && event.get_size_bytes() > ANNOUNCED_DELTA_BYTES_MIN
            && let Some(&previous) = self.previous_versions.get(&version)
            && sent_version < previous
            && sent_version.timeline == version.timeline
        {
            let gap = ViewEvent::Skipped { view, previous, version };
            self.size_bytes += gap.get_size_bytes();
            self.events.push_front(gap);
        }
    }
}

fn get_delta_version(event: &ViewEvent) -> Option<Version> {
    if let ViewEvent::Delta { version, .. } = event { Some(*version) } else { None }
}

#[derive(Default)]
pub(crate) struct WithheldEvents {
    queues: FxHashMap<ViewId, ViewQueue>,
    /// The keys of `queues`, in the order of their turns.
    turns: VecDeque<ViewId>,
    /// The bytes that have been sent in the current turn.
    turn_bytes: usize,
    size_bytes: usize,
    /// Smaller deltas are not worth a gap.
    merged_bytes_min: usize,
}

impl WithheldEvents {
    pub fn new(merged_bytes_min: usize) -> Self {
        Self { merged_bytes_min, ..Self::default() }
    }

    pub fn is_view_withheld(&self, view: ViewId) -> bool {
        self.queues.contains_key(&view)
    }

    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    pub fn is_sending_answer(&self, view: ViewId) -> bool {
        self.queues.get(&view).and_then(ViewQueue::get_answer).is_some()
    }

    /// Returns what remains of the bytes that accumulated behind answers that have been sent.
    pub fn get_answer_backlog_bytes(&self) -> usize {
        self.queues.values().map(|queue| queue.answer_backlog_bytes).sum()
    }

    /// Returns whether at least `limit_bytes` are withheld besides the answers that are being sent.
    pub fn has_backlog(&self, limit_bytes: usize) -> bool {
        let answers = self.queues.values().filter_map(ViewQueue::get_answer);
        self.size_bytes >= limit_bytes
            && self.size_bytes - answers.map(ViewEvent::get_size_bytes).sum::<usize>() >= limit_bytes
    }

    /// Returns `ViewEvent::Withheld` if the event's view was not withheld before.
    pub fn push_event(&mut self, event: ViewEvent) -> Option<ViewEvent> {
        let view = event.get_view();
        let queue = self.queues.entry(view).or_default();
        self.size_bytes -= queue.size_bytes;
        queue.size_bytes += event.get_size_bytes();
        if !queue.events.is_empty() {
            queue.added_bytes += event.get_size_bytes();
            queue.unmerged_bytes += event.get_size_bytes();
        }
        queue.events.push_back(event);
        // The doubling bounds the work of all merges by a multiple of the queued bytes.
        if queue.unmerged_bytes > queue.merged_bytes.max(self.merged_bytes_min) {
            queue.merge_deltas(self.merged_bytes_min);
        }
        self.size_bytes += queue.size_bytes;
        (queue.events.len() == 1).then(|| {
            self.turns.push_back(view);
            ViewEvent::Withheld { view }
        })
    }

    /// Follows `push_event` of the delta at `version`.
    pub fn set_previous_version(&mut self, view: ViewId, version: Version, previous_version: Option<Version>) {
        let queue = self.queues.get_mut(&view).expect("the view is withheld");
        queue.previous_versions.extend(previous_version.map(|previous| (version, previous)));
    }

    /// Drops the events of a view that has ended.
    pub fn remove_view(&mut self, view: ViewId) {
        if let Some(queue) = self.queues.remove(&view) {
            self.size_bytes -= queue.size_bytes;
            self.turns.retain(|&id| id != view);
        }
    }

    /// Replaces the answer to a fetch with the event that discards its chunks.
    pub fn cancel_answer(&mut self, view: ViewId, cancelled_id: u64) {
        let Some(queue) = self.queues.get_mut(&view) else { return };
        let is_answer =
            |event: &_| matches!(event, ViewEvent::Fetched { request_id, .. } if *request_id == cancelled_id);
        let Some(index) = queue.events.iter().position(is_answer) else { return };
        let replacement = ViewEvent::Chunk { view, offset: 0, body_bytes: 0, bytes: Bytes::new() };
        self.size_bytes -= queue.size_bytes;
        queue.size_bytes += replacement.get_size_bytes();
        queue.size_bytes -= std::mem::replace(&mut queue.events[index], replacement).get_size_bytes();
        self.size_bytes += queue.size_bytes;
    }

    /// Returns the next event or chunk, and `ViewEvent::Released` if that was the last one of its view.
    pub fn pop_event(&mut self, chunk_bytes_max: usize) -> Option<(ViewEvent, Option<ViewEvent>)> {
        let view = *self.turns.front()?;
        let queue = self.queues.get_mut(&view).expect("a view with a turn has a queue");
        self.size_bytes -= queue.size_bytes;
        let first_bytes = queue.events[0].get_size_bytes();
        // The next event is about to start, after which it cannot be merged.
        let is_last_chunk = first_bytes <= chunk_bytes_max + size_of::<ViewEvent>();
        if is_last_chunk && (queue.sent_chunk_bytes > 0 || queue.size_bytes <= first_bytes * MERGE_WORK_RATIO_MAX) {
            queue.merge_deltas(self.merged_bytes_min);
            queue.merged_bytes = 0;
        }
        let first_event = queue.events.front_mut().expect("no queue is empty");
        queue.size_bytes -= first_event.get_size_bytes();
        let event = match first_event.get_body_mut().filter(|body| body.get_size_bytes() > chunk_bytes_max) {
            Some(body) => {
                let offset = queue.sent_chunk_bytes;
                let body_bytes = offset + body.get_size_bytes() as u32;
                let bytes = body.split_chunk(chunk_bytes_max);
                queue.sent_chunk_bytes += bytes.len() as u32;
                queue.size_bytes += first_event.get_size_bytes();
                ViewEvent::Chunk { view, offset, body_bytes, bytes }
            }
            None => {
                if queue.get_answer().is_some() && queue.sent_chunk_bytes > 0 {
                    queue.answer_backlog_bytes += queue.added_bytes;
                }
                queue.added_bytes = 0;
                queue.sent_chunk_bytes = 0;
                let event = queue.events.pop_front()?;
                get_delta_version(&event).into_iter().for_each(|it| queue.announce_next_delta(it));
                event
            }
        };
        self.size_bytes += queue.size_bytes;
        queue.answer_backlog_bytes = queue.answer_backlog_bytes.min(queue.size_bytes);
        if queue.events.is_empty() {
            self.queues.remove(&view);
            self.turns.pop_front();
            self.turn_bytes = 0;
            return Some((event, Some(ViewEvent::Released { view })));
        }
        self.turn_bytes += event.get_size_bytes();
        if self.turn_bytes >= chunk_bytes_max {
            self.turns.rotate_left(1);
            self.turn_bytes = 0;
        }
        Some((event, None))
    }
}
