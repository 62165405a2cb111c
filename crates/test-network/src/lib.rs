//! Links and clocks of numbered nodes, in simulated time.
//!
//! Every message passes through the real frame codec. A link delivers in order unless `Conditions` lose, duplicate or
//! reorder a frame, which the codec's sequence check must then detect. A blocked direction holds its frames, as TCP does.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::{Duration, Instant};

use livejoin_cluster::{Environment, LinkId, Node};
use livejoin_protocol::frame::{DecodedFrame, FrameDecoder, FrameEncoder, FrameError};
use livejoin_protocol::{Address, Message};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The wall clock at the start.
const START_UNIX_TIME_US: u64 = 1_800_000_000_000_000;

/// The longest time until a node notices a lost last frame, or a peer that lost power.
const LINK_TIMEOUT: Duration = Duration::from_secs(3);

/// A frame up to this size arrives at once, as one TCP segment does.
const SEGMENT_BYTES: usize = 1460;

const DELAY_MIN: Duration = Duration::from_micros(50);
const LONG_DELAY_MAX: Duration = Duration::from_millis(150);

#[derive(Clone, Copy, Debug)]
pub struct Conditions {
    pub delay_max: Duration,
    /// The probability that a frame, and thereby all behind it, takes up to `LONG_DELAY_MAX`.
    pub long_delay_probability: f64,
    /// The probability that a frame is lost, duplicated or overtaken.
    pub frame_fault_probability: f64,
    /// `get_queued_bytes` reports this multiple of the bytes in transit, so that small messages exercise pacing.
    pub queued_bytes_factor: usize,
}

impl Default for Conditions {
    fn default() -> Self {
        let delay_max = Duration::from_millis(1);
        Self { delay_max, long_delay_probability: 0.0, frame_fault_probability: 0.0, queued_bytes_factor: 1 }
    }
}

/// Slows every link of one node, in both directions. Each link gets the whole rate, as an approximation of TCP's fairness.
#[derive(Clone, Copy, Debug)]
pub struct LinkLimits {
    pub bytes_per_second: u32,
    pub extra_delay: Duration,
}

/// The difference of a node's clocks from the simulated time.
#[derive(Clone, Copy, Default)]
pub struct ClockOffsets {
    pub monotonic: Duration,
    pub wall_us: i64,
}

/// One direction of a link.
#[derive(Default)]
struct Channel {
    sender: usize,
    recipient: usize,
    encoder: FrameEncoder,
    decoder: FrameDecoder,
    last_arrival: Duration,
    /// The periods in which `LinkLimits` make a frame arrive gradually, with its size.
    transfer_periods: VecDeque<(Range<Duration>, usize)>,
    /// The bytes of the delivered frames.
    received_bytes: usize,
    queued_bytes: usize,
    /// Whether the sender has asked for `queued_bytes`.
    is_watched: Cell<bool>,
}

#[derive(Clone)]
enum Packet {
    Frame(Vec<u8>),
    Duplicate(Vec<u8>),
    Close,
    /// The node's own queue on the link has drained.
    Drained,
}

/// Ordered by arrival time, and then by creation.
type Inbox = BTreeMap<(Duration, u64), (LinkId, Packet)>;

#[derive(Default)]
struct Port {
    inbox: Inbox,
    /// Packets that arrived from a blocked sender.
    held: Inbox,
    is_down: bool,
    link_limits: Option<LinkLimits>,
    clock_offsets: ClockOffsets,
}

pub struct SentMessage {
    pub sender: usize,
    pub recipient: usize,
    pub byte_count: usize,
    pub message: Message,
}

pub struct Network {
    pub now: Duration,
    pub random: StdRng,
    pub conditions: Conditions,
    /// If present, receives every message at the time it is sent.
    pub sent_messages: Option<Vec<SentMessage>>,
    /// By the node of an address: the node that new links to that address reach instead, as with outdated name resolution.
    pub redirections: BTreeMap<usize, usize>,
    pub duplicate_frame_count: u64,
    pub sequence_gap_count: u64,
    start: Instant,
    ports: Vec<Port>,
    /// Pairs of sender and recipient.
    blocked: BTreeSet<(usize, usize)>,
    /// By the recipient's id of the link. The ids of the two ends differ in the lowest bit.
    channels: BTreeMap<LinkId, Channel>,
    link_count: u64,
    packet_count: u64,
    trace_hash: u64,
}

