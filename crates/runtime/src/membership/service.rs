//! The sockets and timers of membership, on the node's thread.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use livejoin_cluster::{Member, Role};
use livejoin_monitor::NodeStarts;
use livejoin_protocol::Address;
use livejoin_protocol::versioning::{Incompatibility, ProtocolRange, run_with_version};
use rand::seq::SliceRandom;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UdpSocket;
use tokio::sync::Notify;

use super::gossip::{DATAGRAM_BYTES_MAX, Entry, Gossip};
use super::identity::{Identity, NodeState, encode_value};
use super::view::{EngineView, get_sync_interval};
use crate::NodeOptions;
use crate::report::request_report;
use crate::transport::{Authenticator, HandshakeError, Purpose, Session};

const TAG_BYTES: usize = blake3::OUT_LEN;
const SYNC_TIMEOUT: Duration = Duration::from_secs(3);
const SYNC_MESSAGE_BYTES_MAX: u32 = 16 << 20;
/// A starting node syncs with this many seeds at once, since one may be paused or have just restarted itself.
const INITIAL_SEED_COUNT: usize = 3;
const INITIAL_RETRY_DELAY: Duration = Duration::from_millis(50);
const INHERITANCE_RETRY_DELAY: Duration = Duration::from_secs(1);
const UNREACHABLE_WARNING_INTERVAL: Duration = Duration::from_secs(10);
/// The most datagrams that are handled before other tasks run.
const DATAGRAM_BATCH_COUNT_MAX: usize = 64;

pub(crate) struct MemberList {
    pub live_nodes: Vec<Identity>,
    /// By name.
    pub starts: BTreeMap<String, NodeStarts>,
    pub failed_node_roles: BTreeMap<String, Role>,
}

pub(crate) struct MembershipService {
    gossip: RefCell<Gossip>,
    view: RefCell<EngineView>,
    socket: UdpSocket,
    datagram_key: [u8; 32],
    authenticator: Authenticator,
    seeds: Vec<Address>,
    poll_request: Notify,
}

impl MembershipService {
    pub fn new(options: &NodeOptions, identity: Identity, socket: UdpSocket, authenticator: Authenticator) -> Self {
        Self {
            gossip: RefCell::new(Gossip::new(identity, ProtocolRange::get_supported(), rand::random())),
            view: RefCell::default(),
            socket,
            datagram_key: options.cluster_secret.derive_key("livejoin gossip"),
            authenticator,
            seeds: options.log_servers.clone(),
            poll_request: Notify::new(),
        }
    }

    pub fn list_members(&self) -> MemberList {
        let gossip = self.gossip.borrow();
        let mut starts = gossip.get_start_history().list_starts(Instant::now());
        let Identity { name, start_unix_time_us, .. } = gossip.get_identity();
        starts.insert(
            name.clone(),
            NodeStarts { start_unix_time_ms: start_unix_time_us / 1000, restart_count: 0, has_failed: false },
        );
        let failed_node_roles = gossip.get_start_history().list_failed_roles();
        MemberList { live_nodes: gossip.list_live_nodes().cloned().collect(), starts, failed_node_roles }
    }

    pub fn list_other_nodes(&self) -> Vec<Identity> {
        let gossip = self.gossip.borrow();
        gossip.list_live_nodes().filter(|node| node.id != gossip.get_identity().id).cloned().collect()
    }

    /// Includes this node, if it is a gateway.
    pub fn list_gateways(&self) -> Vec<livejoin_cluster::GatewayMember> {
        super::view::list_gateways(&self.gossip.borrow())
    }

    pub fn set_public_host(&self, public_host: Option<String>) {
        self.update_gossip(|gossip| gossip.set_public_host(public_host));
    }

    pub fn get_state(&self) -> NodeState {
        self.gossip.borrow().get_identity().state
    }

    pub fn set_state(&self, state: NodeState) {
        self.update_gossip(|gossip| gossip.set_state(state));
    }

    /// Tells a few peers at once, which spares the cluster the failure detection.
    pub fn leave_cluster(&self) {
        self.update_gossip(Gossip::leave_cluster);
    }

    fn update_gossip<T>(&self, function: impl FnOnce(&mut Gossip) -> T) -> T {
        let gossip = &mut *self.gossip.borrow_mut();
        let result = function(gossip);
        self.send_datagrams(gossip);
        self.poll_request.notify_one();
        result
    }

