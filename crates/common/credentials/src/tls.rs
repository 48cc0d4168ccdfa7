//! The TLS configurations of servers and clients.

use std::sync::Arc;

use rustls::version::TLS13;
use rustls::{ClientConfig, ConfigBuilder, ServerConfig, WantsVerifier};

use crate::CredentialsError;
use crate::certificates::CertificateStore;
use crate::pki::{create_provider, parse_roots};

/// The configurations that a server needs.
pub(crate) struct Configs {
    pub http: Arc<ServerConfig>,
    pub listener: Arc<ServerConfig>,
    pub peer: Arc<ClientConfig>,
    pub client: Arc<ClientConfig>,
}

impl Configs {
    pub fn new(store: &Arc<CertificateStore>) -> Result<Self, CredentialsError> {
        let http = create_server_builder()?.with_no_client_auth().with_cert_resolver(store.clone());
        let mut listener = create_server_builder()?
            .with_client_cert_verifier(store.clone())
            .with_cert_resolver(store.clone());
        // All servers share one name but no session cache, so resumption would rarely succeed.
        listener.send_tls13_tickets = 0;
        let builder =
            create_client_builder()?.dangerous().with_custom_certificate_verifier(store.clone());
        let mut peer = builder.clone().with_client_cert_resolver(store.clone());
        let mut client = builder.with_no_client_auth();
        // A server encrypts the records of the binary protocol in its own buffers.
        listener.enable_secret_extraction = true;
        peer.enable_secret_extraction = true;
        client.enable_secret_extraction = true;
        Ok(Self {
            http: Arc::new(http),
            listener: Arc::new(listener),
            peer: Arc::new(peer),
            client: Arc::new(client),
        })
    }
}

/// Returns the configuration of a client that trusts the authorities in `ca_pem`.
pub fn create_client_tls_config(ca_pem: &[u8]) -> Result<Arc<ClientConfig>, CredentialsError> {
    let builder = create_client_builder()?.with_root_certificates(parse_roots(ca_pem)?);
    Ok(Arc::new(builder.with_no_client_auth()))
}

fn create_server_builder() -> Result<ConfigBuilder<ServerConfig, WantsVerifier>, rustls::Error> {
    ServerConfig::builder_with_provider(create_provider()).with_protocol_versions(&[&TLS13])
}

fn create_client_builder() -> Result<ConfigBuilder<ClientConfig, WantsVerifier>, rustls::Error> {
    ClientConfig::builder_with_provider(create_provider()).with_protocol_versions(&[&TLS13])
}
