//! TLS with libpq's rules for verifying the server.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use aws_lc_rs::digest;
use livejoin_runtime::remove_byte_order_marks;
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_rustls::rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use tokio_rustls::rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use tokio_rustls::rustls::crypto::aws_lc_rs::default_provider;
use tokio_rustls::rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls12_signature, verify_tls13_signature};
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use tokio_rustls::rustls::server::ParsedCertificate;
use tokio_rustls::rustls::version::{TLS12, TLS13};
use tokio_rustls::rustls::{ClientConfig, DigitallySignedStruct, Error, RootCertStore, SignatureScheme};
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
    let provider = default_provider();
    let verifier = Verifier::new(parameters, provider.signature_verification_algorithms)?;
    let mut versions = Vec::new();
    versions.extend((parameters.get_value("ssl_max_protocol_version") != Some("TLSv1.2")).then_some(&TLS13));
    versions.extend((parameters.get_value("ssl_min_protocol_version") != Some("TLSv1.3")).then_some(&TLS12));
    let builder = ClientConfig::builder_with_provider(provider.into())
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

#[derive(Debug)]
struct Verifier {
    /// As in libpq, a root certificate is used whenever there is one, whatever `sslmode` is.
    roots: Option<Vec<CertificateDer<'static>>>,
    verifies_name: bool,
    algorithms: WebPkiSupportedAlgorithms,
}

impl Verifier {
    fn new(parameters: &Parameters, algorithms: WebPkiSupportedAlgorithms) -> Result<Self> {
        let mode = parameters.get_value("sslmode").unwrap_or_default();
        let roots = match parameters.find_file("sslrootcert", ".postgresql/root.crt") {
            Some(path) if path == Path::new("system") => Some(rustls_native_certs::load_native_certs().certs),
            Some(path) => Some(read_certificates(&path)?),
            None if mode.starts_with("verify") => {
                bail!("sslmode={mode} needs sslrootcert=FILE, sslrootcert=system or ~/.postgresql/root.crt")
            }
            None => None,
        };
        if let Some(path) = parameters.find_file("sslcrl", ".postgresql/root.crl").filter(|_| roots.is_some()) {
            bail!("livejoin does not support the certificate revocation list {}", path.display());
        }
        Ok(Self { roots, verifies_name: mode == "verify-full", algorithms })
    }
}

/// Returns whether the certificate has no alternative names, and `name` as its common name.
fn has_only_common_name(certificate: &CertificateDer<'_>, name: &str) -> bool {
    parse_x509_certificate(certificate).is_ok_and(|(_, parsed)| {
        let common_name = parsed.subject().iter_common_name().next().and_then(|it| it.as_str().ok());
        matches!(parsed.subject_alternative_name(), Ok(None))
            && common_name.is_some_and(|it| it.eq_ignore_ascii_case(name))
    })
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        _ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let Some(roots) = &self.roots else { return Ok(ServerCertVerified::assertion()) };
        let parsed = ParsedCertificate::try_from(certificate)?;
        // `openssl req -x509` marks a self-signed certificate as an authority, which `webpki` refuses from a server.
        let is_valid_root = roots.contains(certificate)
            && parse_x509_certificate(certificate).is_ok_and(|(_, parsed)| parsed.validity().is_valid());
        if !is_valid_root {
            let mut store = RootCertStore::empty();
            store.add_parsable_certificates(roots.iter().cloned());
            verify_server_cert_signed_by_trust_anchor(&parsed, &store, intermediates, now, self.algorithms.all)?;
        }
        if self.verifies_name && !has_only_common_name(certificate, &name.to_str()) {
            verify_server_name(&parsed, name)?;
        }
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls12_signature(message, certificate, signature, &self.algorithms)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls13_signature(message, certificate, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}
