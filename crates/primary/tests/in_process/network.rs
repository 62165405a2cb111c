//! Ordered, lossless links between numbered nodes. A node's address is `INDEX:1`.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use livejoin_cluster::{Environment, LinkId, Node};
use livejoin_protocol::{Address, Message};

/// One end of a link. The ids of the two ends differ in their lowest bit.
struct Endpoint {
    node_index: usize,
    is_open: bool,
}

pub struct Network {
    start: Instant,
    pub elapsed: Duration,
    endpoints: Vec<Endpoint>,
    /// Indexed by node. `None` reports that the peer closed the link.
    inboxes: Vec<VecDeque<(LinkId, Option<Message>)>>,
    /// The node that is being called.
    current_node: usize,
}

pub fn get_address(node_index: usize) -> Address {
    format!("{node_index}:1")
}

impl Network {
    pub fn new(node_count: usize) -> Self {
        let inboxes = (0..node_count).map(|_| VecDeque::new()).collect();
        Self { start: Instant::now(), elapsed: Duration::ZERO, endpoints: Vec::new(), inboxes, current_node: 0 }
    }

    /// Delivers the node's queued input and polls it.
    pub fn run_node(&mut self, node_index: usize, node: &mut dyn Node) {
        self.current_node = node_index;
        for (link, message) in std::mem::take(&mut self.inboxes[node_index]) {
            match message {
                _ if !self.endpoints[link.0 as usize].is_open => {}
                Some(message) => node.handle_message(self, link, message),
                None => {
                    self.endpoints[link.0 as usize].is_open = false;
                    node.handle_link_closed(self, link);
                }
            }
        }
        node.poll(self);
    }

    /// Closes the node's links as its crash does.
    pub fn close_links(&mut self, node_index: usize) {
        for index in 0..self.endpoints.len() {
            if self.endpoints[index].node_index == node_index {
                self.close_link(LinkId(index as u64));
            }
        }
        self.inboxes[node_index].clear();
    }

    fn send_to_peer(&mut self, link: LinkId, message: Option<Message>) {
        if self.endpoints[link.0 as usize].is_open {
            let peer = LinkId(link.0 ^ 1);
            self.inboxes[self.endpoints[peer.0 as usize].node_index].push_back((peer, message));
        }
    }
}

impl Environment for Network {
    fn get_time(&self) -> Instant {
        self.start + self.elapsed
    }

    fn get_unix_time_us(&self) -> u64 {
        1_700_000_000_000_000 + self.elapsed.as_micros() as u64
    }

    fn open_link(&mut self, address: &Address) -> LinkId {
        let peer_index = address.trim_end_matches(":1").parse().unwrap();
        self.endpoints.extend([self.current_node, peer_index].map(|node_index| Endpoint { node_index, is_open: true }));
        LinkId(self.endpoints.len() as u64 - 2)
    }

    fn send_message(&mut self, link: LinkId, message: Message) {
        self.send_to_peer(link, Some(message));
    }

    fn close_link(&mut self, link: LinkId) {
        self.send_to_peer(link, None);
        self.endpoints[link.0 as usize].is_open = false;
    }

    fn get_queued_bytes(&self, _link: LinkId) -> usize {
        0
    }
}
