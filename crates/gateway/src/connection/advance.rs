//! Moves a connection to a higher version.
//!
//! Each cursor is readable in a range of versions: from its fetch answer to its view's frontier, without the gaps that
//! the view has skipped. A connection goes only to a version in the intersection of the ranges of its active
//! subscriptions and their guards, so everything in one message is exact at that message's version. Every version chosen
//! here is a bound of some range or gap, or a fork, and therefore the end of a commit record, at which all engines agree.

use std::time::Duration;

use livejoin_progress::Version;
use livejoin_protocol::change::DecodeError;
use livejoin_protocol::client::{ServerMessage, StaleCause, error_code};
use livejoin_protocol::timing::{LAG_THRESHOLD, REJOIN_LAG, STALENESS_THRESHOLD};

use super::catch_up::CatchUp;
use super::subscription::Subscription;
use super::{Connection, ConnectionKind, PendingGroup, Services};
use crate::engines::{CursorStatus, Engines, VERSION_MAX, Wait};
use crate::output::{MessageFormat, ResultsMessage};
use crate::{ClientError, ConnectionId, Termination};

/// The versions at which a set of cursors can all be read. Empty if `lower > upper`.
#[derive(Clone, Copy)]
struct ReadableRange {
    lower: Version,
    upper: Version,
    next_change: Option<Version>,
    reset_bytes: usize,
}

impl From<DecodeError> for Termination {
    fn from(error: DecodeError) -> Self {
        tracing::error!(%error, "cannot decode the changes of a result");
        ClientError::new(error_code::INTERNAL, "the gateway cannot decode the changes of a result").into()
    }
}

impl Connection {
    /// Appends every message that is due to `Services::output`, and registers what the connection waits for.
    pub fn advance_version(&mut self, services: &mut Services) -> Result<(), Termination> {
        self.check_expiry(services.unix_time_s)?;
        // Only these connections hold results for long.
        if self.blocked_since.is_some() || !self.pending_groups.is_empty() {
            services.engines.subjects.check_held_bytes(self.id, &services.config)?;
        }
        let group_count = self.pending_groups.len();
        if group_count > 0 {
            self.watch_lag(services);
        }
        // Also while blocked: a guard whose denial is discarded has to notice later ones.
        self.refetch_rewound_cursors(services);
        if self.blocked_since.is_some() {
            return Ok(());
        }
        self.announce_gaps(services);
        if self.is_awaiting_history(services) {
            return Ok(());
        }
        self.check_sync_history(services)?;
        loop {
            self.cancel_waits(&mut services.engines);
            self.bind_one_shot_query(services)?;
            self.bind_waiting_requests(services);
            self.answer_syncs(services);
            if !self.take_step(services)? {
                break;
            }
        }
        if self.lag.is_reported() && self.pending_groups.len() < group_count {
            self.refresh_staleness(services);
        }
        Ok(())
    }

    fn announce_gaps(&mut self, services: &mut Services) {
        if let Some(revision) = &mut self.unissued_ranges_revision
            && *revision != services.unissued_ranges_revision
        {
            *revision = services.unissued_ranges_revision;
            let outcome_unknown = services.catalog.as_ref().is_some_and(|catalog| catalog.is_from_postgres());
            let gaps = services.unissued_ranges.clone();
            services.output.append_message(&ServerMessage::Gaps { gaps, outcome_unknown });
        }
    }

    fn refetch_rewound_cursors(&self, Services { engines, timelines, .. }: &mut Services) {
        let mut refetch_cursors = |subscriptions: &[Subscription], accepts_difference| {
            let cursors = subscriptions.iter().flat_map(Subscription::list_cursors);
            cursors.for_each(|cursor| engines.refetch_rewound_cursor(cursor, accepts_difference));
        };
        if self.version.is_some_and(|version| version.timeline < timelines.get_current_timeline()) {
            refetch_cursors(&self.active_subscriptions, self.accepts_reset_differences);
        }
        self.pending_groups.iter().for_each(|group| refetch_cursors(&group.subscriptions, false));
    }