    /// Runs SWIM forever, and calls `handle_members` with each new list of engines.
    pub async fn run_gossip(&self, mut handle_members: impl FnMut(&[Member])) {
        loop {
            let deadline = self.poll_gossip(&mut handle_members).unwrap_or_else(|| Instant::now() + SYNC_TIMEOUT);
            tokio::select! {
                _ = self.socket.readable() => {}
                () = self.poll_request.notified() => {}
                () = tokio::time::sleep_until(deadline.into()) => {}
            }
        }
    }

    fn poll_gossip(&self, handle_members: &mut impl FnMut(&[Member])) -> Option<Instant> {
        let (gossip, view) = (&mut *self.gossip.borrow_mut(), &mut *self.view.borrow_mut());
        // Datagrams come before timers, so that a pause of this process does not time out an answered probe.
        let mut buffer = [0; DATAGRAM_BYTES_MAX + TAG_BYTES];
        for _ in 0..DATAGRAM_BATCH_COUNT_MAX {
            let Ok((length, source)) = self.socket.try_recv_from(&mut buffer) else { break };
            match buffer[..length].split_last_chunk::<TAG_BYTES>() {
                Some((datagram, tag)) if blake3::keyed_hash(&self.datagram_key, datagram) == *tag => {
                    gossip.handle_datagram(datagram)
                }
                _ => tracing::debug!(%source, "dropped a datagram with an invalid authentication tag"),
            }
        }
        let now = Instant::now();
        gossip.poll(now);
        if let Some(members) = view.poll(now, gossip) {
            handle_members(members);
        }
        let deadline = gossip.poll(now).into_iter().chain(view.get_deadline()).min();
        self.send_datagrams(gossip);
        deadline
    }

    fn send_datagrams(&self, gossip: &mut Gossip) {
        while let Some((destination, datagram)) = gossip.poll_datagram() {
            let tag = blake3::keyed_hash(&self.datagram_key, &datagram);
            if let Err(error) = self.socket.try_send_to(&[&datagram, &tag.as_bytes()[..]].concat(), destination) {
                tracing::debug!(%destination, %error, "cannot send a datagram");
            }
        }
    }

    /// Syncs with the seeds until one proves that this node is too old for the cluster version.
    pub async fn run_syncs(&self) -> anyhow::Result<Infallible> {
        let mut seeds = self.seeds.clone();
        seeds.shuffle(&mut rand::rng());
        self.join_cluster(&mut seeds).await?;
        let inherit_failures = async {
            while let Err(error) = self.inherit_failures().await {
                tracing::debug!("cannot inherit the failed nodes: {error:#}");
                tokio::time::sleep(INHERITANCE_RETRY_DELAY).await;
            }
            Ok(())
        };
        Ok(tokio::try_join!(self.repeat_syncs(seeds), inherit_failures)?.0)
    }

    async fn repeat_syncs(&self, mut seeds: Vec<Address>) -> anyhow::Result<Infallible> {
        let mut was_different = true;
        loop {
            let seed = &seeds[0];
            let interval = get_sync_interval(self.gossip.borrow().get_node_count(), was_different);
            tokio::time::sleep(interval.mul_f64(rand::random_range(0.75..1.25))).await;
            match self.sync_with_seed(seed).await {
                Ok(is_different) => was_different = is_different,
                Err(error) if is_node_too_old(&error) => return Err(error),
                Err(error) => tracing::debug!(seed, "membership sync failed: {error:#}"),
            }
            seeds.rotate_left(1);
        }
    }

    async fn join_cluster(&self, seeds: &mut [Address]) -> anyhow::Result<()> {
        let mut warning_time = Instant::now() + UNREACHABLE_WARNING_INTERVAL / 5;
        let mut retry_delay = INITIAL_RETRY_DELAY;
        loop {
            let syncs = seeds.iter().take(INITIAL_SEED_COUNT).map(|seed| self.sync_with_seed(seed));
            let mut results = futures_util::future::join_all(syncs).await;
            if let Some(index) = results.iter().position(|result| result.as_ref().is_err_and(is_node_too_old)) {
                return results.swap_remove(index).map(drop);
            }
            if results.iter().any(Result::is_ok) {
                return Ok(());
            }
            if let Some(Err(error)) = results.first().filter(|_| Instant::now() >= warning_time) {
                tracing::warn!(log_server = seeds[0], "cannot join the cluster: {error:#}");
                warning_time = Instant::now() + UNREACHABLE_WARNING_INTERVAL;
            }
            seeds.rotate_left(1);
            tokio::time::sleep(retry_delay).await;
            retry_delay = retry_delay.mul_f64(1.5).min(Duration::from_secs(1));
        }
    }

