//! The links to the log servers, and the choice of whom to ask.

use std::time::{Duration, Instant};

use livejoin_cluster::{Environment, LinkHealth, LinkId, LinkKind, LinkStatus, RECONNECT_DELAY};
use livejoin_progress::Version;
use livejoin_protocol::Address;
use livejoin_protocol::attestation::WriterStatus;
use livejoin_protocol::reader::{FeedBatch, ReaderRequest};
use livejoin_protocol::record::{LogId, LogIdentity, is_log_corroborated};
use livejoin_protocol::timing::{FEED_HEARTBEAT_INTERVAL, FEED_LAG_TIMEOUT, FOLLOWER_REPORT_TIMEOUT, LAG_THRESHOLD};

use crate::comparison::{LinkProgress, LinkRole, Transfer};

/// Leaving a server restarts the load of each of its unfinished streams, and one stream can take minutes. So after
/// `LogReader::prefer_throughput`, the silence timeout grows by one part in this many of the time for which the server has been loading.
const LOAD_DURATION_DIVISOR: u32 = 10;
/// Replaces `FEED_LAG_TIMEOUT` after `LogReader::prefer_throughput`.
const THROUGHPUT_LAG_TIMEOUT: Duration = Duration::from_secs(5);
/// A server that was left for its lag or silence is chosen last for this long. On a new link it seems healthy at first.
const AVOIDANCE_PERIOD: Duration = Duration::from_secs(10);

#[derive(Clone, Copy)]
struct Report {
    applied_index: u64,
    is_in_contact: bool,
    is_leader: bool,
    writer_status: Option<WriterStatus>,
    received_at: Instant,
}

/// A record that another server has applied and this one has not.
#[derive(Clone, Copy)]
struct Lag {
    record_index: u64,
    noticed_at: Instant,
    /// Of the live link, at `noticed_at`.
    progress: LinkProgress,
    /// Whether it has outlasted the lag timeout.
    is_overdue: bool,
}

#[derive(Default)]
struct Server {
    address: Address,
    /// Whether `address` has changed since the last link closed.
    is_address_new: bool,
    /// Carries records and parts.
    live_link: Option<LinkHealth>,
    /// Carries snapshots, so that parts never queue behind them. Open only while loads are in flight.
    load_link: Option<LinkHealth>,
    live_progress: LinkProgress,
    load_progress: LinkProgress,
    /// When `load_link` was opened.
    load_started_at: Option<Instant>,
    /// Added to the timeouts of both links.
    silence_extension: Duration,
    /// What the server has reported on its current links.
    identity: Option<LogIdentity>,
    /// The newest report on `live_link`.
    report: Option<Report>,
    lag: Option<Lag>,
    reconnect_at: Option<Instant>,
    /// Whether `live_link` is overdue without any message.
    is_handshake_overdue: bool,
    /// A server that is behind stays healthy while bytes arrive, since its reports may be queued behind them.
    is_healthy: bool,
    /// Whether it is healthy, and not behind by more than `LAG_THRESHOLD` or the lag timeout.
    is_current: bool,
    /// Renewed while the server is silent, or unhealthy because of its lag.
    avoided_until: Option<Instant>,
    /// When its sample was not faster than another server, within `AVOIDANCE_PERIOD`.
    failed_sample_at: Option<Instant>,
}

pub(crate) struct Servers {
    servers: Vec<Server>,
    /// The log that the reader follows, or is about to. A server of another log is never healthy.
    log_id: Option<LogId>,
    /// The Unix time in microseconds since which the reader has followed that log.
    followed_since_us: Option<u64>,
    /// Spreads readers over the servers.
    rotation: usize,
    are_loads_paused: bool,
    health_updated_at: Option<Instant>,
    /// When any server was first healthy.
    first_healthy_at: Option<Instant>,
    /// Whether that is less than `FOLLOWER_REPORT_TIMEOUT` ago.
    is_awaiting_followers: bool,
}

impl Servers {
    pub fn new(addresses: &[Address], rotation: usize) -> Self {
        let servers = addresses.iter().map(|address| Server { address: address.clone(), ..Server::default() });
        Self {
            servers: servers.collect(),
            log_id: None,
            followed_since_us: None,
            rotation,
            are_loads_paused: false,
            health_updated_at: None,
            first_healthy_at: None,
            is_awaiting_followers: true,
        }
    }

