//! The certificates and access tokens of a cluster.
//!
//! All servers of a cluster share one credentials directory. A client needs only
//! [`CA_FILE`] and one token file.

mod certificates;
mod generate;
mod pki;
mod principals;
mod tls;
mod tokens;

use std::fmt;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use arc_swap::ArcSwap;
use rustls::{ClientConfig, ServerConfig};
use stampede_protocol::handshake::AccessLevel;

pub use generate::generate_credentials;
pub use pki::{get_tls_server_name, is_server_certificate};
pub use tls::create_client_tls_config;
pub use tokens::TokenGrant;

use crate::certificates::{CertificateStore, Certificates};
use crate::tokens::Tokens;

/// The certificate of the authority that signed [`CERTIFICATE_FILE`].
pub const CA_FILE: &str = "ca.pem";
/// The certificate chain that a server presents to clients and peers.
pub const CERTIFICATE_FILE: &str = "server.pem";
/// The private key of [`CERTIFICATE_FILE`].
pub const KEY_FILE: &str = "server.key";
/// The optional file with further principals and their tokens.
pub const PRINCIPALS_FILE: &str = "principals.toml";

const MIN_TOKEN_BYTES: usize = 16;

/// Returns the name of the file that holds the tokens of `access`, one per line.
pub fn get_token_file_name(access: AccessLevel) -> &'static str {
    match access {
        AccessLevel::ReadOnly => "read-only.token",
        AccessLevel::ReadWrite => "read-write.token",
        AccessLevel::Admin => "admin.token",
    }
}

