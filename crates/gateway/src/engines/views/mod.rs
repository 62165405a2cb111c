//! The views: one per query and parameter values, with its opening, standbys, fetches and deltas. A cursor is only an id here.

mod deltas;
mod fetches;
mod gaps;
mod hedges;
mod opening;
mod standbys;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Index;
use std::sync::Arc;

use livejoin_cluster::Environment;
use livejoin_progress::Version;
use livejoin_protocol::view::{Fetch, FetchKind, Handle, ResultChange, ViewId};
use slotmap::SlotMap;

pub use self::deltas::Delta;
use self::deltas::DeltaBuffer;
pub use self::fetches::{DetachedResult, FetchRequest};
use self::fetches::{PendingFetch, ViewFetches};
pub use self::gaps::Gap;
use self::hedges::Hedge;
pub use self::hedges::HedgeState;
use self::opening::Opening;
pub use self::opening::{Answer, Head};
pub use self::standbys::StandbyState;
use self::standbys::Standbys;
use super::links::{LinkSet, QueuedFetch, send_fitting_fetches};
use super::slot_usage::SlotUsage;
use super::{CursorId, LinkKey, ViewKey};
use crate::account::Account;
use crate::catalog::ViewSpec;

pub struct View {
    spec: ViewSpec,
    /// That of the subscription that created the view.
    tenant: Arc<str>,
    /// The opening that answers `fetches` and supplies `deltas`.
    opening: Option<Opening>,
    standbys: Standbys,
    deltas: DeltaBuffer,
    cursors: Vec<CursorId>,
    fetches: ViewFetches,
    /// Whether its latest move was from a link that lagged while it delivered bytes.
    has_left_congested_link: bool,
    /// The link whose engine had no memory for its previous opening. The current one avoids it until it has an answer.
    refusing_link: Option<LinkKey>,
    /// Whether its opening was created by [sharing](super::sharing) or [hedging](super::hedging), and has not moved since.
    is_shared: bool,
}

impl View {
    pub fn get_spec(&self) -> &ViewSpec {
        &self.spec
    }

    pub fn get_opening(&self) -> Option<&Opening> {
        self.opening.as_ref()
    }

    pub fn get_link(&self) -> Option<LinkKey> {
        self.opening.as_ref().map(Opening::get_link)
    }

    pub fn get_head(&self) -> Option<Head> {
        self.opening.as_ref()?.get_head()
    }

    /// Returns the version through which every delta has arrived, or `None` without an answered opening.
    pub fn get_frontier(&self, links: &LinkSet) -> Option<Version> {
        self.opening.as_ref()?.get_frontier(links, &self.spec)
    }

    pub fn get_deltas(&self) -> &DeltaBuffer {
        &self.deltas
    }

    pub fn get_cursors(&self) -> &[CursorId] {
        &self.cursors
    }

    pub fn has_left_congested_link(&self) -> bool {
        self.has_left_congested_link
    }

    pub fn get_refusing_link(&self) -> Option<LinkKey> {
        self.refusing_link
    }

    pub fn is_shared(&self) -> bool {
        self.is_shared
    }

    pub fn has_fetches(&self) -> bool {
        !self.fetches.is_empty()
    }

    /// Returns whether no engine works on the view, and it has been neither refused nor shared.
    pub fn is_shareable(&self) -> bool {
        self.get_head().is_none()
            && !self.fetches.has_sent_fetch()
            && self.standbys.is_empty()
            && self.refusing_link.is_none()
            && !self.is_shared
    }

    /// Returns the view and the minimum version of a pending fetch.
    pub fn get_fetch_target(&self, request_id: u64) -> (&ViewSpec, Version) {
        let request = self.fetches.get_request(request_id);
        let resume_version = request.resume.map_or(Version::INITIAL, |(_, version)| version);
        (&self.spec, request.minimum_version.max(resume_version))
    }

    fn create_fetch(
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
            is_standby: false,
        }
    }
}

#[derive(Default)]
pub struct ViewTable {
    views: SlotMap<ViewKey, View>,
    slot_usage: SlotUsage,
    /// Randomly seeded, because clients choose the parameters. Never iterated.
    keys_by_spec: HashMap<ViewSpec, ViewKey>,
    /// Views without an opening that may need one.
    unrouted_views: BTreeSet<ViewKey>,
    hedges: BTreeMap<ViewKey, Hedge>,
    /// The source of view ids and request ids.
    last_id: u64,
    /// The bytes of all deltas.
    buffered_bytes: usize,
    /// Counts the bytes of all cached results.
    cache_account: Arc<Account>,
    /// No view has a gap at or above this version.
    highest_gap_end: Option<Version>,
}

impl Index<ViewKey> for ViewTable {
    type Output = View;

    fn index(&self, key: ViewKey) -> &View {
        &self.views[key]
    }
}

impl ViewTable {
    pub fn get_count(&self) -> usize {
        self.views.len()
    }

    pub fn count_untouched_bytes(&mut self) -> usize {
        self.slot_usage.count_untouched_bytes(&self.views)
    }

