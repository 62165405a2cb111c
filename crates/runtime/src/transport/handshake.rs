//! The handshake that starts every connection between nodes.
//!
//! Each side sends a hello with its protocol range and a random nonce. If either hello asks for encryption, TLS starts.
//! Then the client, and after it the server, proves that it knows the cluster secret with a keyed hash of its side,
//! both hellos and the TLS session. The secret never crosses the network, a recorded proof is useless on another
//! connection, a request for encryption cannot be stripped, and a server reveals nothing to an unproven client.
//!
//! The ranges are compared only after the proofs, so a forged hello can neither lower a link's version nor stop a node.
//! The layout of a hello is the same in all releases from `RANGE_HELLO_VERSION` on.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};
use std::time::Duration;

use livejoin_protocol::timing::{FIRST_MESSAGE_TIMEOUT, SILENT_PEER_TIMEOUT, scale_duration};
use livejoin_protocol::versioning::{Incompatibility, ProtocolRange, ProtocolVersion};
use prometheus_client::metrics::counter::Counter;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_util::io::InspectWriter;
use xxhash_rust::xxh3::xxh3_64;

use super::Connection;
use super::resolver::Resolver;
use super::tls::{ChannelBinding, accept_tls, connect_tls};
use crate::{LinkEncryption, Secret};

const MAGIC: &[u8; 8] = b"livejoin";
/// The first protocol version whose hello has a range.
const RANGE_HELLO_VERSION: ProtocolVersion = 12;
const HANDSHAKE_TIMEOUT: Duration = FIRST_MESSAGE_TIMEOUT.saturating_mul(2);
/// Lets `SILENT_PEER_TIMEOUT` apply to an idle link. Nodes detect silence much sooner, by their own heartbeats.
const KEEPALIVE_TIME: Duration = scale_duration(SILENT_PEER_TIMEOUT, 1, 4);

/// What a connection carries after the handshake.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Purpose {
    Link = 0,
    MembershipSync = 1,
    Reports = 2,
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum HandshakeError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("handshake timed out after {HANDSHAKE_TIMEOUT:?}")]
    Timeout,
    #[error("peer does not speak the livejoin link protocol")]
    UnknownProtocol,
    #[error("peer has protocol {peer_version}, which runs together with no other; stop all nodes to upgrade from it")]
    LegacyPeer { peer_version: ProtocolVersion },
    #[error(transparent)]
    Incompatible(#[from] Incompatibility),
    #[error("peer has a different LIVEJOIN_CLUSTER_SECRET")]
    SecretMismatch,
}

impl HandshakeError {
    /// Returns whether the error is a misconfiguration, which a retry does not resolve.
    pub fn is_refusal(&self) -> bool {
        !matches!(self, Self::Io(_) | Self::Timeout)
    }
}

/// A connection, and what its handshake has established.
pub(crate) struct Session {
    pub connection: Connection,
    pub link_version: ProtocolVersion,
    /// `None` unless one side is a log server with an application.
    pub cluster_version: Option<ProtocolVersion>,
}

impl Session {
    fn negotiate_versions(connection: Connection, own: &Hello, peer: &Hello) -> Result<Self, HandshakeError> {
        let stored_version = own.application_version.max(peer.application_version);
        let link_version = own.range.negotiate_link_version(peer.range, stored_version)?;
        let cluster_version = stored_version.and_then(|version| own.range.resolve_cluster_version(version));
        Ok(Self { connection, link_version, cluster_version })
    }
}

#[derive(Clone, Copy)]
struct Hello {
    range: ProtocolRange,
    /// See `Node::get_application_version`.
    application_version: Option<ProtocolVersion>,
    purpose: Purpose,
    requests_encryption: bool,
    zone_hash: u64,
    nonce: [u8; 32],
}