pub fn get_address(node: usize) -> Address {
    format!("node:{node}")
}

fn get_other_end(link: LinkId) -> LinkId {
    LinkId(link.0 ^ 1)
}

impl Network {
    pub fn new(seed: u64, node_count: usize, conditions: Conditions) -> Self {
        Self {
            now: Duration::ZERO,
            random: StdRng::seed_from_u64(seed),
            conditions,
            sent_messages: None,
            redirections: BTreeMap::new(),
            duplicate_frame_count: 0,
            sequence_gap_count: 0,
            start: Instant::now(),
            ports: (0..node_count).map(|_| Port::default()).collect(),
            blocked: BTreeSet::new(),
            channels: BTreeMap::new(),
            link_count: 0,
            packet_count: 0,
            trace_hash: 0,
        }
    }

    pub fn get_endpoint(&mut self, node: usize) -> Endpoint<'_> {
        Endpoint { network: self, node }
    }

    pub fn get_clock_offsets_mut(&mut self, node: usize) -> &mut ClockOffsets {
        &mut self.ports[node].clock_offsets
    }

    /// Returns a hash of the time and the bytes of everything that was sent.
    pub fn get_trace_hash(&self) -> u64 {
        self.trace_hash
    }

    pub fn add_to_trace(&mut self, bytes: &[u8]) {
        self.trace_hash = xxh3_64_with_seed(bytes, self.trace_hash ^ self.now.as_nanos() as u64);
    }

    pub fn get_next_arrival(&self, node: usize) -> Option<Duration> {
        self.ports[node].inbox.first_key_value().map(|((arrival, _), _)| *arrival)
    }

    /// Applies the input that has arrived at `node` to its state machine, and returns whether there was any.
    pub fn deliver_messages(&mut self, node: usize, state_machine: &mut dyn Node) -> bool {
        let mut has_input = false;
        while let Some((link, message)) = self.receive_message(node) {
            tracing::trace!(link = link.0, received = ?message);
            match message {
                Some(message) => state_machine.handle_message(&mut self.get_endpoint(node), link, message),
                None => state_machine.handle_link_closed(&mut self.get_endpoint(node), link),
            }
            has_input = true;
        }
        has_input
    }

    /// Returns the next message that has arrived at `node`, or `None` as the message if its link has closed.
    pub fn receive_message(&mut self, node: usize) -> Option<(LinkId, Option<Message>)> {
        while self.get_next_arrival(node)? <= self.now {
            let (key, (link, packet)) = self.ports[node].inbox.pop_first()?;
            let Some(channel) = self.channels.get_mut(&link) else { continue };
            let frame = match packet {
                Packet::Drained => continue,
                _ if self.blocked.contains(&(channel.sender, node)) => {
                    self.ports[node].held.insert(key, (link, packet));
                    continue;
                }
                Packet::Close => {
                    self.close_end(link, Duration::ZERO);
                    return Some((link, None));
                }
                Packet::Duplicate(frame) => frame,
                Packet::Frame(frame) => {
                    channel.queued_bytes -= frame.len();
                    channel.received_bytes += frame.len();
                    frame
                }
            };
            let decoded = channel.decoder.decode_frame(&mut frame.as_slice());
            if channel.queued_bytes == 0 && channel.is_watched.take() {
                self.add_packet(get_other_end(link), self.now, Packet::Drained);
            }
            match decoded {
                Ok(Some(DecodedFrame::Message(message))) => return Some((link, Some(message))),
                Ok(Some(DecodedFrame::Duplicate)) => self.duplicate_frame_count += 1,
                Err(FrameError::SequenceGap { .. }) => {
                    self.sequence_gap_count += 1;
                    self.close_end(link, Duration::ZERO);
                    return Some((link, None));
                }
                outcome => panic!("a complete frame decodes as {outcome:?}"),
            }
        }
        None
    }

    /// Holds the frames between each pair of sender and recipient.
    pub fn block_directions(&mut self, directions: impl IntoIterator<Item = (usize, usize)>) {
        self.blocked.extend(directions);
    }

    pub fn heal_partitions(&mut self) {
        self.blocked.clear();
        self.ports.iter_mut().for_each(|port| port.inbox.append(&mut port.held));
    }

    pub fn limit_links(&mut self, node: usize, limits: LinkLimits) {
        self.ports[node].link_limits = Some(limits);
    }

    /// Ends all `LinkLimits`. The frames that they delayed arrive at once.
    pub fn remove_link_limits(&mut self) {
        let is_limited: Vec<bool> = self.ports.iter_mut().map(|port| port.link_limits.take().is_some()).collect();
        for (link, channel) in &mut self.channels {
            if is_limited[channel.sender] || is_limited[channel.recipient] {
                channel.last_arrival = channel.last_arrival.min(self.now);
                channel.transfer_periods.clear();
                let inbox = &mut self.ports[channel.recipient].inbox;
                let delayed: Vec<_> = inbox.extract_if((self.now, 0).., |_, (other, _)| other == link).collect();
                inbox.extend(delayed.into_iter().map(|((_, number), packet)| ((self.now, number), packet)));
            }
        }
    }

    /// Closes the links of `node` and refuses new ones. If `is_silent`, as after a power loss, its peers notice late.
    pub fn disconnect_node(&mut self, node: usize, is_silent: bool) {
        for link in self.list_links(node).map(|(link, _)| link).collect::<Vec<_>>() {
            let delay = if is_silent { self.random.random_range(Duration::ZERO..LINK_TIMEOUT) } else { Duration::ZERO };
            self.close_end(link, delay);
        }
        let Port { clock_offsets, link_limits, .. } = self.ports[node];
        self.ports[node] = Port { is_down: true, clock_offsets, link_limits, ..Port::default() };
    }

    pub fn connect_node(&mut self, node: usize) {
        self.ports[node].is_down = false;
    }

    /// Returns the open links of `node`, each with its peer.
    pub fn list_links(&self, node: usize) -> impl Iterator<Item = (LinkId, usize)> {
        let channels = self.channels.iter().filter(move |(_, channel)| channel.recipient == node);
        channels.map(|(link, channel)| (*link, channel.sender))
    }

    pub fn break_random_link(&mut self) {
        let index = self.random.random_range(0..self.channels.len().max(1));
        if let Some(&link) = self.channels.keys().nth(index) {
            self.add_packet(link, self.now, Packet::Close);
        }
    }

    fn generate_arrival(&mut self) -> Duration {
        let is_long = self.random.random_bool(self.conditions.long_delay_probability);
        let delay_max = if is_long { LONG_DELAY_MAX } else { self.conditions.delay_max };
        self.now + self.random.random_range(DELAY_MIN.min(delay_max)..=delay_max)
    }

    fn add_packet(&mut self, recipient_link: LinkId, arrival: Duration, packet: Packet) {
        if let Some(channel) = self.channels.get(&recipient_link) {
            self.packet_count += 1;
            self.ports[channel.recipient].inbox.insert((arrival, self.packet_count), (recipient_link, packet));
        }
    }

    /// Closes the end `link`. The notice may overtake frames in transit, which are then lost.
    fn close_end(&mut self, link: LinkId, extra_delay: Duration) {
        if self.channels.remove(&link).is_some() {
            let arrival = self.generate_arrival() + extra_delay;
            self.add_packet(get_other_end(link), arrival, Packet::Close);
        }
    }

    fn send_frame(&mut self, recipient_link: LinkId, message: Message) {
        let earliest_arrival = self.generate_arrival();
        let Some(channel) = self.channels.get_mut(&recipient_link) else { return };
        let mut frame = Vec::new();
        channel.encoder.append_frame(&message, &mut frame).expect("a message fits in a frame");
        channel.queued_bytes += frame.len();
        channel.last_arrival = channel.last_arrival.max(earliest_arrival);
        if let Some(limits) = self.ports[channel.sender].link_limits.or(self.ports[channel.recipient].link_limits) {
            let transfer_time = Duration::from_secs(frame.len() as u64) / limits.bytes_per_second;
            channel.last_arrival = channel.last_arrival.max(earliest_arrival + limits.extra_delay) + transfer_time;
            if frame.len() > SEGMENT_BYTES {
                while channel.transfer_periods.pop_front_if(|(period, _)| period.end <= self.now).is_some() {}
                channel
                    .transfer_periods
                    .push_back((channel.last_arrival - transfer_time..channel.last_arrival, frame.len()));
            }
        }
        let Channel { sender, recipient, last_arrival: arrival, .. } = *channel;
        self.add_to_trace(&frame);
        if let Some(sent_messages) = &mut self.sent_messages {
            sent_messages.push(SentMessage { sender, recipient, byte_count: frame.len(), message });
        }
        if !self.random.random_bool(self.conditions.frame_fault_probability) {
            return self.add_packet(recipient_link, arrival, Packet::Frame(frame));
        }
        let late_arrival = arrival + self.random.random_range(Duration::ZERO..LONG_DELAY_MAX);
        match self.random.random_range(0..3) {
            0 => self.add_packet(recipient_link, arrival + LINK_TIMEOUT, Packet::Close),
            1 => self.add_packet(recipient_link, late_arrival, Packet::Frame(frame)),
            _ => {
                self.add_packet(recipient_link, arrival, Packet::Frame(frame.clone()));
                self.add_packet(recipient_link, late_arrival, Packet::Duplicate(frame));
            }
        }
    }
}

