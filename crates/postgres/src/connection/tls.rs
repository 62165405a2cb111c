//! TLS with libpq's rules for verifying the server.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use aws_lc_rs::digest;
use livejoin_runtime::{CertificateVerifier, remove_byte_order_marks};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_rustls::rustls::ClientConfig;
use tokio_rustls::rustls::crypto::aws_lc_rs::default_provider;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use tokio_rustls::rustls::version::{TLS12, TLS13};
use x509_parser::parse_x509_certificate;

use super::parameters::{Host, Parameters, read_private_file};

pub(super) async fn connect_tls(
    stream: TcpStream,
    parameters: &Parameters,
    host: &Host,
) -> Result<TlsStream<TcpStream>> {
    let name = ServerName::try_from(host.name.clone()).context("the host is no valid name for TLS")?;
    TlsConnector::from(Arc::new(build_config(parameters)?))
        .connect(name, stream)
        .await
        .context("the TLS handshake failed")
}

/// Returns the `tls-server-end-point` channel binding of RFC 5929, or `None` if the certificate defines none.
pub(super) fn compute_channel_binding(stream: &TlsStream<TcpStream>) -> Option<Vec<u8>> {
    let certificate = stream.get_ref().1.peer_certificates()?.first()?;
    let (_, parsed) = parse_x509_certificate(certificate).ok()?;
    // The signature algorithms of RSA, and then of ECDSA.
    let algorithm = match parsed.signature_algorithm.algorithm.to_id_string().strip_prefix("1.2.840.")? {
        "113549.1.1.4" | "113549.1.1.5" | "113549.1.1.11" | "10045.4.1" | "10045.4.3.2" => &digest::SHA256,
        "113549.1.1.12" | "10045.4.3.3" => &digest::SHA384,
        "113549.1.1.13" | "10045.4.3.4" => &digest::SHA512,
        _ => return None,
    };
    Some(digest::digest(algorithm, certificate).as_ref().to_vec())
}

fn build_config(parameters: &Parameters) -> Result<ClientConfig> {
    let verifier = build_verifier(parameters)?;
    let mut versions = Vec::new();
    versions.extend((parameters.get_value("ssl_max_protocol_version") != Some("TLSv1.2")).then_some(&TLS13));
    versions.extend((parameters.get_value("ssl_min_protocol_version") != Some("TLSv1.3")).then_some(&TLS12));
    let builder = ClientConfig::builder_with_provider(default_provider().into())
        .with_protocol_versions(&versions)?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(verifier));
    let mut config = match parameters.find_file("sslcert", ".postgresql/postgresql.crt") {
        Some(path) if parameters.get_value("sslcertmode") != Some("disable") => {
            let key_path =
                parameters.find_file("sslkey", ".postgresql/postgresql.key").context("sslcert needs sslkey")?;
            let key = remove_byte_order_marks(&read_private_file(&key_path, 0o037).map_err(anyhow::Error::msg)?);
            let key = PrivateKeyDer::from_pem_slice(&key).context("sslkey holds no unencrypted private key")?;
            builder.with_client_auth_cert(read_certificates(&path)?, key)?
        }
        _ => builder.with_no_client_auth(),
    };
    config.enable_sni = parameters.get_value("sslsni") != Some("0");
    config.alpn_protocols = vec![b"postgresql".to_vec()];
    Ok(config)
}

fn read_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>> {
    let describe_file = || format!("cannot read the certificate file {}", path.display());
    let contents = remove_byte_order_marks(&std::fs::read(path).with_context(describe_file)?);
    let certificates: Vec<_> =
        CertificateDer::pem_slice_iter(&contents).collect::<Result<_, _>>().with_context(describe_file)?;
    ensure!(!certificates.is_empty(), "{} holds no certificate in PEM format", path.display());
    Ok(certificates)
}

/// As in libpq, a root certificate is used whenever there is one, whatever `sslmode` is.
fn build_verifier(parameters: &Parameters) -> Result<CertificateVerifier> {
    let mode = parameters.get_value("sslmode").unwrap_or_default();
    let roots = match parameters.find_file("sslrootcert", ".postgresql/root.crt") {
        Some(path) if path == Path::new("system") => Some(rustls_native_certs::load_native_certs().certs),
        Some(path) => Some(read_certificates(&path)?),
        None if parameters.is_verified_by_default => Some(rustls_native_certs::load_native_certs().certs),
        None if mode.starts_with("verify") => {
            bail!("sslmode={mode} needs sslrootcert=FILE, sslrootcert=system or ~/.postgresql/root.crt")
        }
        None => None,
    };
    if let Some(path) = parameters.find_file("sslcrl", ".postgresql/root.crl").filter(|_| roots.is_some()) {
        bail!("livejoin does not support the certificate revocation list {}", path.display());
    }
    Ok(CertificateVerifier::new(roots, mode == "verify-full"))
}