impl Hello {
    fn encode(&self) -> Vec<u8> {
        let flags = [self.purpose as u8, self.requests_encryption.into()];
        let versions = [self.range.min, self.application_version.unwrap_or(0)];
        [
            &MAGIC[..],
            &u32::from(self.range.max).to_le_bytes(),
            &versions,
            &flags,
            &self.nonce,
            &self.zone_hash.to_le_bytes(),
        ]
        .concat()
    }

    async fn receive(stream: &mut TcpStream) -> Result<Self, HandshakeError> {
        if stream.read_u64().await? != u64::from_be_bytes(*MAGIC) {
            return Err(HandshakeError::UnknownProtocol);
        }
        let max = stream.read_u32_le().await?.try_into().map_err(|_| HandshakeError::UnknownProtocol)?;
        if max < RANGE_HELLO_VERSION {
            return Err(HandshakeError::LegacyPeer { peer_version: max });
        }
        let mut fields = [0; 36];
        stream.read_exact(&mut fields).await?;
        let [min, application_version, purpose, encryption_flag @ (0 | 1), nonce @ ..] = fields else {
            return Err(HandshakeError::UnknownProtocol);
        };
        let purpose = [Purpose::Link, Purpose::MembershipSync, Purpose::Reports]
            .into_iter()
            .find(|&known| known as u8 == purpose);
        Ok(Self {
            range: ProtocolRange { min, max },
            application_version: (application_version != 0).then_some(application_version),
            purpose: purpose.ok_or(HandshakeError::UnknownProtocol)?,
            requests_encryption: encryption_flag == 1,
            nonce,
            zone_hash: stream.read_u64_le().await?,
        })
    }
}

#[derive(Clone)]
pub(crate) struct Authenticator {
    key: [u8; 32],
    encryption: LinkEncryption,
    resolver: Resolver,
    /// 0 for a command that is no member of the cluster.
    zone_hash: u64,
    cross_zone_sent_bytes: Counter,
    range: ProtocolRange,
    /// Shared by all clones. 0 stands for `None`.
    application_version: Arc<AtomicU8>,
}

impl Authenticator {
    pub fn new(cluster_secret: &Secret, encryption: LinkEncryption) -> Self {
        Self {
            key: cluster_secret.derive_key("livejoin link handshake v1"),
            encryption,
            resolver: Resolver::default(),
            zone_hash: 0,
            cross_zone_sent_bytes: Counter::default(),
            range: ProtocolRange::get_supported(),
            application_version: Arc::default(),
        }
    }

    pub fn with_zone(self, zone: &str, cross_zone_sent_bytes: Counter) -> Self {
        Self { zone_hash: xxh3_64(zone.as_bytes()), cross_zone_sent_bytes, ..self }
    }

    /// Counts the bytes that are written to `connection`, if `peer` is a node of another zone.
    fn count_cross_zone_bytes(&self, connection: Connection, peer: &Hello) -> Connection {
        if peer.zone_hash == 0 || peer.zone_hash == self.zone_hash {
            return connection;
        }
        let counter = self.cross_zone_sent_bytes.clone();
        Box::new(InspectWriter::new(connection, move |bytes| _ = counter.inc_by(bytes.len() as u64)))
    }

    /// Sets what later hellos announce.
    pub fn set_application_version(&self, version: Option<ProtocolVersion>) {
        self.application_version.store(version.unwrap_or(0), Ordering::Relaxed);
    }

    pub async fn connect_to(&self, address: &str, purpose: Purpose) -> Result<Connection, HandshakeError> {
        Ok(self.connect_with_callback(address, purpose, || {}).await?.connection)
    }