    pub fn get_buffered_bytes(&self) -> usize {
        self.buffered_bytes
    }

    pub fn find_view(&self, key: ViewKey) -> Option<&View> {
        self.views.get(key)
    }

    pub fn list_keys(&self) -> Vec<ViewKey> {
        self.views.keys().collect()
    }

    pub fn list_keys_by_partition(&self) -> Vec<ViewKey> {
        let mut entries = Vec::from_iter(self.views.iter().map(|(key, view)| (view.get_spec().partition, key)));
        entries.sort_unstable_by_key(|(partition, _)| *partition);
        entries.into_iter().map(|(_, key)| key).collect()
    }

    pub fn get_last_id(&self) -> u64 {
        self.last_id
    }

    fn allocate_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    /// `add_cursor` must follow.
    pub fn get_or_create_view(&mut self, spec: ViewSpec, tenant: &Arc<str>) -> ViewKey {
        *self.keys_by_spec.entry(spec).or_insert_with_key(|spec| {
            self.views.insert(View {
                spec: spec.clone(),
                tenant: tenant.clone(),
                opening: None,
                standbys: Standbys::new(),
                deltas: DeltaBuffer::default(),
                cursors: Vec::with_capacity(1),
                fetches: ViewFetches::default(),
                has_left_congested_link: false,
                refusing_link: None,
                is_shared: false,
            })
        })
    }

    pub fn add_cursor(&mut self, key: ViewKey, cursor: CursorId) {
        self.views[key].cursors.push(cursor);
    }

    /// Removes the detached cursor at `index`, and the view with its last one. Returns the cursor that takes the index.
    pub fn remove_cursor(&mut self, links: &mut LinkSet, key: ViewKey, index: usize) -> Option<CursorId> {
        let cursors = &mut self.views[key].cursors;
        cursors.swap_remove(index);
        if !cursors.is_empty() {
            return cursors.get(index).copied();
        }
        self.close_view(links, key);
        self.close_unused_standbys(links, key);
        self.unrouted_views.remove(&key);
        let view = self.views.remove(key).expect("a cursor's view exists");
        self.keys_by_spec.remove(&view.spec);
        None
    }

    /// Returns a view that needs an opening. One that gets none is returned again only after `request_route`.
    pub fn pop_unrouted_view(&mut self) -> Option<ViewKey> {
        let mut keys = std::iter::from_fn(|| self.unrouted_views.pop_first());
        keys.find(|key| !self.views[*key].fetches.is_empty() && !self.views[*key].spec.is_waiting)
    }

    pub fn request_route(&mut self, key: ViewKey) {
        self.unrouted_views.insert(key);
    }

    /// Returns whether the view was waiting for a route.
    pub fn take_route_request(&mut self, key: ViewKey) -> bool {
        self.unrouted_views.remove(&key)
    }

    pub fn open_view(&mut self, links: &mut LinkSet, key: ViewKey, link: LinkKey) {
        let opening = Opening::open_on_link(links, link, ViewId(self.allocate_id()), key);
        assert!(self.views[key].opening.replace(opening).is_none(), "{key:?} is already open");
        self.queue_fetches(links, key);
    }

    pub fn open_shared_view(&mut self, links: &mut LinkSet, key: ViewKey, link: LinkKey) {
        self.open_view(links, key, link);
        self.views[key].is_shared = true;
    }

    /// Closes the opening of a view that has no attached cursors and no fetches on its link.
    pub fn close_view(&mut self, links: &mut LinkSet, key: ViewKey) {
        if let Some(opening) = self.views[key].opening.take() {
            opening.close_on_link(links);
            self.views[key].refusing_link = None;
            self.views[key].is_shared = false;
        }
    }

    /// Must follow `close_view`.
    pub fn set_refusing_link(&mut self, key: ViewKey, link: Option<LinkKey>) {
        self.views[key].refusing_link = link;
    }

    pub fn get_opening_mut(&mut self, key: ViewKey) -> &mut Opening {
        self.views[key].opening.as_mut().expect("a link lists only open views")
    }

    pub fn record_move(&mut self, key: ViewKey, is_source_congested: bool) {
        self.views[key].has_left_congested_link = is_source_congested;
    }

    /// Requests a fetch for `cursor`, or adds it to an equivalent one. Returns the request id.
    pub fn join_fetch(&mut self, links: &mut LinkSet, key: ViewKey, cursor: CursorId, request: FetchRequest) -> u64 {
        let new_request_id = self.allocate_id();
        let request_id = self.views[key].fetches.add_cursor(cursor, request, new_request_id);
        if request_id == new_request_id {
            self.queue_fetches(links, key);
        }
        request_id
    }

