//! Standby views: views that the engine maintains for a gateway without sending their changes.
//!
//! A promotion names the version through which the gateway has the view's events, and the checksum there. If the standby
//! had the same checksum at that version, it had the same rows, so its own later events continue those of the other engine.
//! They come from [`RecentEvents`](crate::recent_events::RecentEvents), so a promotion reads no row and runs no operator.
//! Otherwise the view ends on the link, and the gateway fetches it.

use std::collections::BTreeMap;
use std::time::Instant;

use livejoin_cluster::LinkId;
use livejoin_dataflow::ViewId;
use livejoin_progress::Version;
use livejoin_protocol::view::{self, EndCause, Promotion, ViewEvent};
use livejoin_reader::LogReader;
use rustc_hash::FxHashSet;

use crate::gateways::{Gateways, Subscriber};
use crate::load::LoadLevel;
use crate::recent_events::RecentEvent;
use crate::releases::Releases;
use crate::replica::EngineReplica;
use crate::views::{SubscriberState, end_subscription};

/// The standby views that end per sample of the load.
const DROPPED_STANDBY_COUNT_MAX: usize = 4096;

/// The unanswered promotions, by their version.
#[derive(Default)]
pub(crate) struct Promotions(BTreeMap<Version, Vec<(LinkId, Promotion)>>);

impl EngineReplica {
    /// Standbys do not trail the log while the history is too short for that.
    pub fn advance_standbys(&mut self, committed: Version, history_bytes_max: usize, now: Instant) {
        let Self { dataflow, standby_schedule: schedule, .. } = self;
        schedule.record_version(committed, now);
        let is_history_short = dataflow.get_history_bytes() >= history_bytes_max / 2
            && dataflow.get_oldest_history_version().is_none_or(|version| version > schedule.get_overdue_version());
        dataflow.set_standby_version(if is_history_short { committed } else { schedule.get_target_version() });
    }

    /// Answers the fetch of a standby, whose view `id` is at `version`.
    pub fn open_standby(&mut self, gateways: &mut Gateways, subscriber: Subscriber, id: ViewId, version: Version) {
        gateways.demote_view(subscriber);
        let event = ViewEvent::StandbyOpened { view: subscriber.view, lane: self.dataflow.get_view_lane(id), version };
        gateways.get_or_insert_link(subscriber.link).add_event(event);
    }

    pub fn demote_views(&mut self, gateways: &mut Gateways, link: LinkId, views: Vec<view::ViewId>) {
        for &view in &views {
            if let Some(id) = gateways.demote_view(Subscriber { link, view }) {
                self.set_subscriber_state(id, Subscriber { link, view }, SubscriberState::Standby);
            }
        }
        let views = FxHashSet::from_iter(views);
        for promotions in self.promotions.0.values_mut() {
            promotions
                .retain(|(promoting_link, promotion)| *promoting_link != link || !views.contains(&promotion.view));
        }
    }

    /// Drops some of the standbys that the engine cannot afford, with or without a result, and returns whether it had any:
    /// all if `is_memory_short`; those of expired partitions; and under overload those that are not deferred with their
    /// partition. One whose view the engine also serves costs nothing, and stays.
    pub fn drop_standbys(
        &mut self,
        gateways: &mut Gateways,
        releases: &mut Releases,
        is_memory_short: bool,
        now: Instant,
    ) -> bool {
        let expired_partitions = self.expire_standby_partitions(now);
        let is_overloaded = self.load_level == LoadLevel::Overloaded;
        if !is_memory_short && !is_overloaded && expired_partitions.is_empty() {
            return false;
        }
        let should_drop = |id| match self.views.find_view_partition(id) {
            _ if is_memory_short => true,
            Some(partition) if self.views.partitions[&partition].served_count == 0 => {
                expired_partitions.contains(&partition)
            }
            _ => is_overloaded,
        };
        let standbys =
            gateways.iter_created_views().filter(|(id, _)| self.views.is_view_standby(*id) && should_drop(*id));
        let standbys = Vec::from_iter(standbys.take(DROPPED_STANDBY_COUNT_MAX));
        for &(id, subscriber) in &standbys {
            releases.release_subscriber(id, subscriber);
            end_subscription(gateways, subscriber, EndCause::Overloaded);
            self.metrics.dropped_standbys.inc();
        }
        !standbys.is_empty()
    }

