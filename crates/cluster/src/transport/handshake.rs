//! The handshake that starts every connection between nodes.
//!
//! Each side sends a hello with its protocol version and a random nonce. Then the client, and after it the server,
//! proves that it knows the cluster secret with a keyed hash of both hellos and its side. The secret never crosses the
//! network, a recorded proof is useless on another connection, and a server reveals nothing to an unproven client.

use std::io;
use std::time::Duration;

use livejoin_protocol::frame::PROTOCOL_VERSION;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::Connection;
use crate::Secret;

const MAGIC: &[u8; 8] = b"livejoin";
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Frees the links of a peer whose machine vanished. Nodes detect silence much sooner, by their own heartbeats.
const KEEPALIVE_TIME: Duration = Duration::from_secs(30);

/// What a connection carries after the handshake.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Purpose {
    Link = 0,
    MembershipSync = 1,
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum HandshakeError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("handshake timed out after {HANDSHAKE_TIMEOUT:?}")]
    Timeout,
    #[error("peer does not speak the livejoin link protocol")]
    UnknownProtocol,
    #[error("peer has protocol version {peer_version}, this node has version {PROTOCOL_VERSION}")]
    VersionMismatch { peer_version: u32 },
    #[error("peer has a different LIVEJOIN_CLUSTER_SECRET")]
    SecretMismatch,
}

impl HandshakeError {
    /// Returns whether the error is a misconfiguration, which a retry does not resolve.
    pub fn is_refusal(&self) -> bool {
        !matches!(self, Self::Io(_) | Self::Timeout)
    }
}

/// `MAGIC`, the protocol version, the purpose and the nonce.
struct Hello([u8; 45]);

impl Hello {
    fn generate(purpose: Purpose) -> Self {
        let nonce: [u8; 32] = rand::random();
        let bytes = [&MAGIC[..], &PROTOCOL_VERSION.to_le_bytes(), &[purpose as u8], &nonce].concat();
        Self(bytes.try_into().expect("the field lengths add up"))
    }

    async fn receive(stream: &mut TcpStream) -> Result<Self, HandshakeError> {
        let mut bytes = [0; 45];
        stream.read_exact(&mut bytes[..MAGIC.len()]).await?;
        if !bytes.starts_with(MAGIC) {
            return Err(HandshakeError::UnknownProtocol);
        }
        stream.read_exact(&mut bytes[MAGIC.len()..]).await?;
        let peer_version = u32::from_le_bytes([bytes[8], bytes[9], bytes[10], bytes[11]]);
        if peer_version != PROTOCOL_VERSION {
            return Err(HandshakeError::VersionMismatch { peer_version });
        }
        Ok(Self(bytes))
    }

    fn get_purpose(&self) -> Result<Purpose, HandshakeError> {
        let is_requested = |&purpose: &Purpose| purpose as u8 == self.0[12];
        [Purpose::Link, Purpose::MembershipSync].into_iter().find(is_requested).ok_or(HandshakeError::UnknownProtocol)
    }
}

#[derive(Clone)]
pub(crate) struct Authenticator {
    key: [u8; 32],
}

impl Authenticator {
    pub fn new(cluster_secret: &Secret) -> Self {
        Self { key: cluster_secret.derive_key("livejoin link handshake v1") }
    }

    pub async fn connect_to(&self, address: &str, purpose: Purpose) -> Result<Connection, HandshakeError> {
        run_with_timeout(async {
            let mut stream = TcpStream::connect(address).await?;
            let client_hello = Hello::generate(purpose);
            let server_hello = exchange_hellos(&mut stream, &client_hello).await?;
            let [client_proof, server_proof] = self.compute_proofs(&client_hello, &server_hello);
            let mut connection: Connection = Box::new(stream);
            send_proof(&mut connection, client_proof).await?;
            verify_proof(&mut connection, server_proof).await?;
            Ok(connection)
        })
        .await
    }

    pub async fn accept_stream(&self, mut stream: TcpStream) -> Result<(Connection, Purpose), HandshakeError> {
        run_with_timeout(async {
            let server_hello = Hello::generate(Purpose::Link);
            let client_hello = exchange_hellos(&mut stream, &server_hello).await?;
            let [client_proof, server_proof] = self.compute_proofs(&client_hello, &server_hello);
            let mut connection: Connection = Box::new(stream);
            let verdict = verify_proof(&mut connection, client_proof).await;
            // An invalid proof in return lets a misconfigured client report the cause.
            send_proof(&mut connection, if verdict.is_ok() { server_proof } else { [0; 32].into() }).await?;
            verdict?;
            Ok((connection, client_hello.get_purpose()?))
        })
        .await
    }

    fn compute_proofs(&self, client_hello: &Hello, server_hello: &Hello) -> [blake3::Hash; 2] {
        [b"client", b"server"]
            .map(|side| blake3::keyed_hash(&self.key, &[&side[..], &client_hello.0, &server_hello.0].concat()))
    }
}

async fn run_with_timeout<T>(handshake: impl Future<Output = Result<T, HandshakeError>>) -> Result<T, HandshakeError> {
    tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await.unwrap_or(Err(HandshakeError::Timeout))
}

async fn exchange_hellos(stream: &mut TcpStream, hello: &Hello) -> Result<Hello, HandshakeError> {
    stream.set_nodelay(true)?;
    SockRef::from(&*stream)
        .set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE_TIME).with_interval(KEEPALIVE_TIME))?;
    stream.write_all(&hello.0).await?;
    Hello::receive(stream).await
}

async fn send_proof(connection: &mut Connection, proof: blake3::Hash) -> io::Result<()> {
    connection.write_all(proof.as_bytes()).await?;
    connection.flush().await
}

async fn verify_proof(connection: &mut Connection, expected: blake3::Hash) -> Result<(), HandshakeError> {
    let mut received = [0; 32];
    connection.read_exact(&mut received).await?;
    // `blake3::Hash` compares in constant time.
    if expected == received { Ok(()) } else { Err(HandshakeError::SecretMismatch) }
}
