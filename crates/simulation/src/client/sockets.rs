//! The client sockets of one gateway. They vanish with its process, and so do the messages that no tab has read.

use std::collections::BTreeMap;

use livejoin_gateway::{ClientTransport, ConnectionId, MessageBuffer, Termination, Writability};

#[derive(Default)]
pub struct Socket {
    pub messages: Vec<Vec<u8>>,
    pub termination: Option<Termination>,
    /// Whether the tab has stopped reading, so that the next write blocks.
    pub is_full: bool,
    pub is_blocked: bool,
}

#[derive(Default)]
pub struct Sockets(BTreeMap<ConnectionId, Socket>);

impl Sockets {
    pub fn get_socket_mut(&mut self, connection: ConnectionId) -> &mut Socket {
        self.0.entry(connection).or_default()
    }

    pub fn remove_socket(&mut self, connection: ConnectionId) {
        self.0.remove(&connection);
    }
}

impl ClientTransport for Sockets {
    fn send_messages(&mut self, connection: ConnectionId, messages: &MessageBuffer) -> Writability {
        let socket = self.get_socket_mut(connection);
        socket.messages.extend(messages.iter().map(<[u8]>::to_vec));
        socket.is_blocked |= socket.is_full;
        if socket.is_blocked { Writability::Blocked } else { Writability::Writable }
    }

    fn send_keepalive(&mut self, _connection: ConnectionId) {}

    fn close_connection(&mut self, connection: ConnectionId, termination: Termination) {
        self.get_socket_mut(connection).termination = Some(termination);
    }
}
