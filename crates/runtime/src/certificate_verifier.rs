//! Verifies a server's certificate as OpenSSL's clients do, which accept more forms of certificate than `webpki`.

use std::sync::Arc;

use tokio_rustls::rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use tokio_rustls::rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use tokio_rustls::rustls::crypto::aws_lc_rs::default_provider;
use tokio_rustls::rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls12_signature, verify_tls13_signature};
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use tokio_rustls::rustls::server::ParsedCertificate;
use tokio_rustls::rustls::{ClientConfig, DigitallySignedStruct, Error, RootCertStore, SignatureScheme};
use x509_parser::parse_x509_certificate;

use crate::remove_byte_order_marks;

#[derive(Debug)]
pub struct CertificateVerifier {
    roots: Option<Vec<CertificateDer<'static>>>,
    verifies_name: bool,
    algorithms: WebPkiSupportedAlgorithms,
}

impl CertificateVerifier {
    /// If `roots` is `None`, every certificate is accepted.
    pub fn new(roots: Option<Vec<CertificateDer<'static>>>, verifies_name: bool) -> Self {
        Self { roots, verifies_name, algorithms: default_provider().signature_verification_algorithms }
    }
}

/// Returns the configuration of a client that trusts only the certificates in `pem`, and verifies the server's name.
pub fn build_client_tls_config(pem: &[u8]) -> anyhow::Result<ClientConfig> {
    let roots: Vec<_> = CertificateDer::pem_slice_iter(&remove_byte_order_marks(pem)).collect::<Result<_, _>>()?;
    anyhow::ensure!(!roots.is_empty(), "the file holds no certificate");
    build_config_with_roots(roots)
}

/// As [`build_client_tls_config`], with the certificates that the system trusts.
pub fn build_system_tls_config() -> anyhow::Result<ClientConfig> {
    build_config_with_roots(rustls_native_certs::load_native_certs().certs)
}

fn build_config_with_roots(roots: Vec<CertificateDer<'static>>) -> anyhow::Result<ClientConfig> {
    Ok(ClientConfig::builder_with_provider(default_provider().into())
        .with_safe_default_protocol_versions()?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(CertificateVerifier::new(Some(roots), true)))
        .with_no_client_auth())
}

/// Returns whether the certificate has no alternative names, and `name` as its common name.
fn has_only_common_name(certificate: &CertificateDer<'_>, name: &str) -> bool {
    parse_x509_certificate(certificate).is_ok_and(|(_, parsed)| {
        let common_name = parsed.subject().iter_common_name().next().and_then(|it| it.as_str().ok());
        matches!(parsed.subject_alternative_name(), Ok(None))
            && common_name.is_some_and(|it| it.eq_ignore_ascii_case(name))
    })
}

impl ServerCertVerifier for CertificateVerifier {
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