    /// Starts over with `addresses`, except that an avoided server stays avoided. Must follow `disconnect` of every server.
    pub fn replace_addresses(&mut self, addresses: &[Address]) {
        let previous = std::mem::replace(self, Self::new(addresses, self.rotation));
        for server in &mut self.servers {
            let previous_server = previous.servers.iter().find(|other| other.address == server.address);
            server.avoided_until = previous_server.and_then(|other| other.avoided_until);
        }
    }

    pub fn get_count(&self) -> usize {
        self.servers.len()
    }

    pub fn get_address(&self, index: usize) -> &Address {
        &self.servers[index].address
    }

    pub fn has_addresses(&self, addresses: &[Address]) -> bool {
        self.servers.iter().map(|server| &server.address).eq(addresses)
    }

    pub fn find_server(&self, link: LinkId) -> Option<usize> {
        self.servers.iter().position(|server| server.get_links().any(|candidate| candidate.get_id() == link))
    }

    pub fn record_message(&mut self, index: usize, link: LinkId, batch: Option<&FeedBatch>, now: Instant) {
        let server = &mut self.servers[index];
        if let Some(live_link) = server.live_link.as_mut().filter(|live_link| live_link.get_id() == link) {
            live_link.record_message(now);
            if let Some(&FeedBatch { applied_index, is_in_contact, is_leader, writer_status, .. }) = batch {
                server.report =
                    Some(Report { applied_index, is_in_contact, is_leader, writer_status, received_at: now });
            }
        } else if let Some(load_link) = &mut server.load_link {
            load_link.record_message(now);
        }
    }

    /// Returns the status of the highest epoch in the newest reports of the chosen log's servers.
    pub fn get_writer_status(&self) -> Option<WriterStatus> {
        let reports =
            self.servers.iter().filter(|server| server.has_log(self.log_id)).filter_map(|server| server.report);
        reports
            .max_by_key(|report| (report.writer_status.map(|status| status.epoch), report.received_at))?
            .writer_status
    }

    pub fn get_log_id(&self) -> Option<LogId> {
        self.log_id
    }

    pub fn set_log_id(&mut self, log_id: LogId) {
        self.log_id = Some(log_id);
    }

    pub fn has_chosen_log(&self, index: usize) -> bool {
        self.servers[index].has_log(self.log_id)
    }

    /// Returns false if the server's two links have reached different logs, or if one has reached another server.
    pub fn record_identity(&mut self, index: usize, identity: LogIdentity) -> bool {
        let (server, log_id) = (&mut self.servers[index], identity.log_id);
        if identity.is_address_of_peer(&server.address) {
            tracing::warn!(
                server = server.address,
                reached_index = identity.server_index,
                "reached another log server"
            );
            return false;
        }
        if self.log_id.is_some_and(|chosen_id| chosen_id != log_id) {
            tracing::warn!(server = server.address, its_log_servers = ?identity.servers, "a server holds another log");
        }
        server.identity.replace(identity).is_none_or(|previous| previous.log_id == log_id)
    }

    /// Switches to a corroborated log that has a quorum, unless the current one has a quorum and as many servers.
    ///
    /// A log of one server cannot be corroborated. It is taken for a restore, and not for a server that was started with a
    /// wrong list or an earlier log, if it has an application and is newer than the current one. That holds for a timeline above
    /// `current_timeline`, and for a forked log whose position, which a restore sets to its time, is from after the current log was chosen.
    pub fn choose_log(&mut self, current_timeline: Option<u32>, unix_time_us: u64) {
        let followed_since_us =
            self.log_id.map_or(unix_time_us, |_| *self.followed_since_us.get_or_insert(unix_time_us));
        let is_newer = |identity: &LogIdentity| {
            identity.timeline > current_timeline
                || identity.timeline > Some(Version::INITIAL.timeline)
                    && (followed_since_us..unix_time_us).contains(&identity.position)
        };
        let is_restored = |log_id: LogId| {
            let mut identities = self.servers.iter().filter_map(|server| server.identity.as_ref());
            current_timeline.is_some()
                && identities.any(|it| it.log_id == log_id && it.servers.len() == 1 && is_newer(it))
        };
        let count_servers = |log_id: Option<LogId>| {
            let servers = self.servers.iter().filter(|server| server.has_log(log_id));
            let has_quorum = servers.clone().any(|server| server.report.is_some_and(|report| report.is_in_contact));
            if has_quorum { servers.count() } else { 0 }
        };
        let is_successor = |log_id: &LogId| {
            let count = count_servers(Some(*log_id));
            (is_log_corroborated(count, self.servers.len()) || is_restored(*log_id))
                && count > count_servers(self.log_id)
        };
        let log_ids = self.servers.iter().filter_map(|server| Some(server.identity.as_ref()?.log_id));
        let successor = log_ids.filter(|log_id| Some(*log_id) != self.log_id).find(is_successor);
        if successor.is_some() {
            self.log_id = successor;
            self.followed_since_us = Some(unix_time_us);
        }
    }