/// Credentials could not be generated or loaded. No variant contains a secret.
#[derive(Debug, thiserror::Error)]
pub enum CredentialsError {
    /// A file could not be read or written.
    #[error("cannot access {path}: {cause}")]
    File {
        /// The file.
        path: PathBuf,
        /// The error of the operating system.
        cause: io::Error,
    },
    /// Generation would overwrite a file.
    #[error("{0} already exists; choose a directory without credentials")]
    AlreadyExists(PathBuf),
    /// A token file is empty or has a short token.
    #[error("{0} must hold one token per line, each of at least {MIN_TOKEN_BYTES} bytes")]
    InvalidToken(PathBuf),
    /// [`PRINCIPALS_FILE`] is malformed.
    #[error("invalid {PRINCIPALS_FILE}: {0}")]
    InvalidPrincipals(String),
    /// A file is not in the PEM format.
    #[error("{0} has no valid PEM section of the expected type")]
    InvalidPem(&'static str),
    /// A certificate or key is unusable.
    #[error("invalid certificate or key: {0}")]
    Tls(#[from] rustls::Error),
    /// Peers with the same files would refuse the certificate.
    #[error("{CERTIFICATE_FILE} is not valid under the authorities in {CA_FILE}: {0}")]
    UntrustedCertificate(rustls::Error),
    /// A certificate could not be created, for example for an invalid host name.
    #[error("cannot generate a certificate: {0}")]
    Generation(#[from] rcgen::Error),
}

/// The loaded content of a credentials directory. Its TLS configurations follow each reload.
pub struct Credentials {
    directory: PathBuf,
    initial_file_digest: u64,
    tokens: ArcSwap<Tokens>,
    certificates: Arc<CertificateStore>,
    tls: tls::Configs,
}

impl Credentials {
    /// Loads and validates the files in `directory`.
    pub fn load(directory: &Path) -> Result<Self, CredentialsError> {
        let initial_file_digest = compute_directory_digest(directory);
        let certificates = Arc::new(CertificateStore::new(Certificates::load(directory)?));
        Ok(Self {
            directory: directory.to_owned(),
            initial_file_digest,
            tokens: ArcSwap::from_pointee(Tokens::load(directory)?),
            tls: tls::Configs::new(&certificates)?,
            certificates,
        })
    }

    /// Reads the directory again. After an error, the previous content stays in effect.
    pub fn reload_files(&self) -> Result<(), CredentialsError> {
        let certificates = Certificates::load(&self.directory)?;
        let mut tokens = Tokens::load(&self.directory)?;
        tokens.inherit_grants(&self.tokens.load());
        self.certificates.replace_certificates(certificates);
        self.tokens.store(Arc::new(tokens));
        Ok(())
    }

    /// Returns a digest of the content of the files, which changes when one of them does.
    pub fn compute_file_digest(&self) -> u64 {
        compute_directory_digest(&self.directory)
    }

    /// Returns the result of [`Self::compute_file_digest`] from just before [`Self::load`] read the files.
    pub fn get_initial_file_digest(&self) -> u64 {
        self.initial_file_digest
    }

    /// Returns the earliest expiry time of the certificates in [`CERTIFICATE_FILE`].
    pub fn get_expiry_unix_seconds(&self) -> u64 {
        self.certificates.get_expiry_unix_seconds()
    }

    /// Fails if the loaded certificate chain has expired, so that peers and clients refuse it.
    pub fn check_expiry(&self) -> Result<(), CredentialsError> {
        self.certificates.check_expiry()
    }

    /// Returns the principal of `token`, or the lowest access level that lists it. Comparisons take constant time.
    pub fn authenticate_token(&self, token: &str) -> Option<TokenGrant> {
        self.tokens.load().authenticate_token(token)
    }

    /// Returns the first token of `access`.
    pub fn get_token(&self, access: AccessLevel) -> String {
        self.tokens.load().get_first_token(access).to_owned()
    }

    /// Returns the configuration of the HTTP port, which asks for no client certificate.
    pub fn get_http_tls_config(&self) -> Arc<ServerConfig> {
        Arc::clone(&self.tls.http)
    }

    /// Returns the configuration of the binary port, which verifies a certificate if the caller
    /// presents one.
    pub fn get_listener_tls_config(&self) -> Arc<ServerConfig> {
        Arc::clone(&self.tls.listener)
    }

    /// Returns the configuration of a client that trusts the cluster's authority.
    pub fn get_client_tls_config(&self) -> Arc<ClientConfig> {
        Arc::clone(&self.tls.client)
    }

    /// Returns the configuration with which a server dials a peer and presents its certificate.
    pub fn get_peer_tls_config(&self) -> Arc<ClientConfig> {
        Arc::clone(&self.tls.peer)
    }
}

fn compute_directory_digest(directory: &Path) -> u64 {
    let names = [CA_FILE, CERTIFICATE_FILE, KEY_FILE, PRINCIPALS_FILE];
    let names = names.into_iter().chain(AccessLevel::ALL.map(get_token_file_name));
    let mut hasher = DefaultHasher::new();
    names.for_each(|name| read_file(directory, name).ok().hash(&mut hasher));
    hasher.finish()
}

fn read_file(directory: &Path, name: &str) -> Result<Vec<u8>, CredentialsError> {
    let path = directory.join(name);
    std::fs::read(&path).map_err(|cause| CredentialsError::File { path, cause })
}

impl fmt::Debug for Credentials {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Credentials").finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use rcgen::{KeyPair, PKCS_ECDSA_P256_SHA256};
    use rustls::pki_types::PrivateKeyDer;
    use rustls::pki_types::pem::PemObject;
    use rustls::{ClientConnection, Connection, HandshakeKind, NamedGroup, ServerConnection};

    use super::*;

    fn create_directory() -> tempfile::TempDir {
        let directory = tempfile::tempdir().unwrap();
        generate_credentials(directory.path(), &["shop.example".to_owned()]).unwrap();
        directory
    }

    #[test]
    fn each_token_grants_its_own_level_only() {
        let credentials = Credentials::load(create_directory().path()).unwrap();
        for access in AccessLevel::ALL {
            let token = credentials.get_token(access);
            assert_eq!(
                credentials.authenticate_token(&token).unwrap().principal.name,
                access.to_string()
            );
            assert!(credentials.authenticate_token(&token[1..]).is_none());
            assert!(!format!("{credentials:?}").contains(&token));
        }
        assert!(credentials.authenticate_token("").is_none());
    }

    #[test]
    fn reload_revokes_only_the_removed_token() {
        let directory = create_directory();
        let credentials = Credentials::load(directory.path()).unwrap();
        let grants = AccessLevel::ALL
            .map(|access| credentials.authenticate_token(&credentials.get_token(access)).unwrap());
        std::fs::write(directory.path().join("admin.token"), "a-replacement-token").unwrap();
        credentials.reload_files().unwrap();
        assert_eq!(grants.map(|grant| grant.is_revoked()), [false, false, true]);
        assert_eq!(credentials.get_token(AccessLevel::Admin), "a-replacement-token");
    }

    #[test]
    fn reload_of_a_partly_replaced_directory_changes_nothing() {
        let (directory, replacement) = (create_directory(), create_directory());
        let credentials = Credentials::load(directory.path()).unwrap();
        let token = credentials.get_token(AccessLevel::Admin);
        let replace_file = |name| {
            std::fs::copy(replacement.path().join(name), directory.path().join(name)).unwrap();
        };
        replace_file("admin.token");
        for name in [CERTIFICATE_FILE, KEY_FILE] {
            replace_file(name);
            assert!(credentials.reload_files().is_err(), "{name}");
            assert!(credentials.authenticate_token(&token).is_some());
        }
        replace_file(CA_FILE);
        credentials.reload_files().unwrap();
        assert!(credentials.authenticate_token(&token).is_none());
    }

    /// Sends the pending handshake messages of `sender` to `receiver`.
    fn transfer_records(sender: &mut Connection, receiver: &mut Connection) {
        let mut bytes = Vec::new();
        while sender.wants_write() {
            sender.write_tls(&mut bytes).unwrap();
        }
        let mut unread = &bytes[..];
        while !unread.is_empty() {
            receiver.read_tls(&mut unread).unwrap();
            receiver.process_new_packets().unwrap();
        }
    }

    #[test]
    fn handshake_uses_the_fast_curves() {
        let directory = create_directory();
        let credentials = Credentials::load(directory.path()).unwrap();
        let client =
            ClientConnection::new(credentials.get_client_tls_config(), get_tls_server_name());
        let server = ServerConnection::new(credentials.get_listener_tls_config());
        let (mut client, mut server) = (client.unwrap().into(), server.unwrap().into());
        transfer_records(&mut client, &mut server);
        transfer_records(&mut server, &mut client);
        assert_eq!(client.handshake_kind(), Some(HandshakeKind::Full));
        assert_eq!(client.negotiated_key_exchange_group().unwrap().name(), NamedGroup::X25519);
        let key_pem = std::fs::read(directory.path().join(KEY_FILE)).unwrap();
        let key = PrivateKeyDer::from_pem_slice(&key_pem).unwrap();
        assert_eq!(KeyPair::try_from(&key).unwrap().algorithm(), &PKCS_ECDSA_P256_SHA256);
    }

    #[test]
    fn generation_keeps_existing_files_and_restricts_secrets() {
        let directory = create_directory();
        let key_path = directory.path().join(KEY_FILE);
        let key = std::fs::read(&key_path).unwrap();
        let result = generate_credentials(directory.path(), &[]);
        assert!(matches!(result, Err(CredentialsError::AlreadyExists(_))));
        assert_eq!(std::fs::read(&key_path).unwrap(), key);
        assert_eq!(key_path.metadata().unwrap().permissions().mode() & 0o077, 0);
    }

    #[test]
    fn token_of_two_principals_is_refused() {
        let directory = create_directory();
        let credentials = Credentials::load(directory.path()).unwrap();
        let text = format!("[shop]\ntokens = ['{}']", credentials.get_token(AccessLevel::Admin));
        std::fs::write(directory.path().join(PRINCIPALS_FILE), text).unwrap();
        let message = credentials.reload_files().unwrap_err().to_string();
        assert!(message.ends_with(r#""shop" repeats a token of "admin""#), "{message}");
    }

    #[test]
    fn empty_token_file_is_refused() {
        let directory = create_directory();
        std::fs::write(directory.path().join("admin.token"), "\n").unwrap();
        let result = Credentials::load(directory.path());
        assert!(matches!(result, Err(CredentialsError::InvalidToken(_))));
    }
}