    /// Returns whether another step may be possible.
    fn take_step(&mut self, services: &mut Services) -> Result<bool, Termination> {
        self.lag.version_limit = None;
        let engines = &mut services.engines;
        let active = find_readable_range(engines, &self.active_subscriptions, &mut self.waits)?;
        self.stall.set_waiting(
            active.is_none_or(|range| range.next_change.is_some_and(|version| version.max(range.lower) > range.upper)),
        );
        self.lag.has_empty_range = active.is_some_and(|range| range.next_change.is_some() && range.upper < range.lower);
        self.lag.has_unsent_change = active.is_some_and(|range| range.next_change.is_some_and(|it| it <= range.upper));
        if active.is_none() || self.lag.has_empty_range {
            self.watch_lag(services);
        }
        let Some(active) = active else { return Ok(false) };
        let mut version_limit = VERSION_MAX;
        for group_index in 0..self.pending_groups.len() {
            if self.try_answer_group(services, group_index, active, &mut version_limit)? {
                return Ok(true);
            }
        }
        if version_limit < VERSION_MAX && !self.active_subscriptions.is_empty() {
            self.lag.version_limit = self.version.max(Some(version_limit));
            self.watch_lag(services);
        }
        if active.reset_bytes > 0 && self.sync_versions.is_empty() {
            let reserve_slot = || services.reset_pacer.reserve_slot(services.now, active.reset_bytes);
            let reset_at = *self.reset_at.get_or_insert_with(reserve_slot);
            if services.now < reset_at {
                services.timers.insert((reset_at, self.id));
                return Ok(false);
            }
        }
        let lower = active.lower.max(self.previous_version.unwrap_or(Version::INITIAL));
        self.try_update(services, ReadableRange { lower, ..active }, version_limit)
    }

    fn answer_syncs(&mut self, services: &mut Services) {
        self.sync_versions.retain(|&version| {
            let is_discarded = services.is_commit_lost(version);
            if is_discarded && self.accepts_unknown_outcome && !services.is_loss_proven(version) {
                services.output.append_message(&ServerMessage::OutcomeUnknown { version });
            } else if is_discarded {
                services.output.append_message(&ServerMessage::Rewound { version });
            }
            !is_discarded && Some(version) > self.version
        });
    }