    /// Adds the unrouted fetches of a view to the queue of its link, or requests a link.
    fn queue_fetches(&mut self, links: &mut LinkSet, key: ViewKey) {
        let view = &mut self.views[key];
        let Some(link) = view.get_link() else { return self.request_route(key) };
        // An answer could precede the events that the promotion replays.
        if view.opening.as_ref().is_some_and(|opening| opening.get_promotion_id().is_some()) {
            return;
        }
        view.fetches.become_queued(|fetch| {
            let FetchRequest { resume, connection_version, .. } = fetch.request;
            let queued_fetch =
                QueuedFetch { view: key, tenant: view.tenant.clone(), connection_version, is_resume: resume.is_some() };
            links[link].fetches.push_fetch(fetch.request_id, queued_fetch);
        });
    }

    /// Removes `cursor` from its fetch. Removes and returns a fetch that has no other cursor.
    pub fn leave_fetch(
        &mut self,
        links: &mut LinkSet,
        key: ViewKey,
        cursor: CursorId,
        request_id: u64,
    ) -> Option<PendingFetch> {
        self.views[key].fetches.remove_cursor(cursor, request_id).then(|| self.remove_fetch(links, key, request_id))?
    }

    pub fn find_fetch_mut(&mut self, key: ViewKey, request_id: u64) -> Option<&mut PendingFetch> {
        self.views[key].fetches.find_fetch_mut(request_id)
    }

    pub fn remove_fetch(&mut self, links: &mut LinkSet, key: ViewKey, request_id: u64) -> Option<PendingFetch> {
        let view = &mut self.views[key];
        let fetch = view.fetches.remove_fetch(request_id)?;
        if let Some(link) = view.get_link() {
            links[link].fetches.remove_fetch(request_id);
        }
        if self.find_hedge(key).is_some_and(|hedge| hedge.request_id == request_id) {
            self.close_hedge(links, key);
        }
        Some(fetch)
    }

    /// Sends queued fetches until each link has `in_flight_count_max` in flight. Returns how many it has sent.
    pub fn send_fetches(
        &mut self,
        environment: &mut dyn Environment,
        links: &mut LinkSet,
        in_flight_count_max: usize,
    ) -> usize {
        let (mut sent_count, now) = (0, environment.get_time());
        for link in links.iter_links_mut().filter(|link| link.has_context()) {
            let (link_id, free_count) =
                (link.get_id(), in_flight_count_max.saturating_sub(link.fetches.get_sent_count()));
            let fetches = std::iter::from_fn(|| {
                let (request_id, key) = link.fetches.send_fetch(now)?;
                let view = &mut self.views[key];
                let request = view.fetches.become_sent(request_id);
                link.frontier.request_log_advance(request.advance_above);
                let id = view.opening.as_ref().expect("a queued fetch's view has a link").get_id();
                Some(view.create_fetch(request_id, id, request.minimum_version, request.resume))
            });
            sent_count += send_fitting_fetches(environment, link_id, fetches.take(free_count));
        }
        sent_count
    }

    /// Keeps the whole result `change` of a live view, unless all cached results would then exceed `bytes_max`.
    pub fn cache_result(&mut self, key: ViewKey, change: &ResultChange, bytes_max: usize) {
        if self.cache_account.get_held_bytes() + change.body.get_size_bytes() <= bytes_max {
            let mut change = change.clone();
            change.body.wrap_buffer(|bytes| self.cache_account.charge_bytes(bytes));
            self.get_opening_mut(key).set_cached_result(Answer { kind: FetchKind::Initial, change, _charge: None });
        }
    }

    pub fn push_delta(&mut self, key: ViewKey, delta: Delta) {
        self.buffered_bytes += delta.get_size_bytes();
        self.views[key].deltas.push_delta(delta);
    }

    /// Records that `cursor` no longer needs the deltas in `(after, through]`.
    pub fn release_deltas(&mut self, key: ViewKey, cursor: CursorId, after: Version, through: Version) {
        self.buffered_bytes -= self.views[key].deltas.release_deltas(cursor, after, through);
    }

    pub fn add_gap(&mut self, key: ViewKey, gap: Gap, lowest_cursor_version: Version) {
        self.get_opening_mut(key).add_gap(gap, lowest_cursor_version);
        self.highest_gap_end = self.highest_gap_end.max(Some(gap.version));
    }

    /// Returns the lowest version at or above `version` that is in no gap of the views `keys`.
    pub fn raise_above_gaps(&self, keys: impl Iterator<Item = ViewKey> + Clone, mut version: Version) -> Version {
        while let Some(gap) = self.find_gap(keys.clone(), version) {
            version = gap.version;
        }
        version
    }

    /// Returns the highest version at or below `version` that is in no gap of the views `keys`.
    pub fn lower_below_gaps(&self, keys: impl Iterator<Item = ViewKey> + Clone, mut version: Version) -> Version {
        while let Some(gap) = self.find_gap(keys.clone(), version) {
            version = gap.previous;
        }
        version
    }

    /// Returns a gap of any of `keys` that contains `version`. Usually that reads no key.
    #[inline]
    fn find_gap(&self, mut keys: impl Iterator<Item = ViewKey>, version: Version) -> Option<Gap> {
        if Some(version) >= self.highest_gap_end {
            return None;
        }
        keys.find_map(|key| self.views[key].opening.as_ref()?.find_gap(version))
    }
}