    pub fn add_promotions(
        &mut self,
        reader: &mut LogReader,
        gateways: &mut Gateways,
        link: LinkId,
        promotions: Vec<Promotion>,
    ) {
        for promotion in promotions {
            // The view is absent if the promotion has crossed its `Ended`.
            let subscriber = Subscriber { link, view: promotion.view };
            if let Some(link_view) = gateways.get_view(subscriber) {
                link_view.is_standby = false;
                if let Some(id) = link_view.view {
                    self.set_subscriber_state(id, subscriber, SubscriberState::Waiting);
                    self.dataflow.add_promotion(id, promotion.version);
                }
                reader.await_version(promotion.version);
                self.promotions.0.entry(promotion.version).or_default().push((link, promotion));
            }
        }
    }

    /// Answers the promotions whose views have reached their versions. Must follow the last step of a poll.
    pub fn answer_promotions(&mut self, reader: &LogReader, gateways: &mut Gateways) {
        if self.promotions.0.is_empty() {
            return;
        }
        let mut waiting = std::mem::take(&mut self.promotions.0);
        waiting.retain(|version, promotions| {
            if reader.get_committed_frontier().is_version_complete(*version) {
                promotions.retain(|&(link, promotion)| !self.try_answer_promotion(reader, gateways, link, promotion));
            }
            !promotions.is_empty()
        });
        self.promotions.0 = waiting;
    }

    /// Returns false while the view is below the version of `promotion`, or within an update.
    fn try_answer_promotion(
        &mut self,
        reader: &LogReader,
        gateways: &mut Gateways,
        link: LinkId,
        promotion: Promotion,
    ) -> bool {
        let subscriber = Subscriber { link, view: promotion.view };
        let Some(id) = gateways.get_view(subscriber).and_then(|link_view| link_view.view) else { return true };
        if self.get_view_version(reader, id) < Some(promotion.version) {
            return false;
        }
        let recent_events = self.views.list_events_after(id, promotion.version);
        let replay = recent_events.and_then(|events| create_replay(promotion, &events, self.dataflow.get_checksum(id)));
        let Some(events) = replay else {
            self.metrics.refused_promotions.inc();
            gateways.end_retained_view(subscriber, EndCause::Invalidated);
            return true;
        };
        self.metrics.promotions.inc();
        self.set_subscriber_state(id, subscriber, SubscriberState::ReceivingDeltas);
        for event in events {
            match event {
                ViewEvent::Delta { .. } => gateways.add_change(subscriber, event),
                _ => gateways.get_or_insert_link(link).add_event(event),
            }
        }
        true
    }
}

/// Returns the answer to `promotion`, or `None` if the checksums differ. `recent_events` are all events above its version.
fn create_replay(
    promotion: Promotion,
    recent_events: &[(Version, &RecentEvent)],
    current_checksum: u64,
) -> Option<Vec<ViewEvent>> {
    let Promotion { view, request_id, .. } = promotion;
    let checksum = recent_events.iter().find_map(|(_, event)| match event {
        RecentEvent::Delta { previous_checksum, .. } => Some(*previous_checksum),
        _ => None,
    });
    let events = recent_events.iter().map(|&(version, event)| match event.clone() {
        RecentEvent::Delta { commit_unix_time_us, previous_checksum, change } => {
            ViewEvent::Delta { view, version, commit_unix_time_us, previous_checksum, change }
        }
        // The other engine has emitted the versions through that of the promotion.
        RecentEvent::Skipped { previous } => {
            ViewEvent::Skipped { view, previous: previous.max(promotion.version), version }
        }
        RecentEvent::Emptied => ViewEvent::Emptied { view, version },
    });
    (checksum.unwrap_or(current_checksum) == promotion.checksum)
        .then(|| std::iter::once(ViewEvent::Promoted { view, request_id }).chain(events).collect())
}
