//! The events of one link that wait behind a large one, so that the events of other views overtake them.
//!
//! A large event is sent in chunks, only while the link has little queued. From then until its last event has been sent, its
//! view is *withheld*: the gateway does not apply the link's frontiers to it, and all its later events queue here too. The small
//! ones directly follow the view's previous event, so that they do not wait for a later large event of another view.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use livejoin_protocol::view::{ViewEvent, ViewId};
use rustc_hash::FxHashMap;

#[derive(Default)]
pub(crate) struct WithheldEvents {
    /// Groups of consecutive events of one view, in sending order. No group is empty.
    groups: VecDeque<(ViewId, VecDeque<ViewEvent>)>,
    /// The number of events of each withheld view.
    event_counts: FxHashMap<ViewId, usize>,
    size_bytes: usize,
    /// The part of the first event's body that has been sent.
    sent_chunk_bytes: usize,
}

impl WithheldEvents {
    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    pub fn is_view_withheld(&self, view: ViewId) -> bool {
        self.event_counts.contains_key(&view)
    }

    /// Returns `ViewEvent::Withheld` if the event's view was not withheld before.
    pub fn push_event(&mut self, event: ViewEvent, is_large: bool) -> Option<ViewEvent> {
        let view = event.get_view();
        self.size_bytes += event.get_size_bytes();
        match self.groups.iter_mut().rfind(|(id, _)| *id == view) {
            Some((_, events)) if !is_large => events.push_back(event),
            _ => self.groups.push_back((view, [event].into())),
        }
        let event_count = self.event_counts.entry(view).or_default();
        *event_count += 1;
        (*event_count == 1).then_some(ViewEvent::Withheld { view })
    }

    /// Drops the events of a view that is closed.
    pub fn remove_view(&mut self, view: ViewId) {
        if self.event_counts.remove(&view).is_none() {
            return;
        }
        if self.groups.front().is_some_and(|(id, _)| *id == view) {
            self.sent_chunk_bytes = 0;
        }
        self.groups.retain(|(id, _)| *id != view);
        self.size_bytes = self.groups.iter().flat_map(|(_, events)| events).map(ViewEvent::get_size_bytes).sum();
    }

    /// Returns the next event or chunk, and `ViewEvent::Released` if that was the last one of its view.
    pub fn pop_event(&mut self, chunk_bytes_max: usize) -> Option<(ViewEvent, Option<ViewEvent>)> {
        let (_, events) = self.groups.front_mut()?;
        let event = events.front_mut()?;
        let view = event.get_view();
        self.size_bytes -= event.get_size_bytes();
        if let Some(body) = event.get_body_mut().filter(|body| body.get_size_bytes() > chunk_bytes_max) {
            let (offset, body_bytes) = (self.sent_chunk_bytes, self.sent_chunk_bytes + body.get_size_bytes());
            let bytes = body.split_chunk(chunk_bytes_max);
            self.sent_chunk_bytes += bytes.len();
            self.size_bytes += event.get_size_bytes();
            return Some((
                ViewEvent::Chunk { view, offset: offset as u32, body_bytes: body_bytes as u32, bytes },
                None,
            ));
        }
        self.sent_chunk_bytes = 0;
        let Entry::Occupied(mut event_count) = self.event_counts.entry(view) else {
            unreachable!("events are counted")
        };
        *event_count.get_mut() -= 1;
        let release = (*event_count.get() == 0).then(|| ViewEvent::Released { view: event_count.remove_entry().0 });
        let event = events.pop_front()?;
        if events.is_empty() {
            self.groups.pop_front();
        }
        Some((event, release))
    }
}
