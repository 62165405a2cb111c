//! TLS 1.3 between nodes, without certificates to manage.
//!
//! A server presents a raw public key (RFC 7250) that it generated at start, and a client accepts any key. TLS thus only
//! encrypts. Authentication is the job of the handshake that follows, whose proofs cover the session's exporter value
//! (RFC 9266): an interceptor has two sessions with different values, so it cannot relay the proofs.

use std::io;
use std::net::Ipv4Addr;
use std::sync::{Arc, LazyLock};

use aws_lc_rs::signature::Ed25519KeyPair;
use tokio::net::TcpStream;
use tokio_rustls::rustls::client::Resumption;
use tokio_rustls::rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use tokio_rustls::rustls::crypto::aws_lc_rs::{default_provider, sign::any_eddsa_type};
use tokio_rustls::rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls13_signature_with_raw_key};
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use tokio_rustls::rustls::server::AlwaysResolvesServerRawPublicKeys;
use tokio_rustls::rustls::sign::CertifiedKey;
use tokio_rustls::rustls::{
    self, ClientConfig, ConnectionCommon, DigitallySignedStruct, ServerConfig, SignatureScheme,
};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::Connection;

/// Equal on both ends of a TLS session, and different for every session.
pub(super) type ChannelBinding = [u8; 32];

static ACCEPTOR: LazyLock<TlsAcceptor> =
    LazyLock::new(|| build_acceptor().expect("the provider supports Ed25519 and TLS 1.3"));
static CONNECTOR: LazyLock<TlsConnector> = LazyLock::new(|| build_connector().expect("the provider supports TLS 1.3"));

pub(super) async fn connect_tls(stream: TcpStream) -> io::Result<(Connection, ChannelBinding)> {
    let stream = CONNECTOR.connect(ServerName::from(Ipv4Addr::UNSPECIFIED), stream).await?;
    let binding = export_channel_binding(stream.get_ref().1)?;
    Ok((Box::new(stream), binding))
}

pub(super) async fn accept_tls(stream: TcpStream) -> io::Result<(Connection, ChannelBinding)> {
    let stream = ACCEPTOR.accept(stream).await?;
    let binding = export_channel_binding(stream.get_ref().1)?;
    Ok((Box::new(stream), binding))
}

fn export_channel_binding<Side>(session: &ConnectionCommon<Side>) -> io::Result<ChannelBinding> {
    session.export_keying_material([0; 32], b"EXPORTER-Channel-Binding", None).map_err(io::Error::other)
}

fn build_acceptor() -> anyhow::Result<TlsAcceptor> {
    let signing_key = any_eddsa_type(&Ed25519KeyPair::generate()?.to_pkcs8()?.as_ref().into())?;
    let public_key = signing_key.public_key().map(|key| CertificateDer::from(key.to_vec()));
    let key = CertifiedKey::new(public_key.into_iter().collect(), signing_key);
    let mut config = ServerConfig::builder_with_provider(default_provider().into())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_no_client_auth()
        .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(key.into())));
    config.send_tls13_tickets = 0;
    Ok(Arc::new(config).into())
}

fn build_connector() -> anyhow::Result<TlsConnector> {
    let provider = default_provider();
    let verifier = AnyKeyVerifier(provider.signature_verification_algorithms);
    let mut config = ClientConfig::builder_with_provider(provider.into())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(verifier))
        .with_no_client_auth();
    config.resumption = Resumption::disabled();
    Ok(Arc::new(config).into())
}

/// Checks only that the server holds the key that it presents. See the module's comment for why that suffices.
#[derive(Debug)]
struct AnyKeyVerifier(WebPkiSupportedAlgorithms);

impl ServerCertVerifier for AnyKeyVerifier {
    fn verify_server_cert(
        &self,
        _public_key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _message: &[u8],
        _public_key: &CertificateDer<'_>,
        _signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        Err(rustls::PeerIncompatible::Tls12NotOffered.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        public_key: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls13_signature_with_raw_key(message, &public_key.as_ref().into(), signature, &self.0)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ED25519]
    }

    fn requires_raw_public_keys(&self) -> bool {
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn compute_session_bindings() -> [ChannelBinding; 2] {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client_stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (client, server) = tokio::join!(connect_tls(client_stream), accept_tls(listener.accept().await.unwrap().0));
        [client.unwrap().1, server.unwrap().1]
    }

    #[tokio::test]
    async fn export_binding_that_identifies_session() {
        let (first, second) = (compute_session_bindings().await, compute_session_bindings().await);
        assert_eq!(first[0], first[1]);
        assert_ne!(first[0], second[0]);
    }
}
