//! The cryptography provider, and the parsing and name checks of certificates.

use std::sync::Arc;

use rustls::RootCertStore;
use rustls::crypto::CryptoProvider;
use rustls::crypto::ring::kx_group;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::server::ParsedCertificate;
use stampede_protocol::handshake::TLS_SERVER_NAME;

use crate::{CA_FILE, CredentialsError};

/// Returns [`TLS_SERVER_NAME`] in the type that a TLS client takes.
pub fn get_tls_server_name() -> ServerName<'static> {
    ServerName::try_from(TLS_SERVER_NAME).expect("TLS_SERVER_NAME is a DNS name")
}

/// Returns whether `certificate`, whose chain is already verified, names a server of the cluster.
/// An authority that is shared with other services also signs certificates that do not.
pub fn is_server_certificate(certificate: &CertificateDer) -> bool {
    verify_name(certificate).is_ok()
}

/// Omits P-384, which a server would choose whatever the order, and which makes a handshake several
/// times slower. See `journal/measurements/width.md`.
#[allow(deprecated, reason = "the post-quantum provider, aws-lc-rs, needs a long C build")]
pub(crate) fn create_provider() -> Arc<CryptoProvider> {
    let kx_groups = vec![kx_group::X25519, kx_group::SECP256R1];
    Arc::new(CryptoProvider { kx_groups, ..rustls::crypto::ring::default_provider() })
}

pub(crate) fn verify_name(certificate: &CertificateDer) -> Result<(), rustls::Error> {
    let parsed = ParsedCertificate::try_from(certificate)?;
    rustls::client::verify_server_name(&parsed, &get_tls_server_name())
}

pub(crate) fn parse_roots(ca_pem: &[u8]) -> Result<Arc<RootCertStore>, CredentialsError> {
    let mut roots = RootCertStore::empty();
    for certificate in parse_certificates(ca_pem, CA_FILE)? {
        roots.add(certificate)?;
    }
    Ok(Arc::new(roots))
}

/// Returns at least one certificate.
pub(crate) fn parse_certificates(
    pem: &[u8],
    file_name: &'static str,
) -> Result<Vec<CertificateDer<'static>>, CredentialsError> {
    let certificates: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(pem).collect();
    certificates.ok().filter(|list| !list.is_empty()).ok_or(CredentialsError::InvalidPem(file_name))
}
