//! The client sockets of one gateway. They vanish with its process, and so do the messages that no tab has read.

use std::collections::BTreeMap;

use jsonwebtoken::{EncodingKey, Header};
use livejoin_gateway::{ClientTransport, ConnectionId, Gateway, MessageBuffer, Termination, Writability};
use serde_json::json;

use crate::cluster::{Cluster, Process};

pub const JWT_SECRET: &[u8] = b"the secret of the simulated application";

pub fn sign_token(user_id: i64) -> String {
    let key = EncodingKey::from_secret(JWT_SECRET).expect("the secret is long enough");
    let claims = json!({"user_id": user_id, "exp": u32::MAX});
    jsonwebtoken::encode(&Header::default(), &claims, &key).expect("the claims are serializable")
}

/// The client's end of a socket.
#[derive(Clone, Copy)]
pub struct SocketAddress {
    pub node: usize,
    /// The `Host::start_count` of the process that accepted it.
    pub start_count: u64,
    pub id: ConnectionId,
}

impl SocketAddress {
    /// Returns `None` once the process that accepted the socket has ended.
    pub fn get_gateway(self, cluster: &mut Cluster) -> Option<&mut Gateway<Sockets>> {
        let host = Some(&mut cluster.hosts[self.node]).filter(|host| host.start_count == self.start_count)?;
        if let Some(Process::Gateway(gateway)) = &mut host.process { Some(gateway) } else { None }
    }
}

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
        socket.messages.extend(messages.iter().map(|message| message.to_vec()));
        socket.is_blocked |= socket.is_full;
        if socket.is_blocked { Writability::Blocked } else { Writability::Writable }
    }

    fn send_keepalive(&mut self, _connection: ConnectionId) {}

    fn close_connection(&mut self, connection: ConnectionId, termination: Termination) {
        self.get_socket_mut(connection).termination = Some(termination);
    }
}
