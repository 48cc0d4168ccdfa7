//! Generation of a credentials directory.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, ExtendedKeyUsagePurpose, IsCa,
    KeyPair, KeyUsagePurpose, PKCS_ECDSA_P256_SHA256,
};
use stampede_protocol::handshake::{AccessLevel, TLS_SERVER_NAME};

use crate::{CA_FILE, CERTIFICATE_FILE, CredentialsError, KEY_FILE, get_token_file_name};

const PUBLIC_MODE: u32 = 0o644;
const SECRET_MODE: u32 = 0o600;

/// Writes a new authority, server certificate and one token per access level to `directory`.
///
/// The certificate is valid for [`TLS_SERVER_NAME`], for loopback, and for `hosts`, the names and
/// addresses under which HTTP clients reach the servers. The key of the authority is discarded.
pub fn generate_credentials(directory: &Path, hosts: &[String]) -> Result<(), CredentialsError> {
    let authority = create_authority()?;
    let key = generate_key()?;
    let certificate = create_server_parameters(hosts)?.signed_by(&key, &authority)?;
    let mut files = vec![
        (CA_FILE, authority.pem(), PUBLIC_MODE),
        (CERTIFICATE_FILE, certificate.pem(), PUBLIC_MODE),
        (KEY_FILE, key.serialize_pem(), SECRET_MODE),
    ];
    for access in AccessLevel::ALL {
        let [high, low]: [u128; 2] = rand::random();
        files.push((get_token_file_name(access), format!("{high:032x}{low:032x}\n"), SECRET_MODE));
    }

    let mut paths = files.iter().map(|(name, ..)| directory.join(name));
    if let Some(path) = paths.find(|path| path.exists()) {
        return Err(CredentialsError::AlreadyExists(path));
    }
    fs::create_dir_all(directory)
        .map_err(|cause| CredentialsError::File { path: directory.to_owned(), cause })?;
    for (name, content, mode) in files {
        let path = directory.join(name);
        let file = File::options().write(true).create_new(true).mode(mode).open(&path);
        file.and_then(|mut file| file.write_all(content.as_bytes()))
            .map_err(|cause| CredentialsError::File { path, cause })?;
    }
    Ok(())
}

/// P-256 is the fastest curve that browsers accept in a certificate.
fn generate_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)
}

fn create_authority() -> Result<CertifiedIssuer<'static, KeyPair>, rcgen::Error> {
    let mut parameters = CertificateParams::default();
    parameters.distinguished_name.push(DnType::CommonName, "Stampede cluster authority");
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    CertifiedIssuer::self_signed(parameters, generate_key()?)
}

fn create_server_parameters(hosts: &[String]) -> Result<CertificateParams, rcgen::Error> {
    let fixed_names = [TLS_SERVER_NAME, "localhost", "127.0.0.1", "::1"].map(str::to_owned);
    let mut parameters = CertificateParams::new([&fixed_names, hosts].concat())?;
    parameters.distinguished_name.push(DnType::CommonName, TLS_SERVER_NAME);
    parameters.use_authority_key_identifier_extension = true;
    parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    parameters.extended_key_usages =
        vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
    Ok(parameters)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Credentials;

    #[test]
    fn reload_requires_both_key_usages() {
        use ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
        let directory = tempfile::tempdir().unwrap();
        generate_credentials(directory.path(), &[]).unwrap();
        let credentials = Credentials::load(directory.path()).unwrap();
        for usages in [vec![ClientAuth], vec![ServerAuth], vec![ClientAuth, ServerAuth]] {
            let (authority, key) = (create_authority().unwrap(), generate_key().unwrap());
            let mut parameters = create_server_parameters(&[]).unwrap();
            parameters.extended_key_usages.clone_from(&usages);
            let certificate = parameters.signed_by(&key, &authority).unwrap();
            for (name, content) in [
                (CA_FILE, authority.pem()),
                (CERTIFICATE_FILE, certificate.pem()),
                (KEY_FILE, key.serialize_pem()),
            ] {
                fs::write(directory.path().join(name), content).unwrap();
            }
            assert_eq!(credentials.reload_files().is_ok(), usages.len() == 2, "{usages:?}");
        }
    }
}
