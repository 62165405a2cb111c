//! Ordered links with random delays between numbered nodes. A blocked direction holds its messages, as TCP does.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use livejoin_cluster::{Environment, LinkId};
use livejoin_protocol::{Address, Message};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

/// One direction of a link. `None` in its queue reports the close.
struct Channel {
    sender: usize,
    recipient: usize,
    queue: VecDeque<(Instant, Option<Message>)>,
}

pub struct Network {
    pub now: Instant,
    pub random: StdRng,
    /// Pairs of sender and recipient.
    pub blocked: BTreeSet<(usize, usize)>,
    pub down_nodes: BTreeSet<usize>,
    /// By the recipient's id of the link. The ids of the two ends differ in the lowest bit.
    channels: BTreeMap<LinkId, Channel>,
    link_count: u64,
}

fn get_other_end(link: LinkId) -> LinkId {
    LinkId(link.0 ^ 1)
}

impl Network {
    pub fn new(seed: u64) -> Self {
        let (blocked, down_nodes, channels) = Default::default();
        Self { now: Instant::now(), random: StdRng::seed_from_u64(seed), blocked, down_nodes, channels, link_count: 0 }
    }

    fn enqueue_message(&mut self, recipient_link: LinkId, message: Option<Message>) {
        let delay_ms_max = if self.random.random_ratio(1, 200) { 80 } else { 3 };
        let arrival = self.now + Duration::from_millis(self.random.random_range(0..delay_ms_max));
        if let Some(channel) = self.channels.get_mut(&recipient_link) {
            channel.queue.push_back((arrival, message));
        }
    }

    /// Closes the end `link`. What it has sent may still arrive.
    fn close_end(&mut self, link: LinkId) {
        if self.channels.remove(&link).is_some() {
            self.enqueue_message(get_other_end(link), None);
        }
    }

    pub fn disconnect_node(&mut self, node: usize) {
        let links = self.channels.iter().filter(|(_, channel)| channel.recipient == node).map(|(link, _)| *link);
        links.collect::<Vec<_>>().into_iter().for_each(|link| self.close_end(link));
    }

    pub fn break_random_link(&mut self) {
        let index = self.random.random_range(0..self.channels.len().max(1));
        if let Some(&link) = self.channels.keys().nth(index) {
            for end in [link, get_other_end(link)] {
                self.channels.entry(end).and_modify(|channel| channel.queue = [(self.now, None)].into());
            }
        }
    }

    pub fn receive_message(&mut self, node: usize) -> Option<(LinkId, Option<Message>)> {
        let (&link, channel) = self.channels.iter_mut().find(|(_, channel)| {
            channel.recipient == node
                && channel.queue.front().is_some_and(|(arrival, _)| *arrival <= self.now)
                && !self.blocked.contains(&(channel.sender, node))
        })?;
        let (_, message) = channel.queue.pop_front()?;
        if message.is_none() {
            self.channels.remove(&link);
        }
        Some((link, message))
    }
}

/// The environment of one node. A server's address is its node number.
pub struct Endpoint<'a> {
    pub network: &'a mut Network,
    pub node: usize,
}

impl Environment for Endpoint<'_> {
    fn get_time(&self) -> Instant {
        self.network.now
    }

    fn get_unix_time_us(&self) -> u64 {
        0
    }

    fn open_link(&mut self, address: &Address) -> LinkId {
        let (network, peer) = (&mut *self.network, address.parse().unwrap());
        network.link_count += 1;
        let link = LinkId(2 * network.link_count);
        for (end, sender, recipient) in [(link, peer, self.node), (get_other_end(link), self.node, peer)] {
            network.channels.insert(end, Channel { sender, recipient, queue: VecDeque::new() });
        }
        if network.down_nodes.contains(&peer) {
            network.close_end(get_other_end(link));
        }
        link
    }

    fn send_message(&mut self, link: LinkId, message: Message) {
        if self.network.channels.contains_key(&link) {
            self.network.enqueue_message(get_other_end(link), Some(message));
        }
    }

    fn close_link(&mut self, link: LinkId) {
        self.network.close_end(link);
    }

    /// Counts every message as large, so that pacing is exercised.
    fn get_queued_bytes(&self, link: LinkId) -> usize {
        self.network.channels.get(&get_other_end(link)).map_or(0, |channel| channel.queue.len() << 19)
    }
}