    /// Returns the index of a server for which the leader has another address, and that address. The leader itself may be
    /// the one that has moved. So without it, any healthy server can name the address of one that cannot be reached.
    pub fn find_moved_server(&self) -> Option<(usize, Address)> {
        let is_leader = |server: &&Server| server.report.is_some_and(|report| report.is_leader);
        let mut healthy_servers = self.servers.iter().filter(|server| server.is_healthy);
        let leader = healthy_servers.clone().find(is_leader);
        // Two servers can name different addresses, so each address gets one attempt.
        let is_unreachable =
            |server: &Server| server.is_handshake_overdue || (server.live_link.is_none() && !server.is_address_new);
        let find_other_address = |informant: &Server| {
            let addresses = &informant.identity.as_ref()?.servers;
            let index = (self.servers.iter().zip(addresses)).position(|(server, address)| {
                server.address != *address && (leader.is_some() || is_unreachable(server))
            })?;
            Some((index, addresses[index].clone()))
        };
        leader.map_or_else(|| healthy_servers.find_map(find_other_address), find_other_address)
    }

    /// Must follow `disconnect`.
    pub fn set_address(&mut self, index: usize, address: Address) {
        self.servers[index].address = address;
        self.servers[index].is_address_new = true;
    }

    /// Reconnects where due, and reevaluates which servers are in contact with the leader and not behind.
    pub fn update_health(&mut self, environment: &mut dyn Environment, prefers_throughput: bool) {
        let lag_timeout = if prefers_throughput { THROUGHPUT_LAG_TIMEOUT } else { FEED_LAG_TIMEOUT };
        let now = environment.get_time();
        let newest_index = self.get_newest_reported_index();
        // A longer interval is a pause of the reader itself.
        let elapsed = (now - self.health_updated_at.replace(now).unwrap_or(now)).min(FEED_HEARTBEAT_INTERVAL);
        for server in &mut self.servers {
            if server.live_link.is_none() && server.reconnect_at.is_none_or(|time| time <= now) {
                let id = environment.open_link(&server.address);
                // Any request starts the server's heartbeats.
                environment.send_message(id, ReaderRequest::PushParts { streams: Vec::new(), after_index: 0 }.into());
                server.live_link = Some(LinkHealth::new(id, LinkKind::LogFeed, now));
            }
            for link in server.live_link.iter_mut().chain(&mut server.load_link) {
                link.observe_transport(environment);
            }
            server.live_progress = update_progress(environment, server.live_link, server.live_progress, elapsed);
            let load_elapsed = if self.are_loads_paused { Duration::ZERO } else { elapsed };
            server.load_progress = update_progress(environment, server.load_link, server.load_progress, load_elapsed);
            server.avoided_until.take_if(|time| *time <= now);
            server.failed_sample_at.take_if(|time| *time + AVOIDANCE_PERIOD <= now);
            let load_duration = server.load_started_at.filter(|_| prefers_throughput).map(|time| now - time);
            server.silence_extension = load_duration.unwrap_or_default() / LOAD_DURATION_DIVISOR;
            // A paused server accepts links too, so the choice of a server does not wait until its link expires.
            server.is_handshake_overdue = server
                .live_link
                .is_some_and(|link| !link.is_established() && link.get_status(now) >= LinkStatus::Overdue);
            if server.is_handshake_overdue || server.is_silent(now) {
                server.avoided_until = Some(now + AVOIDANCE_PERIOD);
            }
            let Some(report) = server.report else { continue };
            // Leaving a server for the reader's own backlog would discard its pushed parts, and fetching them costs more.
            if server.has_unread_input(environment)
                || server.lag.is_none_or(|lag| lag.record_index <= report.applied_index)
            {
                let lag = Lag {
                    record_index: newest_index,
                    noticed_at: now,
                    progress: server.live_progress,
                    is_overdue: false,
                };
                server.lag = (report.applied_index < newest_index).then_some(lag);
            }
            let lag_duration = server.lag.map_or(Duration::ZERO, |lag| now - lag.noticed_at);
            server.lag.iter_mut().for_each(|lag| lag.is_overdue = lag_duration >= lag_timeout);
            let is_behind = lag_duration >= lag_timeout && !server.is_receiving(environment);
            server.is_healthy = report.is_in_contact && !is_behind && server.has_log(self.log_id);
            server.is_current = server.is_healthy && lag_duration < lag_timeout.max(LAG_THRESHOLD);
            if is_behind && report.is_in_contact {
                server.avoided_until = Some(now + AVOIDANCE_PERIOD);
            }
        }
        if self.servers.iter().any(|server| server.is_healthy) {
            self.is_awaiting_followers = now < *self.first_healthy_at.get_or_insert(now) + FOLLOWER_REPORT_TIMEOUT;
        }
    }

