//! Decides when the unmerged changes of each input go to the store.
//!
//! A merge creates a file and rewrites the input's small layers, so its cost per change falls with its size. Changes
//! therefore wait for as long as their deadline and the byte limit allow, and the largest inputs go first.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use livejoin_data::InputId;

/// Above the byte limit, all inputs are visited at most this often.
const SELECTION_INTERVAL: Duration = Duration::from_millis(50);
/// A selection frees one part in this many of the limit, besides the excess.
const HEADROOM_DIVISOR: usize = 8;

#[derive(Clone, Copy)]
pub(super) struct MergeRequest {
    due_at: Instant,
    /// Whether the merge is meant to free memory.
    pub is_urgent: bool,
}

#[derive(Default)]
pub(super) struct MergeSchedule {
    requests: BTreeMap<InputId, MergeRequest>,
    /// The requests, except those that `take_due_input` has returned.
    deadlines: BTreeSet<(Instant, InputId)>,
    next_selection_at: Option<Instant>,
}

impl MergeSchedule {
    pub fn get_request_count(&self) -> usize {
        self.requests.len()
    }

    /// An earlier request of `input` remains.
    pub fn request_merge(&mut self, input: InputId, due_at: Instant) {
        if self.requests.get(&input).is_none_or(|request| due_at < request.due_at) {
            self.replace_request(input, MergeRequest { due_at, is_urgent: false });
        }
    }

    /// Makes the largest inputs due if `total_bytes` exceed `bytes_max`, unless an earlier selection has not started yet.
    pub fn select_largest_inputs(
        &mut self,
        total_bytes: usize,
        bytes_max: usize,
        get_bytes: impl Fn(InputId) -> usize,
        now: Instant,
    ) {
        let is_selected = |(_, input): &(Instant, InputId)| self.requests[input].is_urgent;
        if total_bytes <= bytes_max
            || self.deadlines.first().is_some_and(is_selected)
            || self.next_selection_at.is_some_and(|time| now < time)
        {
            return;
        }
        self.next_selection_at = Some(now + SELECTION_INTERVAL);
        let mut inputs: Vec<_> = self.requests.keys().map(|&input| (Reverse(get_bytes(input)), input)).collect();
        inputs.sort_unstable();
        let mut excess_bytes = total_bytes - bytes_max + bytes_max / HEADROOM_DIVISOR;
        for (Reverse(bytes), input) in inputs {
            self.replace_request(input, MergeRequest { due_at: now, is_urgent: true });
            excess_bytes = excess_bytes.saturating_sub(bytes);
            if excess_bytes == 0 {
                return;
            }
        }
    }

    /// The request remains until `remove_request`. It is returned again only after `resume_request`.
    pub fn take_due_input(&mut self, now: Instant) -> Option<(InputId, MergeRequest)> {
        let &(_, input) = self.deadlines.first().filter(|(due_at, _)| *due_at <= now)?;
        self.deadlines.pop_first();
        Some((input, self.requests[&input]))
    }

    pub fn resume_request(&mut self, input: InputId) {
        self.deadlines.extend(self.requests.get(&input).map(|request| (request.due_at, input)));
    }

    pub fn remove_request(&mut self, input: InputId) {
        if let Some(request) = self.requests.remove(&input) {
            self.deadlines.remove(&(request.due_at, input));
        }
    }

    fn replace_request(&mut self, input: InputId, request: MergeRequest) {
        self.remove_request(input);
        self.requests.insert(input, request);
        self.deadlines.insert((request.due_at, input));
    }
}