    /// Calls `handle_accept` between the TCP handshake and this one.
    pub async fn connect_with_callback(
        &self,
        address: &str,
        purpose: Purpose,
        handle_accept: impl FnOnce(),
    ) -> Result<Session, HandshakeError> {
        run_with_timeout(async {
            let mut stream = TcpStream::connect(&*self.resolver.resolve_address(address).await?).await?;
            handle_accept();
            let [client_hello, server_hello] = self.exchange_hellos(&mut stream, purpose).await?;
            let (mut connection, binding) = start_session(stream, [client_hello, server_hello], connect_tls).await?;
            let [client_proof, server_proof] = self.compute_proofs(&client_hello, &server_hello, &binding);
            send_proof(&mut connection, client_proof).await?;
            verify_proof(&mut connection, server_proof).await?;
            let connection = self.count_cross_zone_bytes(connection, &server_hello);
            Session::negotiate_versions(connection, &client_hello, &server_hello)
        })
        .await
    }

    pub async fn accept_stream(&self, mut stream: TcpStream) -> Result<(Session, Purpose), HandshakeError> {
        run_with_timeout(async {
            let [server_hello, client_hello] = self.exchange_hellos(&mut stream, Purpose::Link).await?;
            let (mut connection, binding) = start_session(stream, [client_hello, server_hello], accept_tls).await?;
            let [client_proof, server_proof] = self.compute_proofs(&client_hello, &server_hello, &binding);
            let verdict = verify_proof(&mut connection, client_proof).await;
            // An invalid proof in return lets a misconfigured client report the cause.
            send_proof(&mut connection, if verdict.is_ok() { server_proof } else { [0; 32].into() }).await?;
            verdict?;
            let connection = self.count_cross_zone_bytes(connection, &client_hello);
            Ok((Session::negotiate_versions(connection, &server_hello, &client_hello)?, client_hello.purpose))
        })
        .await
    }

    /// Returns this side's hello and the peer's.
    async fn exchange_hellos(&self, stream: &mut TcpStream, purpose: Purpose) -> Result<[Hello; 2], HandshakeError> {
        stream.set_nodelay(true)?;
        let keepalive = TcpKeepalive::new().with_time(KEEPALIVE_TIME).with_interval(KEEPALIVE_TIME);
        SockRef::from(&*stream).set_tcp_keepalive(&keepalive)?;
        // With unacknowledged data, Linux sends no keepalive, and retransmits for 15 minutes. It probes a closed window forever.
        #[cfg(target_os = "linux")]
        SockRef::from(&*stream).set_tcp_user_timeout(Some(SILENT_PEER_TIMEOUT))?;
        let requests_encryption = match self.encryption {
            LinkEncryption::Remote => stream.peer_addr()?.ip() != stream.local_addr()?.ip(),
            LinkEncryption::Always => true,
            LinkEncryption::Never => false,
        };
        let application_version =
            Some(self.application_version.load(Ordering::Relaxed)).filter(|version| *version != 0);
        let hello = Hello {
            range: self.range,
            application_version,
            purpose,
            requests_encryption,
            zone_hash: self.zone_hash,
            nonce: rand::random(),
        };
        stream.write_all(&hello.encode()).await?;
        Ok([hello, Hello::receive(stream).await?])
    }

    fn compute_proofs(
        &self,
        client_hello: &Hello,
        server_hello: &Hello,
        binding: &ChannelBinding,
    ) -> [blake3::Hash; 2] {
        let transcript = [&client_hello.encode(), &server_hello.encode(), &binding[..]].concat();
        [b"client", b"server"].map(|side| blake3::keyed_hash(&self.key, &[&side[..], &transcript].concat()))
    }
}

async fn run_with_timeout<T>(handshake: impl Future<Output = Result<T, HandshakeError>>) -> Result<T, HandshakeError> {
    // Boxing keeps the handshake's large state out of the link's long-lived task.
    tokio::time::timeout(HANDSHAKE_TIMEOUT, Box::pin(handshake)).await.unwrap_or(Err(HandshakeError::Timeout))
}

