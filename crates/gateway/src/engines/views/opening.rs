//! The state of a view on the engine that serves it. It depends on no cursor.

use std::sync::Arc;

use livejoin_progress::Version;
use livejoin_protocol::view::{FetchKind, Lane, Promotion, ResultChange, ViewId};

use super::gaps::{Gap, Gaps};
use crate::account::Charge;
use crate::catalog::ViewSpec;
use crate::engines::links::{LinkSet, Scope};
use crate::engines::{LinkKey, ViewKey};

pub struct Answer {
    pub kind: FetchKind,
    pub change: ResultChange,
    /// Toward the subject of its cursor. The cursors of a cached result share an answer without one.
    pub _charge: Option<Charge>,
}

/// The version and the checksum after an opening's newest event.
#[derive(Clone, Copy)]
pub struct Head {
    pub version: Version,
    pub checksum: u64,
}

/// Its link lists it until `close_on_link`.
pub struct Opening {
    link: LinkKey,
    id: ViewId,
    state: OpeningState,
}

enum OpeningState {
    /// No fetch is answered, so the engine sends no deltas and promises no frontier.
    Unanswered,
    Live(LiveOpening),
}

struct LiveOpening {
    head: Head,
    lane: Lane,
    /// The index of the link's batch with the first answer or `Promoted`. Earlier frontiers do not hold for the view.
    first_batch_index: u64,
    /// The request id of an unanswered promotion. Meanwhile the link withholds the view at `head`.
    promotion_id: Option<u64>,
    gaps: Option<Box<Gaps>>,
    /// The whole result at `head`, if `GatewayConfig::cache_results` is set and no delta has followed it.
    cached_result: Option<Arc<Answer>>,
}

impl Opening {
    pub(super) fn open_on_link(links: &mut LinkSet, link: LinkKey, id: ViewId, view: ViewKey) -> Self {
        links[link].views.insert_view(id, view);
        Self { link, id, state: OpeningState::Unanswered }
    }

    pub(super) fn close_on_link(self, links: &mut LinkSet) {
        links[self.link].close_view(self.id);
    }

    pub fn get_link(&self) -> LinkKey {
        self.link
    }

    pub fn get_id(&self) -> ViewId {
        self.id
    }

    fn find_live(&self) -> Option<&LiveOpening> {
        if let OpeningState::Live(live) = &self.state { Some(live) } else { None }
    }

    fn get_live_mut(&mut self) -> &mut LiveOpening {
        let OpeningState::Live(live) = &mut self.state else { panic!("{:?} has no answer", self.id) };
        live
    }

    /// Returns `None` until the first fetch is answered.
    pub fn get_head(&self) -> Option<Head> {
        Some(self.find_live()?.head)
    }

    pub fn get_cached_result(&self) -> Option<&Arc<Answer>> {
        self.find_live()?.cached_result.as_ref()
    }

    pub(super) fn find_gap(&self, version: Version) -> Option<Gap> {
        self.find_live()?.gaps.as_ref()?.find_gap(version)
    }

    pub fn get_promotion_id(&self) -> Option<u64> {
        self.find_live()?.promotion_id
    }

    pub(super) fn get_lane(&self) -> Lane {
        self.find_live().map_or(0, |live| live.lane)
    }

    pub fn get_scope(&self, spec: &ViewSpec) -> Scope {
        let lane = self.get_lane();
        Scope { query_fingerprint: spec.query_fingerprint, partition: spec.partition, lane }
    }

    /// Returns whether a batch has ended since the first answer, so that the frontiers of the link apply.
    pub fn is_covered(&self, links: &LinkSet) -> bool {
        self.find_live().is_some_and(|live| {
            live.promotion_id.is_none() && live.first_batch_index < links[self.link].frontier.get_batch_count()
        })
    }

    /// Returns the version through which every delta has arrived, or `None` without an answer.
    pub(super) fn get_frontier(&self, links: &LinkSet, spec: &ViewSpec) -> Option<Version> {
        let head = self.get_head()?;
        let link = &links[self.link];
        if let Some(withheld_view) = link.views.find_withheld_view(self.id) {
            return withheld_view.frontier.max(Some(head.version));
        }
        let scope_frontier = link.frontier.get_scope_frontier(Some(self.get_scope(spec)));
        scope_frontier.filter(|_| self.is_covered(links)).max(Some(head.version))
    }

    /// Handles any answer, also one that is not the first.
    pub fn become_live(&mut self, links: &LinkSet, head: Head, lane: Lane) {
        if let OpeningState::Live(live) = &mut self.state {
            live.lane = lane;
            return self.set_head(head);
        }
        let first_batch_index = links[self.link].frontier.get_batch_count();
        self.state = OpeningState::Live(LiveOpening {
            head,
            lane,
            first_batch_index,
            promotion_id: None,
            gaps: None,
            cached_result: None,
        });
    }

    /// Like the following methods, panics without an answer.
    pub fn set_head(&mut self, head: Head) {
        let live = self.get_live_mut();
        live.cached_result.take_if(|answer| answer.change.handle.checksum != head.checksum);
        live.head = head;
    }

    pub(super) fn become_promoting(&mut self, link: LinkKey, lane: Lane, promotion: Promotion) {
        self.link = link;
        self.id = promotion.view;
        let live = self.get_live_mut();
        live.lane = lane;
        live.head.version = promotion.version;
        live.promotion_id = Some(promotion.request_id);
        // Replicas skip different versions. A cursor that is behind still needs the earlier gaps.
        live.gaps.iter_mut().for_each(|gaps| gaps.remove_gaps_above(promotion.version));
    }

    pub(super) fn finish_promotion(&mut self, links: &mut LinkSet) {
        let link = &mut links[self.link];
        link.views.release_view(self.id);
        let live = self.get_live_mut();
        live.promotion_id = None;
        live.first_batch_index = link.frontier.get_batch_count();
    }

    pub(super) fn set_cached_result(&mut self, answer: Answer) {
        self.get_live_mut().cached_result = Some(Arc::new(answer));
    }

    pub(super) fn add_gap(&mut self, gap: Gap, lowest_cursor_version: Version) {
        let live = self.get_live_mut();
        live.head.version = gap.previous;
        live.gaps.get_or_insert_default().add_gap(gap, lowest_cursor_version);
    }
}