    /// Copies the failed nodes from the log server that has run longest, or else from such a member. A rolling restart
    /// would otherwise forget them.
    async fn inherit_failures(&self) -> anyhow::Result<()> {
        let peer =
            self.list_other_nodes().into_iter().min_by_key(|node| (node.role != Role::Log, node.start_unix_time_us));
        let address = peer.context("this node has no peer")?.address.to_string();
        // The peer must know each replacement that this node knows.
        self.sync_with_seed(&address).await?;
        let fetch_report = async |mut session: Session| request_report(&mut session.connection).await;
        let report = self.authenticator.run_exchange(&address, Purpose::Reports, SYNC_TIMEOUT, fetch_report).await?;
        let find_role = |name| serde_json::from_value(report.failed_node_roles.get(name)?.as_str().into()).ok();
        let failures = report.failed_nodes.iter().map(|name| (name.clone(), find_role(name)));
        self.update_gossip(|gossip| gossip.inherit_failures(Instant::now(), failures));
        Ok(())
    }

    /// Returns whether the two lists differed.
    async fn sync_with_seed(&self, seed: &str) -> anyhow::Result<bool> {
        let exchange_lists = async |mut session: Session| {
            self.adopt_cluster_version(&session);
            let request = self.update_gossip(|gossip| (gossip.get_identity().clone(), gossip.compute_digest()));
            send_value(&mut session, &request).await?;
            let answer: Option<Vec<Entry>> = receive_value(&mut session).await?;
            let missing =
                answer.map(|entries| self.update_gossip(|gossip| gossip.merge_seed_entries(Instant::now(), entries)));
            self.view.borrow_mut().handle_sync(Instant::now());
            self.poll_request.notify_one();
            let Some(missing) = missing else { return Ok(false) };
            send_value(&mut session, &missing).await?;
            Ok(true)
        };
        self.authenticator.run_exchange(seed, Purpose::MembershipSync, SYNC_TIMEOUT, exchange_lists).await
    }

    /// The seed's side of `sync_with_seed`.
    pub async fn serve_sync(&self, mut session: Session) -> anyhow::Result<()> {
        self.adopt_cluster_version(&session);
        let exchange_lists = async {
            let (client, digest) = receive_value(&mut session).await?;
            let answer = self.update_gossip(|gossip| gossip.answer_sync(client, digest));
            send_value(&mut session, &answer).await?;
            if answer.is_some() {
                let missing = receive_value(&mut session).await?;
                self.update_gossip(|gossip| gossip.merge_missing_entries(missing));
            }
            Ok(())
        };
        tokio::time::timeout(SYNC_TIMEOUT, exchange_lists).await.context("timed out")?
    }

    fn adopt_cluster_version(&self, session: &Session) {
        if let Some(version) = session.cluster_version {
            self.update_gossip(|gossip| gossip.set_version(version));
        }
    }
}

fn is_node_too_old(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(HandshakeError::Incompatible(Incompatibility::NodeTooOld { .. })))
}

async fn send_value(session: &mut Session, value: &impl Serialize) -> anyhow::Result<()> {
    let Session { connection, link_version, .. } = session;
    let payload = encode_value(value, *link_version);
    connection.write_all(&[&u32::try_from(payload.len())?.to_le_bytes()[..], &payload].concat()).await?;
    Ok(connection.flush().await?)
}

async fn receive_value<T: DeserializeOwned>(session: &mut Session) -> anyhow::Result<T> {
    let Session { connection, link_version, .. } = session;
    let length = connection.read_u32_le().await?;
    ensure!(
        length <= SYNC_MESSAGE_BYTES_MAX,
        "message of {length} bytes exceeds the limit of {SYNC_MESSAGE_BYTES_MAX}"
    );
    let mut payload = vec![0; length as usize];
    connection.read_exact(&mut payload).await?;
    Ok(run_with_version(*link_version, || postcard::from_bytes_exact(&payload))?)
}
