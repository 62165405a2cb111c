//! A view: its cursors, its unanswered fetches, and the deltas that some cursor has not consumed.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use livejoin_progress::Version;
use livejoin_protocol::view::{Fetch, Handle, Lane, ResultChange, ViewId};
use rustc_hash::FxHashMap;

use super::cursor::Answer;
use super::fetch::PendingFetch;
use super::gaps::Gaps;
use super::link::{Link, Scope};
use super::{CursorId, Engines, LinkKey, ViewKey};
use crate::account::Charge;
use crate::catalog::ViewSpec;

/// The capacity that an empty delta list keeps, so that the common case of one delta does not allocate.
const RETAINED_DELTA_COUNT: usize = 4;

pub(super) struct View {
    pub spec: ViewSpec,
    /// That of the subscription that created the view.
    pub tenant: Arc<str>,
    pub opening: Option<Opening>,
    /// In version order. Invariant: `Delta::reader_count` counts the attached cursors below the delta's version.
    pub deltas: VecDeque<Delta>,
    pub buffered_bytes: usize,
    pub cursors: Vec<CursorId>,
    pub fetches: Vec<PendingFetch>,
    /// The time of its latest move, if that was from a link that lagged while it delivered bytes.
    pub left_congested_link_at: Option<Instant>,
}

/// The state of a view on its link.
pub(super) struct Opening {
    pub link: LinkKey,
    pub id: ViewId,
    /// Known once there is a `head`.
    pub lane: Lane,
    /// `None` until the first fetch is answered.
    pub head: Option<Head>,
    pub gaps: Option<Box<Gaps>>,
    /// The whole result at `head`, if `GatewayConfig::cache_results` is set and no delta has followed it.
    pub cached_result: Option<Arc<Answer>>,
}

/// A view's newest event.
#[derive(Clone, Copy)]
pub(super) struct Head {
    pub version: Version,
    pub checksum: u64,
    /// The index of the link's batch that held the view's first event. Earlier frontiers do not hold for the view.
    pub first_batch_index: u64,
}

pub(super) struct Delta {
    pub version: Version,
    pub commit_unix_time_us: u64,
    pub change: ResultChange,
    pub reader_count: u32,
    /// Of each reader, if the delta is large.
    pub charges: Option<Box<FxHashMap<CursorId, Charge>>>,
}

impl Opening {
    /// Returns whether a batch has ended since the view's first event, so that the frontiers of `link` apply to it.
    pub fn is_covered_by(&self, link: &Link) -> bool {
        self.head.is_some_and(|head| head.first_batch_index < link.batch_count)
    }
}

impl Delta {
    pub fn get_size_bytes(&self) -> usize {
        size_of::<Self>() + self.change.body.get_size_bytes()
    }
}

impl View {
    /// Returns `None` unless the view is open.
    pub fn get_scope(&self) -> Option<Scope> {
        let ViewSpec { query_fingerprint, partition, .. } = self.spec;
        Some(Scope { query_fingerprint, partition, lane: self.opening.as_ref()?.lane })
    }

    pub fn create_fetch(
        &self,
        request_id: u64,
        id: ViewId,
        minimum_version: Version,
        resume: Option<(Handle, Version)>,
    ) -> Fetch {
        Fetch {
            request_id,
            view: id,
            query_fingerprint: self.spec.query_fingerprint,
            parameters: self.spec.parameters.clone(),
            minimum_version,
            resume,
            tenant: self.tenant.as_ref().to_owned(),
        }
    }

    /// Returns the indexes of the deltas in `(after, through]`.
    pub fn find_deltas(&self, after: Version, through: Version) -> Range<usize> {
        let start = self.deltas.partition_point(|delta| delta.version <= after);
        start..self.deltas.partition_point(|delta| delta.version <= through).max(start)
    }

    /// Records that `cursor` no longer needs the deltas at `indexes`, and returns the number of bytes freed.
    pub fn release_deltas(&mut self, cursor: CursorId, indexes: Range<usize>) -> usize {
        if indexes.is_empty() {
            return 0;
        }
        for delta in self.deltas.range_mut(indexes) {
            delta.reader_count -= 1;
            if let Some(charges) = &mut delta.charges {
                charges.remove(&cursor);
            }
        }
        let mut freed_bytes = 0;
        while let Some(delta) = self.deltas.pop_front_if(|delta| delta.reader_count == 0) {
            freed_bytes += delta.get_size_bytes();
        }
        if self.deltas.is_empty() {
            self.deltas.shrink_to(RETAINED_DELTA_COUNT);
        }
        self.buffered_bytes -= freed_bytes;
        freed_bytes
    }
}

impl Engines {
    pub(super) fn get_or_create_view(&mut self, spec: ViewSpec, tenant: &Arc<str>) -> ViewKey {
        *self.views_by_spec.entry(spec).or_insert_with_key(|spec| {
            self.views.insert(View {
                spec: spec.clone(),
                tenant: tenant.clone(),
                opening: None,
                deltas: VecDeque::new(),
                buffered_bytes: 0,
                cursors: Vec::with_capacity(1),
                fetches: Vec::new(),
                left_congested_link_at: None,
            })
        })
    }

    /// Removes a view that has no cursors.
    pub(super) fn remove_view(&mut self, key: ViewKey) {
        self.close_view(key);
        self.unrouted_views.remove(&key);
        let view = self.views.remove(key).expect("a cursor's view exists");
        self.views_by_spec.remove(&view.spec);
    }

    /// Closes a view that has no attached cursors and no fetches on its link.
    pub(super) fn close_view(&mut self, key: ViewKey) {
        if let Some(opening) = self.views[key].opening.take() {
            self.links[opening.link].close_view(opening.id);
        }
    }

    /// Returns the version through which every delta of `view` has arrived, or `None` if the view is not open.
    pub(super) fn get_view_frontier(&self, view: &View) -> Option<Version> {
        let opening = view.opening.as_ref()?;
        let (head, link) = (opening.head?, &self.links[opening.link]);
        if let Some(withheld_view) = link.withheld_views.get(&opening.id) {
            return withheld_view.frontier.max(Some(head.version));
        }
        let link_frontier = link.get_scope_frontier(view.get_scope()).filter(|_| opening.is_covered_by(link));
        link_frontier.max(Some(head.version))
    }
}
