//! The links to the log servers, and the choice of whom to ask.

use std::time::{Duration, Instant};

use livejoin_cluster::{Environment, LinkId};
use livejoin_protocol::Address;
use livejoin_protocol::reader::{Batch, HEARTBEAT_INTERVAL, ReaderRequest};

const SILENCE_TIMEOUT: Duration = HEARTBEAT_INTERVAL.saturating_mul(5);
/// A server that has not reached a record this long after another server reported it is behind.
const LAG_TIMEOUT: Duration = HEARTBEAT_INTERVAL.saturating_mul(2);
/// Replaces `LAG_TIMEOUT` after `LogReader::prefer_throughput`.
const THROUGHPUT_LAG_TIMEOUT: Duration = Duration::from_secs(5);
const RECONNECT_DELAY: Duration = Duration::from_millis(100);

#[derive(Clone, Copy)]
struct Link {
    id: LinkId,
    heard_at: Instant,
}

#[derive(Clone, Copy)]
struct Report {
    applied_index: u64,
    is_in_contact: bool,
}

#[derive(Default)]
struct Server {
    address: Address,
    /// Carries records and parts.
    live_link: Option<Link>,
    /// Carries snapshots, so that parts never queue behind them. Open only while loads are in flight.
    load_link: Option<Link>,
    /// The newest report on `live_link`.
    report: Option<Report>,
    /// A record index that another server has applied and this one has not, and when that was noticed.
    lag: Option<(u64, Instant)>,
    reconnect_at: Option<Instant>,
    is_healthy: bool,
}

pub(crate) struct Servers {
    servers: Vec<Server>,
    /// Spreads readers over the servers.
    rotation: usize,
}

impl Servers {
    pub fn new(addresses: &[Address], rotation: usize) -> Self {
        let servers = addresses.iter().map(|address| Server { address: address.clone(), ..Server::default() });
        Self { servers: servers.collect(), rotation }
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
        self.servers.iter().position(|server| server.get_links().any(|candidate| candidate.id == link))
    }

    pub fn record_message(&mut self, index: usize, link: LinkId, batch: Option<&Batch>, now: Instant) {
        let server = &mut self.servers[index];
        if let Some(live_link) = server.live_link.as_mut().filter(|live_link| live_link.id == link) {
            live_link.heard_at = now;
            if let Some(&Batch { applied_index, is_in_contact, .. }) = batch {
                server.report = Some(Report { applied_index, is_in_contact });
            }
        } else if let Some(load_link) = &mut server.load_link {
            load_link.heard_at = now;
        }
    }

    /// Reconnects where due, and reevaluates which servers are in contact with the leader and not behind.
    pub fn update_health(&mut self, environment: &mut dyn Environment, prefers_throughput: bool) {
        let lag_timeout = if prefers_throughput { THROUGHPUT_LAG_TIMEOUT } else { LAG_TIMEOUT };
        let now = environment.get_time();
        let reports = self.servers.iter().filter_map(|server| server.report.filter(|report| report.is_in_contact));
        let newest_index = reports.map(|report| report.applied_index).max().unwrap_or(0);
        for server in &mut self.servers {
            if server.live_link.is_none() && server.reconnect_at.is_none_or(|time| time <= now) {
                let id = environment.open_link(&server.address);
                // Any request starts the server's heartbeats.
                environment.send_message(id, ReaderRequest::PushParts { streams: Vec::new(), after_index: 0 }.into());
                server.live_link = Some(Link { id, heard_at: now });
            }
            let Some(report) = server.report else { continue };
            if server.lag.is_none_or(|(index, _)| index <= report.applied_index) {
                server.lag = (report.applied_index < newest_index).then_some((newest_index, now));
            }
            server.is_healthy = report.is_in_contact && server.lag.is_none_or(|(_, since)| now < since + lag_timeout);
        }
    }

    pub fn is_silent(&self, index: usize, now: Instant) -> bool {
        self.servers[index].get_links().any(|link| link.heard_at + SILENCE_TIMEOUT <= now)
    }

    pub fn is_healthy(&self, index: usize) -> bool {
        self.servers[index].is_healthy
    }

    /// Returns the newest record that the server reported on its current link.
    pub fn get_applied_index(&self, index: usize) -> Option<u64> {
        self.servers[index].report.map(|report| report.applied_index)
    }

    /// Returns the first healthy candidate in this reader's order of preference, or `None` while a preferred one has
    /// yet to answer its first connection attempt. Without that wait, all readers would pick the quickest server.
    pub fn choose_server(&self, candidates: impl Iterator<Item = usize> + Clone, offset: usize) -> Option<usize> {
        let count = candidates.clone().count();
        let mut ordered = candidates.cycle().skip((self.rotation + offset) % count.max(1)).take(count);
        let is_untried = |server: &Server| server.report.is_none() && server.reconnect_at.is_none();
        ordered
            .find(|&index| self.is_healthy(index) || is_untried(&self.servers[index]))
            .filter(|&index| self.is_healthy(index))
    }

    pub fn send_request(&self, environment: &mut dyn Environment, index: usize, request: ReaderRequest) {
        if let Some(link) = self.servers[index].live_link {
            environment.send_message(link.id, request.into());
        }
    }

    pub fn send_load_request(&mut self, environment: &mut dyn Environment, index: usize, request: ReaderRequest) {
        let Server { address, load_link, .. } = &mut self.servers[index];
        let open_link = || Link { id: environment.open_link(address), heard_at: environment.get_time() };
        let link = *load_link.get_or_insert_with(open_link);
        environment.send_message(link.id, request.into());
    }

    pub fn close_load_links(&mut self, environment: &mut dyn Environment) {
        for link in self.servers.iter_mut().filter_map(|server| server.load_link.take()) {
            environment.close_link(link.id);
        }
    }

    pub fn disconnect(&mut self, environment: &mut dyn Environment, index: usize) {
        let server = &mut self.servers[index];
        server.get_links().for_each(|link| environment.close_link(link.id));
        let reconnect_at = Some(environment.get_time() + RECONNECT_DELAY);
        *server = Server { address: std::mem::take(&mut server.address), reconnect_at, ..Server::default() };
    }
}

impl Server {
    fn get_links(&self) -> impl Iterator<Item = Link> {
        self.live_link.into_iter().chain(self.load_link)
    }
}