    pub fn avoid_server(&mut self, index: usize, now: Instant) {
        self.servers[index].avoided_until = Some(now + AVOIDANCE_PERIOD);
    }

    pub fn is_silent(&self, index: usize, now: Instant) -> bool {
        self.servers[index].is_silent(now)
    }

    /// Returns whether the server is unhealthy, and another one is healthy.
    pub fn is_replaceable(&self, index: usize) -> bool {
        !self.is_healthy(index) && self.servers.iter().any(|other| other.is_healthy)
    }

    /// Returns the transfer behind which the server's reports have waited for longer than the lag timeout.
    pub fn find_overdue_lag(&self, index: usize) -> Option<Transfer> {
        let lag = self.servers[index].lag.filter(|lag| lag.is_overdue)?;
        Some(Transfer { server_index: index, role: LinkRole::Live, start: lag.progress, stream: None })
    }

    pub fn get_progress(&self, index: usize, role: LinkRole) -> LinkProgress {
        match role {
            LinkRole::Live => self.servers[index].live_progress,
            LinkRole::Load => self.servers[index].load_progress,
        }
    }

    pub fn record_sample(&mut self, index: usize, is_faster: bool, now: Instant) {
        let server = &mut self.servers[index];
        server.failed_sample_at = (!is_faster).then_some(now);
        server.avoided_until.take_if(|_| is_faster);
    }

    /// Returns whether the server's live link is delivering a queue: bytes arrive, and either they follow its newest
    /// report, or that report is behind another server's, or the reader has not read them all.
    pub fn is_congested(&self, environment: &dyn Environment, index: usize) -> bool {
        let Server { live_link: Some(link), report: Some(report), lag, .. } = self.servers[index] else { return false };
        environment.has_unread_input(link.get_id())
            || environment.is_receiving(link.get_id(), FEED_LAG_TIMEOUT)
                && (lag.is_some() || environment.get_partial_receive_time(link.get_id()) > Some(report.received_at))
    }

    pub fn is_healthy(&self, index: usize) -> bool {
        self.servers[index].is_healthy
    }

    pub fn is_current(&self, index: usize) -> bool {
        self.servers[index].is_current
    }

    /// Returns the newest record that any server of the chosen log reports while it is in contact with the leader, or 0.
    pub fn get_newest_reported_index(&self) -> u64 {
        let log_servers = self.servers.iter().filter(|server| server.has_log(self.log_id));
        let reports = log_servers.filter_map(|server| server.report.filter(|report| report.is_in_contact));
        reports.map(|report| report.applied_index).max().unwrap_or(0)
    }

    /// Returns the newest record that the server reported on its current link.
    pub fn get_applied_index(&self, index: usize) -> Option<u64> {
        self.servers[index].report.map(|report| report.applied_index)
    }

    /// Returns the first healthy candidate in this reader's order of preference, or `None` while a preferred one has
    /// yet to answer its first connection attempt. Without that wait, all readers would pick the quickest server.
    /// An avoided server is chosen only if no other is healthy, or for a retry, whose `offset` is above 0. Among the others,
    /// those with a failed sample come last, the most recent one at the end.
    pub fn choose_server(&self, candidates: impl Iterator<Item = usize> + Clone, offset: usize) -> Option<usize> {
        let count = candidates.clone().count();
        let ordered = candidates.cycle().skip((self.rotation + offset) % count.max(1)).take(count);
        ordered
            .filter(|&index| self.is_healthy(index) || self.servers[index].is_untried())
            .min_by_key(|&index| {
                let Server { avoided_until, failed_sample_at, .. } = self.servers[index];
                (offset == 0).then_some((avoided_until.is_some(), failed_sample_at))
            })
            .filter(|&index| self.is_healthy(index))
    }

    /// As `choose_server`, but leaves out the leader if another candidate is healthy and not avoided. The leader sends every
    /// entry to all others, and with three servers it is also the last to see a commit.
    pub fn choose_follower(&self, candidates: impl Iterator<Item = usize> + Clone) -> Option<usize> {
        let followers = candidates.clone().filter(|&index| {
            let server = &self.servers[index];
            server.avoided_until.is_none() && server.report.is_none_or(|report| !report.is_leader)
        });
        let is_expected =
            |server: &Server| server.is_untried() || (self.is_awaiting_followers && server.report.is_some());
        if followers.clone().any(|index| self.is_healthy(index) || is_expected(&self.servers[index])) {
            self.choose_server(followers, 0)
        } else {
            self.choose_server(candidates, 0)
        }
    }