async fn start_session(
    stream: TcpStream,
    hellos: [Hello; 2],
    start_tls: impl AsyncFnOnce(TcpStream) -> io::Result<(Connection, ChannelBinding)>,
) -> io::Result<(Connection, ChannelBinding)> {
    if hellos.iter().any(|hello| hello.requests_encryption) {
        return start_tls(stream).await;
    }
    Ok((Box::new(stream), ChannelBinding::default()))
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

#[cfg(test)]
mod tests {
    use livejoin_test_goldens::{check_golden_file, format_hex};
    use tokio::net::TcpListener;

    use super::*;

    const PLAINTEXT: &[u8] = b"the rows of a private project";

    fn build_authenticator(encryption: LinkEncryption) -> Authenticator {
        Authenticator::new(&"cluster secret of the tests".parse().unwrap(), encryption)
    }

    async fn connect_streams() -> (TcpStream, TcpStream) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        (TcpStream::connect(listener.local_addr().unwrap()).await.unwrap(), listener.accept().await.unwrap().0)
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn time_out_unacknowledged_data_on_both_ends() {
        let ((mut client, mut server), authenticator) =
            (connect_streams().await, build_authenticator(LinkEncryption::Never));
        let [client_hellos, server_hellos] =
            [&mut client, &mut server].map(|stream| authenticator.exchange_hellos(stream, Purpose::Link));
        tokio::try_join!(client_hellos, server_hellos).unwrap();
        for stream in [client, server] {
            assert_eq!(SockRef::from(&stream).tcp_user_timeout().unwrap(), Some(SILENT_PEER_TIMEOUT));
        }
    }

    /// Sends `PLAINTEXT` through a proxy, and returns whether the proxy could read it.
    async fn is_plaintext_visible(client_encryption: LinkEncryption, server_encryption: LinkEncryption) -> bool {
        let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (mut server_side, server_stream) = connect_streams().await;
        let run_client = async {
            let address = proxy.local_addr().unwrap().to_string();
            let mut connection =
                build_authenticator(client_encryption).connect_to(&address, Purpose::Link).await.unwrap();
            connection.write_all(PLAINTEXT).await.unwrap();
            connection.shutdown().await.unwrap();
        };
        let run_server = async {
            let (Session { mut connection, .. }, _) =
                build_authenticator(server_encryption).accept_stream(server_stream).await.unwrap();
            let mut received = Vec::new();
            connection.read_to_end(&mut received).await.unwrap();
            assert_eq!(received, PLAINTEXT);
        };
        let run_proxy = async {
            let (mut client_reader, mut client_writer) = proxy.accept().await.unwrap().0.into_split();
            let (mut server_reader, mut server_writer) = server_side.split();
            let mut recorded = Vec::new();
            let forward_requests = async {
                while let byte_count @ 1.. = client_reader.read_buf(&mut recorded).await.unwrap() {
                    server_writer.write_all(&recorded[recorded.len() - byte_count..]).await.unwrap();
                }
                _ = server_writer.shutdown().await;
            };
            _ = tokio::join!(forward_requests, tokio::io::copy(&mut server_reader, &mut client_writer));
            recorded
        };
        let ((), (), recorded) = tokio::join!(run_client, run_server, run_proxy);
        recorded.windows(PLAINTEXT.len()).any(|window| window == PLAINTEXT)
    }

    #[tokio::test]
    async fn encrypt_if_either_side_requests_it() {
        assert!(is_plaintext_visible(LinkEncryption::Remote, LinkEncryption::Never).await);
        assert!(!is_plaintext_visible(LinkEncryption::Always, LinkEncryption::Never).await);
        assert!(!is_plaintext_visible(LinkEncryption::Never, LinkEncryption::Always).await);
    }

    /// Returns the client's link version and the server's.
    async fn run_handshake(
        client: &Authenticator,
        server: &Authenticator,
    ) -> [Result<ProtocolVersion, HandshakeError>; 2] {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let run_server = async { server.accept_stream(listener.accept().await.unwrap().0).await };
        let (opened, accepted) = tokio::join!(client.connect_with_callback(&address, Purpose::Link, || {}), run_server);
        [opened.map(|session| session.link_version), accepted.map(|(session, _)| session.link_version)]
    }

    #[tokio::test]
    async fn negotiate_versions_only_with_an_authenticated_peer() {
        let [old, mut new] = [20, 21].map(|max| Authenticator {
            range: ProtocolRange { min: max - 1, max },
            ..build_authenticator(LinkEncryption::Never)
        });
        new.set_application_version(Some(20));
        assert!(matches!(run_handshake(&old, &new).await, [Ok(20), Ok(20)]));
        assert!(matches!(run_handshake(&new, &new).await, [Ok(21), Ok(21)]));

        new.set_application_version(Some(21));
        let [client_error, server_error] =
            run_handshake(&old, &new).await.map(|result| result.unwrap_err().to_string());
        assert!(client_error.starts_with("this node is too old: the cluster version is 21"), "{client_error}");
        assert!(server_error.starts_with("peer is too old: the cluster version is 21"), "{server_error}");

        new.key = [0; 32];
        assert!(matches!(run_handshake(&old, &new).await, [Err(HandshakeError::SecretMismatch), Err(_)]));
    }

    #[test]
    fn match_the_golden_hello() {
        let range = ProtocolRange { min: 12, max: 13 };
        let hellos = [Purpose::Link, Purpose::MembershipSync, Purpose::Reports].map(|purpose| Hello {
            range,
            application_version: Some(2),
            purpose,
            requests_encryption: true,
            nonce: [7; 32],
            zone_hash: 300,
        });
        let format_hello = |hello: &Hello| {
            let [proof, _] =
                build_authenticator(LinkEncryption::Never).compute_proofs(hello, hello, &ChannelBinding::default());
            format!("hello {} proof {proof}", format_hex(&hello.encode()))
        };
        check_golden_file("hello", |_| hellos.iter().map(format_hello).collect());
    }

    #[tokio::test]
    async fn deliver_no_altered_byte_of_an_encrypted_link() {
        let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = proxy.local_addr().unwrap().to_string();
        let (mut server_side, server_stream) = connect_streams().await;
        let is_altering = std::cell::Cell::new(false);
        let run_proxy = async {
            let (mut client_reader, mut client_writer) = proxy.accept().await.unwrap().0.into_split();
            let (mut server_reader, mut server_writer) = server_side.split();
            let forward_requests = async {
                let mut buffer = [0; 4096];
                while let Ok(byte_count @ 1..) = client_reader.read(&mut buffer).await {
                    buffer[byte_count / 2] ^= u8::from(is_altering.get());
                    server_writer.write_all(&buffer[..byte_count]).await.unwrap();
                }
            };
            _ = tokio::join!(forward_requests, tokio::io::copy(&mut server_reader, &mut client_writer));
        };
        let send_message = async {
            let authenticator = build_authenticator(LinkEncryption::Always);
            let (client, server) = tokio::join!(
                authenticator.connect_to(&address, Purpose::Link),
                authenticator.accept_stream(server_stream)
            );
            is_altering.set(true);
            let mut client = client.unwrap();
            client.write_all(PLAINTEXT).await.unwrap();
            client.flush().await.unwrap();
            server.unwrap().0.connection.read_u8().await
        };
        let ((), result) = tokio::join!(run_proxy, send_message);
        assert_eq!(result.unwrap_err().kind(), std::io::ErrorKind::InvalidData);
    }

    #[tokio::test]
    async fn name_cause_of_refusal() {
        for (input, expected) in [
            (&b"GET /metrics HTTP/1.1\r\n"[..], "peer does not speak the livejoin link protocol"),
            (b"livejoin\x0b\0\0\0", "peer has protocol 11, which runs together with no other"),
        ] {
            let (mut client_stream, server_stream) = connect_streams().await;
            client_stream.write_all(input).await.unwrap();
            let error = build_authenticator(LinkEncryption::Remote).accept_stream(server_stream).await.err().unwrap();
            assert!(error.to_string().starts_with(expected), "{error}");
        }
    }
}