    /// Answers a `subscribe` at the lowest possible version that is recent, at which its first results usually need no merge.
    /// Otherwise waits, and may lower `version_limit` to let the group catch up.
    fn try_answer_group(
        &mut self,
        services: &mut Services,
        group_index: usize,
        active: ReadableRange,
        version_limit: &mut Version,
    ) -> Result<bool, Termination> {
        let earlier_retries =
            self.pending_groups[..group_index].iter().filter_map(|it| it.get_awaited_retry(services.now));
        let retry_version = earlier_retries.map(|retry| retry.version).min();
        let group = &mut self.pending_groups[group_index];
        if !group.unbound_requests.is_empty() {
            return Ok(false);
        }
        if let Some(retry) = group.get_awaited_retry(services.now) {
            *version_limit = retry.version.min(*version_limit);
            services.timers.insert((retry.deadline, self.id));
        }
        if let Some(version) = group.minimum_version {
            services.check_not_discarded(version)?;
        }
        // The engine enforces a token's version itself, and gives a reset if the log has lost it.
        let previous_version = self.previous_version.filter(|&version| !group.has_token_at(version));
        let minimum_version = group.minimum_version.max(previous_version);
        let engines = &mut services.engines;
        let cursors = group.subscriptions.iter().flat_map(Subscription::list_cursors);
        let has_failure = || cursors.clone().any(|cursor| engines.get_failure(cursor).is_some());
        if let Some(version) = minimum_version.max(group.resume_version.filter(|_| has_failure())) {
            // Fetches are shared, so a version from a client enters one only after some engine has reached it.
            if engines.get_highest_frontier() < Some(version) {
                self.waits.extend(engines.links.wait_for_any_link(self.id, version));
                return Ok(false);
            }
            cursors.for_each(|cursor| engines.retry_failed_cursor(cursor, version));
        }
        let Some(range) = find_readable_range(&mut services.engines, &group.subscriptions, &mut self.waits)? else {
            return Ok(false);
        };
        if group.suspension.is_some() && !group.has_caught_up(services) {
            return Ok(false);
        }
        let cursors = group.subscriptions.iter().chain(&self.active_subscriptions).flat_map(Subscription::list_cursors);
        let mut version =
            range.lower.max(active.lower).max(group.lowest_version).max(self.version.unwrap_or(Version::INITIAL));
        if let Some(minimum_version) = minimum_version.filter(|&minimum_version| minimum_version > version) {
            // The client's version need not be the end of a record. A failed view has no frontier.
            let upper = services.engines.lower_below_gaps(cursors.clone(), range.upper);
            version = if range.upper == VERSION_MAX { minimum_version } else { minimum_version.max(upper) };
            if version == upper {
                group.lowest_version = version;
            }
        }
        let version = services.skip_discarded(services.engines.raise_above_gaps(cursors.clone(), version));
        // After a wait, the lowest version can be old, and would be stale by the time of the next update. It is raised once,
        // since merges for it may take several polls.
        let is_behind = |version, lag| services.freshness.is_behind(Some(version), lag, services.now);
        if range.upper != VERSION_MAX && group.lowest_version == Version::INITIAL && is_behind(version, REJOIN_LAG) {
            let upper = services.engines.lower_below_gaps(cursors, range.upper.min(active.upper).min(*version_limit));
            if upper > version && !is_behind(upper, STALENESS_THRESHOLD) {
                group.lowest_version = upper;
                return Ok(true);
            }
        }
        // If every view has failed, there is no frontier and no result.
        if range.upper != VERSION_MAX
            && group.subscriptions.iter().any(Subscription::is_access_controlled)
            && services.is_guard_outdated(version)
        {
            return Ok(self.raise_guard_version(services, group_index, range.upper.min(active.upper))?);
        }
        if version <= range.upper.min(active.upper) {
            if retry_version.is_some_and(|retry_version| Some(version) > self.version.max(Some(retry_version))) {
                return Ok(false);
            }
            if self.retry_passed_failures(services, group_index, version, active.upper) {
                return Ok(true);
            }
            let group = &mut self.pending_groups[group_index];
            if self.kind == ConnectionKind::WebSocket && group.prepare_next_merge(services, self.id, version)? {
                // The connection stays at or below `version`, so that the prepared merges remain those of the answer.
                *version_limit = version.min(*version_limit);
                services.timers.insert((services.now, self.id));
                return Ok(false);
            }
            self.answer_group(services, group_index, version)?;
            return Ok(true);
        }
        wait_for_cursors(&mut services.engines, &group.subscriptions, version, &mut self.waits);
        wait_for_cursors(&mut services.engines, &self.active_subscriptions, version, &mut self.waits);
        if range.upper < version {
            // A subscription with a longer lag would be suspended as soon as it has joined.
            let wait_max = if self.accepts_suspension { LAG_THRESHOLD } else { Duration::MAX };
            let catch_up = group.catch_up.get_or_insert(CatchUp::new(range.upper, services.now));
            if group.suspension.is_none() && catch_up.has_waited(wait_max, services.now) {
                let subscriptions = std::mem::take(&mut group.subscriptions);
                self.suspend_subscriptions(services, subscriptions, StaleCause::Query);
                return Ok(true);
            }
            catch_up.start_due_wait(range.upper, wait_max, services.now);
            if services.now < catch_up.deadline {
                // The update of a refetch can block the socket, and the next refetch would again be ahead of the group.
                let unsent_limit = self.version.filter(|&sent_version| sent_version < active.lower);
                *version_limit = unsent_limit.unwrap_or(version).min(*version_limit);
                services.timers.insert((catch_up.deadline, self.id));
            }
        }
        Ok(false)
    }

