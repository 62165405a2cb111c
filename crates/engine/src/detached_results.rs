//! The large first results of views that already send deltas on a link.
//!
//! A view's events are in order, so such a result would delay the subscriptions that have the view. It is therefore sent
//! in chunks beside those events. After the last chunk its fetch starts again, as a resume from that result, and the gateway
//! applies the difference to it.

use std::collections::VecDeque;

use livejoin_progress::Version;
use livejoin_protocol::view::{Fetch, ResultChange, ViewEvent, ViewId};

struct DetachedResult {
    /// Resumes from `change`.
    continuation: Fetch,
    /// Without the bytes that have been sent.
    change: ResultChange,
    sent_bytes: u32,
}

#[derive(Default)]
pub(crate) struct DetachedResults {
    /// In the order of their turns, of one chunk each.
    results: VecDeque<DetachedResult>,
    /// The fetches of the results that have been sent.
    continuations: Vec<Fetch>,
}

impl DetachedResults {
    pub fn get_size_bytes(&self) -> usize {
        self.results.iter().map(|result| result.change.body.get_size_bytes()).sum()
    }

    /// `change` is the whole result for `fetch`, at `version`.
    pub fn add_result(&mut self, fetch: Fetch, version: Version, change: ResultChange) {
        let continuation = Fetch { resume: Some((change.handle, version)), ..fetch };
        self.results.push_back(DetachedResult { continuation, change, sent_bytes: 0 });
    }

    pub fn remove_view(&mut self, view: ViewId) {
        self.results.retain(|result| result.continuation.view != view);
    }

    pub fn cancel_fetch(&mut self, request_id: u64) {
        self.results.retain(|result| result.continuation.request_id != request_id);
    }

    pub fn pop_event(&mut self, chunk_bytes_max: usize) -> Option<ViewEvent> {
        let mut result = self.results.pop_front()?;
        let Fetch { view, request_id, .. } = result.continuation;
        let offset = result.sent_bytes;
        if result.change.body.get_size_bytes() <= chunk_bytes_max {
            self.continuations.push(result.continuation);
            return Some(ViewEvent::DetachedResult { view, request_id, offset, change: result.change });
        }
        let bytes = result.change.body.split_chunk(chunk_bytes_max);
        result.sent_bytes += bytes.len() as u32;
        self.results.push_back(result);
        Some(ViewEvent::DetachedChunk { view, request_id, offset, bytes })
    }

    /// The caller must add them before it handles a request, which could cancel one.
    pub fn take_continuations(&mut self) -> Vec<Fetch> {
        std::mem::take(&mut self.continuations)
    }
}
