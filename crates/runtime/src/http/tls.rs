//! TLS with an operator's certificate, for a gateway's clients and for every node's HTTP endpoints.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use tokio::net::TcpStream;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::crypto::aws_lc_rs;
use tokio_rustls::rustls::pki_types::pem::{self, PemObject};
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::server::TlsStream;

use crate::remove_byte_order_marks;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub struct ServerTls(TlsAcceptor);

impl ServerTls {
    /// Reads a PEM certificate chain and its private key. Returns `None` unless both paths are given.
    pub fn read_files(certificate_path: Option<&Path>, key_path: Option<&Path>) -> anyhow::Result<Option<Self>> {
        let Some((certificate_path, key_path)) = certificate_path.zip(key_path) else { return Ok(None) };
        let (certificate_name, key_name) = (certificate_path.display(), key_path.display());
        let read_file = |path| std::fs::read(path).map(|it| remove_byte_order_marks(&it)).map_err(pem::Error::Io);
        let certificates = read_file(certificate_path)
            .and_then(|contents| CertificateDer::pem_slice_iter(&contents).collect())
            .with_context(|| format!("cannot read the TLS certificate {certificate_name}"))?;
        let key = read_file(key_path)
            .and_then(|contents| PrivateKeyDer::from_pem_slice(&contents))
            .with_context(|| format!("cannot read the TLS key {key_name}"))?;
        let mut config = ServerConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()))
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(certificates, key)
            .with_context(|| {
                format!("the TLS certificate {certificate_name} and key {key_name} are not a usable pair")
            })?;
        config.alpn_protocols = vec![b"http/1.1".to_vec()];
        Ok(Some(Self(Arc::new(config).into())))
    }

    /// Returns `None` if the handshake fails or times out.
    pub async fn accept_stream(&self, stream: TcpStream) -> Option<TlsStream<TcpStream>> {
        let outcome = tokio::time::timeout(HANDSHAKE_TIMEOUT, self.0.accept(stream)).await;
        let outcome = outcome.unwrap_or_else(|elapsed| Err(elapsed.into()));
        outcome.inspect_err(|error| tracing::debug!(%error, "a TLS handshake failed")).ok()
    }
}
