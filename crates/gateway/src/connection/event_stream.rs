//! A stream of whole results, for server-sent events.
//!
//! It starts as a one-shot query, whose subscription then stays active. A gateway holds no rows, so each change replaces that
//! subscription by a new one, whose first result is the next event. The changes in between are covered by that event.

use livejoin_progress::Version;

use super::subscription::Subscription;
use super::{Connection, ConnectionKind, PendingGroup, Services};
use crate::Termination;

impl Connection {
    /// Sends `body`, the result of the only pending subscription at `version`.
    pub(super) fn send_event(&mut self, services: &mut Services, body: &[u8], version: Version) {
        self.active_subscriptions = self.pending_groups.remove(0).subscriptions;
        self.active_subscriptions[0].consume_changes(&mut services.engines, version);
        self.kind = ConnectionKind::EventStream;
        self.version = Some(version);
        self.lag.replaced_version = None;
        self.previous_version = None;
        self.next_update_at = services.now + services.config.get_update_interval();
        services.output.append_json_message(body);
        self.report_version_age(services, version);
    }

    /// Moves the connection to `version`, and requests the whole result if it has changed.
    pub(super) fn advance_event_stream(
        &mut self,
        services: &mut Services,
        version: Version,
    ) -> Result<(), Termination> {
        let unchanged_version = self.find_unchanged_version(&services.engines);
        self.version = self.version.max(Some(version));
        self.reset_at = None;
        self.schedule_empty_update(services.now);
        let Some(subscription) = self.active_subscriptions.first_mut() else { return Ok(()) };
        subscription.find_error(&services.engines, version).map_or(Ok(()), Err)?;
        if !subscription.has_changed(&services.engines, version) {
            subscription.consume_changes(&mut services.engines, version);
            return Ok(());
        }
        let (request, charge) = (subscription.create_request(), Some(&self.active_subscriptions[0].charge));
        // The old cursors keep the views open meanwhile.
        let successor = Subscription::open(services, &self.create_subscriber(services), &request, charge)?;
        self.active_subscriptions.remove(0).close_cursors(&mut services.engines);
        self.pending_groups.push(PendingGroup::new(vec![successor], None, services.now));
        self.lag.replaced_version = unchanged_version;
        self.watch_lag(services);
        Ok(())
    }
}
