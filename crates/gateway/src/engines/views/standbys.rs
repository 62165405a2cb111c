//! The standbys of views: their states, and the exchange of a view's opening with one of them.

use std::time::Instant;

use livejoin_cluster::Environment;
use livejoin_progress::Version;
use livejoin_protocol::view::{Fetch, Lane, Promotion, ViewId};
use smallvec::SmallVec;

use super::{View, ViewTable};
use crate::engines::links::{LinkSet, WithheldView, send_fitting_fetches};
use crate::engines::{LinkKey, ViewKey};

/// At most one per link. A view has several only while one replaces another.
pub(super) type Standbys = SmallVec<[Standby; 1]>;

#[derive(Clone, Copy)]
pub struct Standby {
    pub link: LinkKey,
    id: ViewId,
    pub state: StandbyState,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum StandbyState {
    /// Its fetch is queued or unanswered.
    Requested,
    /// It can be promoted at `version` or above.
    Open { lane: Lane, version: Version },
}

impl View {
    pub fn get_standbys(&self) -> &[Standby] {
        &self.standbys
    }

    pub fn find_standby(&self, link: LinkKey) -> Option<Standby> {
        self.standbys.iter().copied().find(|standby| standby.link == link)
    }

    /// Every change of the standbys goes through this method, which maintains `LinkStandbys::protected_view_count`.
    fn replace_standby(&mut self, links: &mut LinkSet, link: LinkKey, replacement: Option<Standby>) {
        let find_protecting_link = |standbys: &Standbys| {
            standbys.iter().find(|standby| standby.state != StandbyState::Requested).map(|standby| standby.link)
        };
        if let Some(link) = find_protecting_link(&self.standbys) {
            links[link].standbys.protected_view_count -= 1;
        }
        self.standbys.retain(|standby| standby.link != link);
        self.standbys.extend(replacement);
        self.standbys.shrink_to_fit();
        if let Some(link) = find_protecting_link(&self.standbys) {
            links[link].standbys.protected_view_count += 1;
        }
    }
}

impl ViewTable {
    /// The view must have no standby on `link`.
    pub fn request_standby(&mut self, links: &mut LinkSet, key: ViewKey, link: LinkKey) -> ViewId {
        let id = ViewId(self.allocate_id());
        links[link].standbys.queue_standby(id, key);
        self.views[key].replace_standby(links, link, Some(Standby { link, id, state: StandbyState::Requested }));
        id
    }

    /// Handles `ViewEvent::StandbyOpened`.
    pub fn open_standby(&mut self, links: &mut LinkSet, key: ViewKey, link: LinkKey, lane: Lane, version: Version) {
        let standby = self.views[key].find_standby(link).expect("a link lists only existing standbys");
        links[link].standbys.finish_fetch(standby.id);
        let state = StandbyState::Open { lane, version };
        self.views[key].replace_standby(links, link, Some(Standby { state, ..standby }));
    }

    /// Closes the view's standby on `link`, if it has one.
    pub fn close_standby(&mut self, links: &mut LinkSet, key: ViewKey, link: LinkKey) {
        if let Some(standby) = self.views[key].find_standby(link) {
            self.views[key].replace_standby(links, link, None);
            links[link].close_standby(standby.id);
        }
    }

    /// For a view that has lost its last cursor.
    pub(super) fn close_unused_standbys(&mut self, links: &mut LinkSet, key: ViewKey) {
        while let Some(&Standby { link, id, .. }) = self.views[key].standbys.first() {
            self.views[key].replace_standby(links, link, None);
            links[link].standbys.remove_unused_standby(id);
        }
    }

    pub fn close_other_standbys(&mut self, links: &mut LinkSet, key: ViewKey, kept_link: Option<LinkKey>) {
        while let Some(standby) = self.views[key].standbys.iter().find(|standby| Some(standby.link) != kept_link) {
            self.close_standby(links, key, standby.link);
        }
    }

    /// Exchanges the view's live opening with its standby on `target`. The view must have every event through `version`
    /// and none above it. Returns false, and changes nothing, if that standby cannot continue from `version`.
    pub fn promote_standby(
        &mut self,
        links: &mut LinkSet,
        key: ViewKey,
        target: LinkKey,
        version: Version,
        now: Instant,
    ) -> bool {
        let view = &self.views[key];
        let (Some(source), Some(head)) = (view.get_link(), view.get_head()) else { return false };
        let Some(Standby { id, state: StandbyState::Open { lane, version: first_version }, .. }) =
            view.find_standby(target)
        else {
            return false;
        };
        if target == source || version < first_version {
            return false;
        }
        self.close_standby(links, key, source);
        self.close_hedge(links, key);
        let promotion = Promotion { request_id: self.allocate_id(), view: id, version, checksum: head.checksum };
        let opening = self.get_opening_mut(key);
        let state = StandbyState::Open { lane: opening.get_lane(), version };
        let demoted = Standby { link: source, id: opening.get_id(), state };
        opening.become_promoting(target, lane, promotion);

        let view = &mut self.views[key];
        view.is_shared = false;
        view.replace_standby(links, target, Some(demoted));
        view.fetches.become_unrouted(|request_id| links[source].fetches.remove_fetch(request_id));
        links[source].demote_view(demoted.id, key);
        let link = &mut links[target];
        link.standbys.promote_standby(promotion);
        link.views.insert_view(id, key);
        link.views.withhold_view(id, WithheldView { frontier: Some(version), withheld_at: now });
        true
    }

    /// Handles `ViewEvent::Promoted`.
    pub fn finish_promotion(&mut self, links: &mut LinkSet, key: ViewKey) {
        self.get_opening_mut(key).finish_promotion(links);
        self.queue_fetches(links, key);
    }

    /// Sends the fetches of standbys until each link has `in_flight_count_max` in flight.
    pub fn send_standby_fetches(
        &self,
        environment: &mut dyn Environment,
        links: &mut LinkSet,
        minimum_version: Version,
        in_flight_count_max: usize,
    ) {
        let now = environment.get_time();
        for link in links.iter_links_mut().filter(|link| link.accepts_standbys()) {
            let create_fetch = |(id, key): (ViewId, ViewKey)| Fetch {
                is_standby: true,
                ..self.views[key].create_fetch(id.0, id, minimum_version, None)
            };
            let link_id = link.get_id();
            let standbys = std::iter::from_fn(|| link.standbys.send_fetch(in_flight_count_max, now));
            send_fitting_fetches(environment, link_id, standbys.map(create_fetch));
        }
    }
}