    pub fn send_request(&self, environment: &mut dyn Environment, index: usize, request: ReaderRequest) {
        if let Some(link) = self.servers[index].live_link {
            environment.send_message(link.get_id(), request.into());
        }
    }

    pub fn send_load_request(&mut self, environment: &mut dyn Environment, index: usize, request: ReaderRequest) {
        let Server { address, load_link, load_started_at, .. } = &mut self.servers[index];
        load_started_at.get_or_insert(environment.get_time());
        let link = *load_link.get_or_insert_with(|| {
            let id = environment.open_link(address);
            if self.are_loads_paused {
                environment.send_message(id, ReaderRequest::PauseLoads { is_paused: true }.into());
            }
            LinkHealth::new(id, LinkKind::LogFeed, environment.get_time())
        });
        environment.send_message(link.get_id(), request.into());
    }

    pub fn are_loads_paused(&self) -> bool {
        self.are_loads_paused
    }

    pub fn set_loads_paused(&mut self, environment: &mut dyn Environment, is_paused: bool) {
        if std::mem::replace(&mut self.are_loads_paused, is_paused) != is_paused {
            for link in self.servers.iter().filter_map(|server| server.load_link) {
                environment.send_message(link.get_id(), ReaderRequest::PauseLoads { is_paused }.into());
            }
        }
    }

    pub fn close_load_link(&mut self, environment: &mut dyn Environment, index: usize) {
        let server = &mut self.servers[index];
        (server.load_started_at, server.load_progress) = (None, LinkProgress::default());
        server.load_link.take().into_iter().for_each(|link| environment.close_link(link.get_id()));
    }

    pub fn disconnect(&mut self, environment: &mut dyn Environment, index: usize) {
        let server = &mut self.servers[index];
        server.get_links().for_each(|link| environment.close_link(link.get_id()));
        let reconnect_at = Some(environment.get_time() + RECONNECT_DELAY);
        let address = std::mem::take(&mut server.address);
        let Server { avoided_until, failed_sample_at, .. } = *server;
        *server = Server { address, reconnect_at, avoided_until, failed_sample_at, ..Server::default() };
    }
}

/// Returns the counters of `link`, `elapsed` after `previous`.
fn update_progress(
    environment: &dyn Environment,
    link: Option<LinkHealth>,
    previous: LinkProgress,
    elapsed: Duration,
) -> LinkProgress {
    let Some(link) = link.map(|link| link.get_id()) else { return previous };
    let wait_duration = if environment.has_unread_input(link) { Duration::ZERO } else { elapsed };
    LinkProgress {
        received_bytes: environment.get_received_bytes(link),
        wait_duration: previous.wait_duration + wait_duration,
    }
}

impl Server {
    fn is_receiving(&self, environment: &dyn Environment) -> bool {
        self.live_link.is_some_and(|link| environment.is_receiving(link.get_id(), FEED_LAG_TIMEOUT))
    }

    fn has_unread_input(&self, environment: &dyn Environment) -> bool {
        self.live_link.is_some_and(|link| environment.has_unread_input(link.get_id()))
    }

    fn has_log(&self, log_id: Option<LogId>) -> bool {
        self.identity.as_ref().is_some_and(|identity| Some(identity.log_id) == log_id)
    }

    fn is_untried(&self) -> bool {
        self.report.is_none() && self.reconnect_at.is_none() && !self.is_handshake_overdue
    }

    fn is_silent(&self, now: Instant) -> bool {
        self.get_links().any(|link| link.get_status(now - self.silence_extension) == LinkStatus::Expired)
    }

    fn get_links(&self) -> impl Iterator<Item = LinkHealth> {
        self.live_link.into_iter().chain(self.load_link)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn avoid_a_slow_server_after_a_restart_of_the_feed() {
        let addresses = ["a", "b", "c"].map(Address::from);
        let mut servers = Servers::new(&addresses, 1);
        servers.servers[1].avoided_until = Some(Instant::now() + AVOIDANCE_PERIOD);
        servers.replace_addresses(&addresses);
        servers.servers.iter_mut().for_each(|server| server.is_healthy = true);
        assert_eq!(servers.choose_follower(0..addresses.len()), Some(2));
    }
}
