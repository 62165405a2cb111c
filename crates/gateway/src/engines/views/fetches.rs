//! The unanswered fetches of one view. Cursors with equivalent requests share one.

use livejoin_progress::Version;
use livejoin_protocol::view::{Handle, ResultChange};

use crate::engines::CursorId;

/// What a cursor needs from an engine.
#[derive(Clone, Copy)]
pub struct FetchRequest {
    pub resume: Option<(Handle, Version)>,
    pub minimum_version: Version,
    /// The highest version of the connections that wait for the answer. `None` for first results.
    pub connection_version: Option<Version>,
    /// The answer is a reset of clients at this version, so the log has to move past it.
    pub advance_above: Option<Version>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum FetchState {
    /// Its view has no link, or awaits a promotion.
    Unrouted,
    /// In the `FetchQueue` of that link.
    Queued,
    /// Its `minimum_version` can no longer rise.
    Sent,
}

pub struct PendingFetch {
    pub request_id: u64,
    pub request: FetchRequest,
    pub cursors: Vec<CursorId>,
    /// The chunks of its detached result, and then that result.
    pub detached: Option<Box<DetachedResult>>,
    state: FetchState,
}

pub enum DetachedResult {
    Receiving(Vec<u8>),
    Complete(ResultChange),
}

impl PendingFetch {
    /// Appends the part at `offset` of a detached result. Returns all parts so far, or `None` after a gap or a duplicate.
    pub fn append_detached_chunk(&mut self, offset: usize, chunk: &[u8]) -> Option<&mut Vec<u8>> {
        match &mut **self.detached.get_or_insert_with(|| Box::new(DetachedResult::Receiving(Vec::new()))) {
            DetachedResult::Receiving(bytes) if bytes.len() == offset => {
                bytes.extend_from_slice(chunk);
                Some(bytes)
            }
            _ => None,
        }
    }

    pub fn is_sent(&self) -> bool {
        self.state == FetchState::Sent
    }

    fn can_serve(&self, request: &FetchRequest) -> bool {
        self.request.resume == request.resume
            && self.request.advance_above == request.advance_above
            && self.request.connection_version.is_some() == request.connection_version.is_some()
            && (!self.is_sent() || self.request.minimum_version >= request.minimum_version)
    }
}

/// In the order of their request ids.
#[derive(Default)]
pub(super) struct ViewFetches(Vec<PendingFetch>);

impl ViewFetches {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn has_sent_fetch(&self) -> bool {
        self.0.iter().any(PendingFetch::is_sent)
    }

    pub fn has_detached_result(&self) -> bool {
        self.0.iter().any(|fetch| fetch.detached.is_some())
    }

    /// Returns the request id of the cursor's fetch, which is `new_request_id` unless an existing fetch can serve it.
    pub fn add_cursor(&mut self, cursor: CursorId, request: FetchRequest, new_request_id: u64) -> u64 {
        let Some(fetch) = self.0.iter_mut().find(|fetch| fetch.can_serve(&request)) else {
            let cursors = vec![cursor];
            self.0.push(PendingFetch {
                request_id: new_request_id,
                request,
                cursors,
                detached: None,
                state: FetchState::Unrouted,
            });
            return new_request_id;
        };
        fetch.request.minimum_version = fetch.request.minimum_version.max(request.minimum_version);
        fetch.request.connection_version = fetch.request.connection_version.max(request.connection_version);
        fetch.cursors.push(cursor);
        fetch.request_id
    }

    /// Returns whether the fetch has no other cursor.
    pub fn remove_cursor(&mut self, cursor: CursorId, request_id: u64) -> bool {
        let cursors = &mut self.get_fetch_mut(request_id).cursors;
        cursors.retain(|&other| other != cursor);
        cursors.is_empty()
    }

    pub fn get_request(&self, request_id: u64) -> &FetchRequest {
        &self.0.iter().find(|fetch| fetch.request_id == request_id).expect("the fetch is pending").request
    }

    pub fn find_fetch_mut(&mut self, request_id: u64) -> Option<&mut PendingFetch> {
        self.0.iter_mut().find(|fetch| fetch.request_id == request_id)
    }

    pub fn remove_fetch(&mut self, request_id: u64) -> Option<PendingFetch> {
        let fetch = self.0.remove(self.0.iter().position(|fetch| fetch.request_id == request_id)?);
        if self.0.is_empty() {
            self.0 = Vec::new();
        }
        Some(fetch)
    }

    /// Passes each unrouted fetch to `push_fetch`.
    pub fn become_queued(&mut self, mut push_fetch: impl FnMut(&PendingFetch)) {
        for fetch in self.0.iter_mut().rev().take_while(|fetch| fetch.state == FetchState::Unrouted) {
            fetch.state = FetchState::Queued;
            push_fetch(fetch);
        }
    }

    /// Passes the request id of each fetch to `remove_fetch`.
    pub fn become_unrouted(&mut self, mut remove_fetch: impl FnMut(u64)) {
        for fetch in &mut self.0 {
            fetch.state = FetchState::Unrouted;
            fetch.detached = None;
            remove_fetch(fetch.request_id);
        }
    }

    pub fn become_sent(&mut self, request_id: u64) -> FetchRequest {
        let fetch = self.get_fetch_mut(request_id);
        fetch.state = FetchState::Sent;
        fetch.request
    }

    fn get_fetch_mut(&mut self, request_id: u64) -> &mut PendingFetch {
        self.0.iter_mut().find(|fetch| fetch.request_id == request_id).expect("the fetch is pending")
    }
}
