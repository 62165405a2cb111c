//! The [hedges](crate::engines::hedging) of views. A view has at most one, which ends with its fetch.

use livejoin_cluster::Environment;
use livejoin_protocol::view::ViewId;

use super::opening::Opening;
use super::{View, ViewTable};
use crate::engines::links::{LinkSet, send_fitting_fetches};
use crate::engines::{LinkKey, ViewKey};

#[derive(Clone, Copy)]
pub struct Hedge {
    pub link: LinkKey,
    /// That of a fetch which is sent on the link of the view's opening.
    pub request_id: u64,
    pub state: HedgeState,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum HedgeState {
    /// The link may have been closed since.
    AwaitingStandby,
    /// The engine knows it as a view with this id, and the link lists it.
    Sent(ViewId),
    /// Its answer was refused, as that of a further one would be.
    Abandoned,
}

impl View {
    /// Returns whether no client of the fetch has had a result.
    pub fn is_first_result(&self, request_id: u64) -> bool {
        let request = self.fetches.get_request(request_id);
        request.resume.is_none() && request.connection_version.is_none()
    }

    /// Returns whether a move would discard the received part of a large result or delta.
    pub fn is_receiving_large_event(&self, links: &LinkSet) -> bool {
        self.fetches.has_detached_result()
            || self
                .opening
                .as_ref()
                .is_some_and(|opening| links[opening.get_link()].views.has_transfer(opening.get_id()))
    }
}

impl ViewTable {
    pub fn find_hedge(&self, key: ViewKey) -> Option<Hedge> {
        self.hedges.get(&key).copied()
    }

    /// The view must have no sent hedge.
    pub fn prepare_hedge(&mut self, key: ViewKey, link: LinkKey, request_id: u64) {
        self.hedges.insert(key, Hedge { link, request_id, state: HedgeState::AwaitingStandby });
    }

    /// Must follow `prepare_hedge`. Returns whether the hedge fits the send queue of its link.
    pub fn send_hedge(&mut self, environment: &mut dyn Environment, links: &mut LinkSet, key: ViewKey) -> bool {
        let Hedge { link, request_id, .. } = self.hedges[&key];
        let id = ViewId(self.allocate_id());
        let view = &self.views[key];
        let request = view.fetches.get_request(request_id);
        let fetch = view.create_fetch(request_id, id, request.minimum_version, request.resume);
        let is_sent = send_fitting_fetches(environment, links[link].get_id(), std::iter::once(fetch)) > 0;
        if is_sent {
            links[link].hedges.insert(id, key);
            self.hedges.insert(key, Hedge { link, request_id, state: HedgeState::Sent(id) });
        }
        is_sent
    }

    /// Closes the view's hedge, if it has one.
    pub fn close_hedge(&mut self, links: &mut LinkSet, key: ViewKey) {
        if let Some(Hedge { link, state: HedgeState::Sent(id), .. }) = self.hedges.remove(&key) {
            links[link].hedges.remove(&id);
            links[link].close_view(id);
        }
    }

    /// Closes the view's hedge, and prevents a further one for the same fetch.
    pub fn abandon_hedge(&mut self, links: &mut LinkSet, key: ViewKey) {
        let hedge = self.hedges[&key];
        self.close_hedge(links, key);
        self.hedges.insert(key, Hedge { state: HedgeState::Abandoned, ..hedge });
    }

    /// Makes the sent hedge the view's opening. The view must have no attached cursor, and no fetch but the hedged one.
    ///
    /// The previous engine keeps its view until it has a standby, which continues its work instead of repeating it.
    pub fn replace_opening_with_hedge(&mut self, links: &mut LinkSet, key: ViewKey) {
        let Some(Hedge { link, request_id, state: HedgeState::Sent(id) }) = self.hedges.remove(&key) else {
            panic!("{key:?} has no sent hedge");
        };
        links[link].hedges.remove(&id);
        self.close_standby(links, key, link);
        let view = &mut self.views[key];
        view.is_shared = true;
        view.refusing_link = None;
        let opening = Opening::open_on_link(links, link, id, key);
        let original = view.opening.replace(opening).expect("the view of a sent fetch has an opening");
        let source = original.get_link();
        links[source].fetches.remove_fetch(request_id);
        links[source].views.cancel_fetch(original.get_id(), request_id);
        links[source].views.abandon_view(original.get_id());
        self.close_standby(links, key, source);
        let standby_id = self.request_standby(links, key, source);
        links[source].standbys.close_with_answer(standby_id, original.get_id());
    }
}
