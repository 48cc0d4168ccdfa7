//! The certificates of a server, replaceable while TLS configurations refer to them.

use std::path::Path;
use std::sync::Arc;

use arc_swap::ArcSwap;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{ResolvesClientCert, WebPkiServerVerifier};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{ClientHello, ResolvesServerCert, WebPkiClientVerifier};
use rustls::sign::CertifiedKey;
use rustls::{DigitallySignedStruct, DistinguishedName, Error, SignatureScheme};

use crate::pki::{create_provider, parse_certificates, parse_roots, verify_name};
use crate::{
    CA_FILE, CERTIFICATE_FILE, CredentialsError, KEY_FILE, get_tls_server_name, read_file,
};

/// The content of the three PEM files.
#[derive(Debug)]
pub(crate) struct Certificates {
    /// The earliest `notAfter` of the chain.
    expiry_unix_seconds: u64,
    certified_key: Arc<CertifiedKey>,
    server_verifier: Arc<WebPkiServerVerifier>,
    client_verifier: Arc<dyn ClientCertVerifier>,
}

impl Certificates {
    pub fn load(directory: &Path) -> Result<Self, CredentialsError> {
        let roots = parse_roots(&read_file(directory, CA_FILE)?)?;
        let chain = parse_certificates(&read_file(directory, CERTIFICATE_FILE)?, CERTIFICATE_FILE)?;
        verify_name(&chain[0])?;
        let key = PrivateKeyDer::from_pem_slice(&read_file(directory, KEY_FILE)?)
            .map_err(|_| CredentialsError::InvalidPem(KEY_FILE))?;
        let server_verifier =
            WebPkiServerVerifier::builder_with_provider(Arc::clone(&roots), create_provider());
        let client_verifier = WebPkiClientVerifier::builder_with_provider(roots, create_provider());
        let convert_error = |_| CredentialsError::InvalidPem(CA_FILE);
        let certificates = Self {
            expiry_unix_seconds: parse_earliest_expiry(&chain)?,
            certified_key: Arc::new(CertifiedKey::from_der(chain, key, &create_provider())?),
            server_verifier: server_verifier.build().map_err(convert_error)?,
            client_verifier: client_verifier.build().map_err(convert_error)?,
        };
        certificates.verify_own_chain()?;
        Ok(certificates)
    }

    /// Checks that peers and clients with the same authorities would accept this server.
    fn verify_own_chain(&self) -> Result<(), CredentialsError> {
        let chain = &self.certified_key.cert;
        let (name, now) = (get_tls_server_name(), UnixTime::now());
        (self.client_verifier.verify_client_cert(&chain[0], &chain[1..], now))
            .and_then(|_| {
                self.server_verifier.verify_server_cert(&chain[0], &chain[1..], &name, &[], now)
            })
            .map(drop)
            .map_err(CredentialsError::UntrustedCertificate)
    }
}

fn parse_earliest_expiry(chain: &[CertificateDer<'_>]) -> Result<u64, CredentialsError> {
    chain.iter().try_fold(u64::MAX, |earliest, der| {
        let (_, certificate) = x509_parser::parse_x509_certificate(der)
            .map_err(|_| CredentialsError::InvalidPem(CERTIFICATE_FILE))?;
        Ok(earliest.min(certificate.validity().not_after.timestamp().try_into().unwrap_or(0)))
    })
}

/// Delegates each step of a handshake to the current [`Certificates`].
#[derive(Debug)]
pub(crate) struct CertificateStore(ArcSwap<Certificates>);

impl CertificateStore {
    pub fn new(certificates: Certificates) -> Self {
        Self(ArcSwap::from_pointee(certificates))
    }

    pub fn replace_certificates(&self, certificates: Certificates) {
        self.0.store(Arc::new(certificates));
    }

    pub fn get_expiry_unix_seconds(&self) -> u64 {
        self.0.load().expiry_unix_seconds
    }

    pub fn check_expiry(&self) -> Result<(), CredentialsError> {
        if UnixTime::now().as_secs() <= self.get_expiry_unix_seconds() {
            return Ok(());
        }
        // The expired certificate may be an intermediate that the verified path does not use.
        self.0.load().verify_own_chain()
    }

    fn get_certified_key(&self) -> Arc<CertifiedKey> {
        Arc::clone(&self.0.load().certified_key)
    }
}

impl ResolvesServerCert for CertificateStore {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.get_certified_key())
    }
}

impl ResolvesClientCert for CertificateStore {
    fn resolve(&self, _: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        Some(self.get_certified_key())
    }

    fn has_certs(&self) -> bool {
        true
    }
}

impl ServerCertVerifier for CertificateStore {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let verifier = &self.0.load().server_verifier;
        verifier.verify_server_cert(certificate, intermediates, name, ocsp_response, now)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.0.load().server_verifier.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.0.load().server_verifier.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.load().server_verifier.supported_verify_schemes()
    }
}

impl ClientCertVerifier for CertificateStore {
    /// Clients authenticate with a token instead.
    fn client_auth_mandatory(&self) -> bool {
        false
    }

    /// A peer has only one certificate to choose from.
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.0.load().client_verifier.verify_client_cert(certificate, intermediates, now)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.0.load().client_verifier.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.0.load().client_verifier.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.load().client_verifier.supported_verify_schemes()
    }
}
