//! Moves a view to another replica if its large event would take long on its link.
//!
//! An engine paces large events, so a slow link keeps its frontier current and counts as healthy. The bottleneck may also be
//! the gateway's own network, and a move then only repeats the transfer. So no view moves to a link that was recently slow too.

use std::time::{Duration, Instant};

use livejoin_cluster::Environment;

use super::{Engines, LinkKey, ViewKey};

/// The time for which the rate of a transfer is measured before it is judged.
const MEASUREMENT_DURATION_MIN: Duration = Duration::from_secs(1);

/// A transfer is slow if its remainder needs this long at the measured rate.
const REMAINING_DURATION_MIN: Duration = Duration::from_secs(2);

/// A transfer that starts within this period after a slow one never moves to the link of that one, however long it takes.
const SLOW_LINK_PERIOD: Duration = Duration::from_secs(60);

impl Engines {
    pub(super) fn move_slow_transfers(&mut self, environment: &mut dyn Environment) {
        let now = environment.get_time();
        let mut slow_views = Vec::new();
        for (link_key, link) in &mut self.links {
            for (id, progress) in link.chunks.list_progress() {
                let duration = now - progress.started_at;
                let remaining_ratio = progress.remaining_bytes as f64 / progress.received_bytes as f64;
                if duration >= MEASUREMENT_DURATION_MIN
                    && duration.as_secs_f64() * remaining_ratio >= REMAINING_DURATION_MIN.as_secs_f64()
                {
                    link.slow_transfer_at = Some(now);
                    // The events of a withheld view count as one transfer: a move discards an answer that awaits its deltas.
                    let started_at = link.withheld_views.get(&id).map_or(progress.started_at, |view| view.withheld_at);
                    slow_views.push((link.views[&id], link_key, started_at));
                }
            }
        }
        slow_views.sort_unstable();
        for (key, source, started_at) in slow_views {
            self.move_slow_transfer(environment, key, source, started_at);
        }
    }

    fn move_slow_transfer(
        &mut self,
        environment: &mut dyn Environment,
        key: ViewKey,
        source: LinkKey,
        started_at: Instant,
    ) {
        let now = environment.get_time();
        let alternative = self.router.find_alternative(&self.views[key].spec, &self.links[source].address);
        let Some(address) = alternative.cloned() else { return };
        let target = self.get_or_open_link(environment, &address);
        let link = &self.links[target];
        if link.frontier.is_none()
            || link.slow_transfer_at.is_some_and(|time| started_at < time + SLOW_LINK_PERIOD)
            || self.should_defer_move(&self.views[key], source, target, now)
        {
            return;
        }
        self.move_view(key, now);
        self.views[key].left_congested_link_at = Some(now);
        if self.unrouted_views.remove(&key) {
            self.open_view(key, target);
        }
    }
}