    fn answer_group(
        &mut self,
        services: &mut Services,
        group_index: usize,
        version: Version,
    ) -> Result<(), Termination> {
        if self.kind != ConnectionKind::WebSocket {
            let subscription = &self.pending_groups[group_index].subscriptions[0];
            subscription.find_error(&services.engines, version).map_or(Ok(()), Err)?;
            let body = subscription.encode_rows(services, version)?;
            services.engines.subjects.check_encoded_bytes(body.len())?;
            if !self.is_streaming {
                return Err(Termination::Answered(services.engines.subjects.charge_bytes(self.id, body.into())));
            }
            self.send_event(services, &body, version);
            return Ok(());
        }
        if !self.active_subscriptions.is_empty() {
            self.send_update(services, version)?;
        }
        let mut group = self.pending_groups.remove(group_index);
        self.pending_groups.shrink_to_fit();
        services.merge_cache = std::mem::take(&mut group.prepared_merges);
        end_failed_subscriptions(services, &mut group.subscriptions, version);
        if group.subscriptions.is_empty() {
            return Ok(());
        }
        if group.suspension.is_none() {
            services.metrics.first_result_seconds.observe((services.now - group.requested_at).as_secs_f64());
        }
        let first_index = self.active_subscriptions.len();
        self.active_subscriptions.append(&mut group.subscriptions);
        self.version = Some(version);
        self.previous_version = None;
        self.report_version_age(services, version);
        append_results(
            services,
            self.id,
            &mut self.format,
            ResultsMessage::Subscribed,
            &mut self.active_subscriptions[first_index..],
            version,
        )
    }

    /// Sends an update if there is a reason for one and the frontiers allow it, and otherwise waits for them.
    fn try_update(
        &mut self,
        services: &mut Services,
        active: ReadableRange,
        version_limit: Version,
    ) -> Result<bool, Termination> {
        let has_subscriptions = !self.active_subscriptions.is_empty();
        let frontier = if has_subscriptions { Some(active.upper) } else { services.engines.get_highest_frontier() };
        // If every view has failed, there is no frontier.
        let frontier =
            frontier.map(|upper| if upper == VERSION_MAX { services.skip_discarded(active.lower) } else { upper });
        let cursors = self.active_subscriptions.iter().flat_map(Subscription::list_cursors);
        let reachable =
            frontier.map(|frontier| services.engines.lower_below_gaps(cursors.clone(), frontier.min(version_limit)));
        let is_empty_update_due = std::mem::take(&mut self.is_empty_update_due) && reachable > self.version;
        let fork =
            self.version.map(|version| services.skip_discarded(version)).filter(|&fork| Some(fork) > self.version);
        let urgent_goal = [self.sync_versions.first().copied(), fork].into_iter().flatten().min();
        let is_due = |goal: Option<Version>| goal.is_some() && goal <= reachable;

        if let Some(version) = reachable.filter(|&version| version >= active.lower)
            && services.skip_discarded(version) == version
        {
            if is_due(urgent_goal)
                || (is_due(active.next_change) && services.now >= self.next_update_at)
                || is_empty_update_due
            {
                self.send_update(services, version)?;
                return Ok(true);
            }
            if is_due(active.next_change) {
                services.timers.insert((self.next_update_at, self.id));
                return Ok(false);
            }
        }
        if let Some(goal) = [urgent_goal, active.next_change].into_iter().flatten().min() {
            let goal = goal.max(active.lower).max(reachable.unwrap_or(goal));
            let goal = services.skip_discarded(services.engines.raise_above_gaps(cursors, goal));
            if has_subscriptions {
                wait_for_cursors(&mut services.engines, &self.active_subscriptions, goal, &mut self.waits);
            } else if Some(goal) > frontier {
                self.waits.extend(services.engines.links.wait_for_any_link(self.id, goal));
            }
        }
        Ok(false)
    }

