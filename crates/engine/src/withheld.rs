//! The events of one link that wait behind a large one, so that the events of other views overtake them.
//!
//! A large event is sent in chunks, only while the link has little queued. From then until its last event has been sent, its
//! view is *withheld*: the gateway does not apply the link's frontiers to it, and all its later events queue here too. The
//! withheld views take turns of about one chunk, so that none waits for a much larger event of another.

use std::collections::VecDeque;

use bytes::Bytes;
use livejoin_protocol::view::{ViewEvent, ViewId};
use rustc_hash::FxHashMap;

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
}

impl ViewQueue {
    /// Returns the first event, if it is the answer to a fetch.
    fn get_answer(&self) -> Option<&ViewEvent> {
        self.events.front().filter(|event| matches!(event, ViewEvent::Fetched { .. }))
    }
}

#[derive(Default)]
pub(crate) struct WithheldEvents {
    queues: FxHashMap<ViewId, ViewQueue>,
    /// The keys of `queues`, in the order of their turns.
    turns: VecDeque<ViewId>,
    /// The bytes that have been sent in the current turn.
    turn_bytes: usize,
    size_bytes: usize,
}

impl WithheldEvents {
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
        self.size_bytes += event.get_size_bytes();
        let queue = self.queues.entry(view).or_default();
        queue.size_bytes += event.get_size_bytes();
        if !queue.events.is_empty() {
            queue.added_bytes += event.get_size_bytes();
        }
        queue.events.push_back(event);
        (queue.events.len() == 1).then(|| {
            self.turns.push_back(view);
            ViewEvent::Withheld { view }
        })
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
        let first_event = queue.events.front_mut().expect("no queue is empty");
        self.size_bytes -= queue.size_bytes;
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
                queue.events.pop_front()?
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
