//! The TLS configurations of servers and clients.

use std::sync::Arc;

use rustls::crypto::CryptoProvider;
use rustls::crypto::ring::kx_group;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::{ClientConfig, ConfigBuilder, RootCertStore, ServerConfig, WantsVerifier};
use stampede_protocol::handshake::TLS_SERVER_NAME;

use crate::{CA_FILE, CERTIFICATE_FILE, CredentialsError, KEY_FILE};

/// The configurations that a server needs.
pub(crate) struct Configs {
    pub http: Arc<ServerConfig>,
    pub listener: Arc<ServerConfig>,
    pub peer: Arc<ClientConfig>,
    pub client: Arc<ClientConfig>,
}

impl Configs {
    pub fn new(ca_pem: &[u8], chain_pem: &[u8], key_pem: &[u8]) -> Result<Self, CredentialsError> {
        let roots = parse_roots(ca_pem)?;
        let chain = parse_certificates(chain_pem, CERTIFICATE_FILE)?;
        verify_name(&chain[0])?;
        let key = PrivateKeyDer::from_pem_slice(key_pem)
            .map_err(|_| CredentialsError::InvalidPem(KEY_FILE))?;
        let verifier =
            WebPkiClientVerifier::builder_with_provider(Arc::clone(&roots), create_provider())
                .allow_unauthenticated()
                .build()
                .map_err(|_| CredentialsError::InvalidPem(CA_FILE))?;

        let http = create_server_builder()?
            .with_no_client_auth()
            .with_single_cert(chain.clone(), key.clone_key())?;
        let mut listener = create_server_builder()?
            .with_client_cert_verifier(verifier)
            .with_single_cert(chain.clone(), key.clone_key())?;
        // All servers share one name but no session cache, so resumption would rarely succeed.
        listener.send_tls13_tickets = 0;
        let peer = create_client_builder()?
            .with_root_certificates(roots)
            .with_client_auth_cert(chain, key)?;
        Ok(Self {
            http: Arc::new(http),
            listener: Arc::new(listener),
            peer: Arc::new(peer),
            client: create_client_tls_config(ca_pem)?,
        })
    }
}

/// Returns the configuration of a client that trusts the authorities in `ca_pem`.
pub fn create_client_tls_config(ca_pem: &[u8]) -> Result<Arc<ClientConfig>, CredentialsError> {
    let builder = create_client_builder()?.with_root_certificates(parse_roots(ca_pem)?);
    Ok(Arc::new(builder.with_no_client_auth()))
}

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
/// times slower. See `journal/width.md`.
#[allow(deprecated, reason = "the post-quantum provider, aws-lc-rs, needs a long C build")]
fn create_provider() -> Arc<CryptoProvider> {
    let kx_groups = vec![kx_group::X25519, kx_group::SECP256R1];
    Arc::new(CryptoProvider { kx_groups, ..rustls::crypto::ring::default_provider() })
}

fn create_server_builder() -> Result<ConfigBuilder<ServerConfig, WantsVerifier>, rustls::Error> {
    ServerConfig::builder_with_provider(create_provider()).with_safe_default_protocol_versions()
}

fn create_client_builder() -> Result<ConfigBuilder<ClientConfig, WantsVerifier>, rustls::Error> {
    ClientConfig::builder_with_provider(create_provider()).with_safe_default_protocol_versions()
}

fn verify_name(certificate: &CertificateDer) -> Result<(), rustls::Error> {
    let parsed = ParsedCertificate::try_from(certificate)?;
    rustls::client::verify_server_name(&parsed, &get_tls_server_name())
}

fn parse_roots(ca_pem: &[u8]) -> Result<Arc<RootCertStore>, CredentialsError> {
    let mut roots = RootCertStore::empty();
    for certificate in parse_certificates(ca_pem, CA_FILE)? {
        roots.add(certificate)?;
    }
    Ok(Arc::new(roots))
}

/// Returns at least one certificate.
fn parse_certificates(
    pem: &[u8],
    file_name: &'static str,
) -> Result<Vec<CertificateDer<'static>>, CredentialsError> {
    let certificates: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(pem).collect();
    certificates.ok().filter(|list| !list.is_empty()).ok_or(CredentialsError::InvalidPem(file_name))
}