/// The environment of one node.
pub struct Endpoint<'a> {
    pub network: &'a mut Network,
    pub node: usize,
}

impl Environment for Endpoint<'_> {
    fn get_time(&self) -> Instant {
        self.network.start + self.network.now + self.network.ports[self.node].clock_offsets.monotonic
    }

    fn get_unix_time_us(&self) -> u64 {
        let offset_us = self.network.ports[self.node].clock_offsets.wall_us;
        (START_UNIX_TIME_US + self.network.now.as_micros() as u64).saturating_add_signed(offset_us)
    }

    fn open_link(&mut self, address: &Address) -> LinkId {
        let peer = address.strip_prefix("node:").and_then(|index| index.parse().ok());
        let (network, peer) = (&mut *self.network, peer.expect("an address comes from get_address"));
        let peer = network.redirections.get(&peer).copied().unwrap_or(peer);
        network.link_count += 1;
        let link = LinkId(2 * network.link_count);
        for (end, sender, recipient) in [(link, peer, self.node), (get_other_end(link), self.node, peer)] {
            network.channels.insert(end, Channel { sender, recipient, ..Channel::default() });
        }
        if network.ports[peer].is_down {
            network.close_end(get_other_end(link), Duration::ZERO);
        }
        link
    }

    fn send_message(&mut self, link: LinkId, message: Message) {
        if self.network.channels.contains_key(&link) {
            self.network.send_frame(get_other_end(link), message);
        }
    }

    fn close_link(&mut self, link: LinkId) {
        self.network.close_end(link, Duration::ZERO);
    }

    fn get_partial_receive_time(&self, link: LinkId) -> Option<Instant> {
        let channel = self.network.channels.get(&link)?;
        let is_blocked = self.network.blocked.contains(&(channel.sender, self.node));
        let is_transferring = channel.transfer_periods.iter().any(|(period, _)| period.contains(&self.network.now));
        (is_transferring && !is_blocked).then(|| self.get_time())
    }

    fn get_received_bytes(&self, link: LinkId) -> u64 {
        let (Some(channel), now) = (self.network.channels.get(&link), self.network.now) else { return 0 };
        let transfer = channel.transfer_periods.iter().find(|(period, _)| period.contains(&now));
        let partial_bytes = transfer
            .filter(|_| self.get_partial_receive_time(link).is_some())
            .map(|(period, size)| *size as f64 * (now - period.start).div_duration_f64(period.end - period.start));
        channel.received_bytes as u64 + partial_bytes.unwrap_or_default() as u64
    }

    fn get_queued_bytes(&self, link: LinkId) -> usize {
        let Some(channel) = self.network.channels.get(&get_other_end(link)) else { return 0 };
        channel.is_watched.set(channel.is_watched.get() || channel.queued_bytes > 0);
        channel.queued_bytes * self.network.conditions.queued_bytes_factor
    }
}