    /// Brings the active subscriptions to `version`. At the connection's own version it can only end subscriptions.
    fn send_update(&mut self, services: &mut Services, version: Version) -> Result<(), Termination> {
        if self.kind == ConnectionKind::EventStream {
            return self.advance_event_stream(services, version);
        }
        end_failed_subscriptions(services, &mut self.active_subscriptions, version);
        if Some(version) <= self.version {
            for subscription in &mut self.active_subscriptions {
                subscription.consume_changes(&mut services.engines, version);
            }
            return Ok(());
        }
        self.version = Some(version);
        self.next_update_at = services.now + services.config.get_update_interval();
        self.reset_at = None;
        self.report_version_age(services, version);
        self.schedule_empty_update(services.now);
        let Self { id, format, active_subscriptions, .. } = self;
        append_results(services, *id, format, ResultsMessage::Update, active_subscriptions, version)
    }
}

impl PendingGroup {
    /// Returns false once every large merge of an answer at `version` is prepared.
    fn prepare_next_merge(
        &mut self,
        services: &Services,
        connection: ConnectionId,
        version: Version,
    ) -> Result<bool, DecodeError> {
        for subscription in &self.subscriptions {
            if subscription.prepare_merge(services, &mut self.prepared_merges, connection, version)? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// Returns `None` while some cursor is detached. Suspended cursors fetch again once the others have caught up with
/// the version at which they were suspended; any earlier, their deltas would only accumulate again.
fn find_readable_range(
    engines: &mut Engines,
    subscriptions: &[Subscription],
    waits: &mut Vec<Wait>,
) -> Result<Option<ReadableRange>, Termination> {
    let binding_versions = subscriptions.iter().map(|subscription| subscription.binding_version);
    let lower = binding_versions.fold(engines.log.known_history_start, Version::max);
    let mut range = ReadableRange { lower, upper: VERSION_MAX, next_change: None, reset_bytes: 0 };
    let (mut is_fetching, mut suspended_since) = (false, None);
    for cursor in subscriptions.iter().flat_map(Subscription::list_cursors) {
        match engines.get_cursor_status(cursor) {
            CursorStatus::Readable { lower, upper, next_change, reset_bytes } => {
                range.reset_bytes += reset_bytes;
                range.lower = range.lower.max(lower);
                range.upper = range.upper.min(upper);
                range.next_change = [range.next_change, next_change].into_iter().flatten().min();
            }
            CursorStatus::Fetching => is_fetching = true,
            CursorStatus::Suspended { since } => suspended_since = suspended_since.max(Some(since)),
            CursorStatus::Diverged => return Err(Termination::Reconnect("the log lacks the connection's version")),
        }
    }
    match suspended_since {
        _ if is_fetching => {}
        None => return Ok(Some(range)),
        Some(version) if range.upper < version => wait_for_cursors(engines, subscriptions, version, waits),
        Some(_) => subscriptions.iter().flat_map(Subscription::list_cursors).for_each(|id| engines.resume_cursor(id)),
    }
    Ok(None)
}

fn wait_for_cursors(engines: &mut Engines, subscriptions: &[Subscription], version: Version, waits: &mut Vec<Wait>) {
    for cursor in subscriptions.iter().flat_map(Subscription::list_cursors) {
        if matches!(engines.get_cursor_status(cursor), CursorStatus::Readable { upper, .. } if upper < version) {
            waits.extend(engines.wait_for_cursor(cursor, version));
        }
    }
}

fn end_failed_subscriptions(services: &mut Services, subscriptions: &mut Vec<Subscription>, version: Version) {
    subscriptions.retain(|subscription| !subscription.end_if_failed(services, version));
}

fn append_results(
    services: &mut Services,
    connection: ConnectionId,
    format: &mut MessageFormat,
    message: ResultsMessage,
    subscriptions: &mut [Subscription],
    version: Version,
) -> Result<(), Termination> {
    services.output.start_results(format, message, version);
    for subscription in subscriptions {
        subscription.append_result(services, connection, format, message, version)?;
        services.engines.subjects.check_encoded_bytes(services.output.get_encoded_bytes())?;
        subscription.consume_changes(&mut services.engines, version);
    }
    services.output.finish_results(format);
    Ok(())
}
