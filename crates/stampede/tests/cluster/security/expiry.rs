//! A certificate that expires while its server runs.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use rustix::process::Signal;
use rustls::pki_types::UnixTime;
use rustls::time_provider::TimeProvider;
use stampede_credentials::{CA_FILE, CERTIFICATE_FILE, Credentials, KEY_FILE};
use stampede_protocol::handshake::AccessLevel;

use super::{exchange_bytes, start_secure_cluster};
use crate::harness::wait_until;

/// Lets a client accept a certificate that has expired since the given time.
#[derive(Debug)]
struct FixedClock(UnixTime);

impl TimeProvider for FixedClock {
    fn current_time(&self) -> Option<UnixTime> {
        Some(self.0)
    }
}

fn append_authority(directory: &Path) -> CertifiedIssuer<'static, KeyPair> {
    let mut parameters = CertificateParams::default();
    parameters.distinguished_name.push(DnType::CommonName, "Test authority");
    parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    let authority = CertifiedIssuer::self_signed(parameters, KeyPair::generate().unwrap()).unwrap();
    let path = directory.join(CA_FILE);
    std::fs::write(&path, std::fs::read_to_string(&path).unwrap() + &authority.pem()).unwrap();
    authority
}

fn issue_certificate(directory: &Path, authority: &CertifiedIssuer<KeyPair>, expiry_seconds: u64) {
    let mut parameters = CertificateParams::new(["stampede".to_owned()]).unwrap();
    parameters.not_after = rcgen::date_time_ymd(1970, 1, 1) + Duration::from_secs(expiry_seconds);
    let key = KeyPair::generate().unwrap();
    let certificate = parameters.signed_by(&key, authority).unwrap();
    std::fs::write(directory.join(CERTIFICATE_FILE), certificate.pem()).unwrap();
    std::fs::write(directory.join(KEY_FILE), key.serialize_pem()).unwrap();
}

#[tokio::test]
async fn expired_certificate_fails_the_probes_until_it_is_renewed() {
    let mut cluster = start_secure_cluster().await;
    let directory = cluster.get_options().get_credentials_directory();
    let authority = append_authority(&directory);
    let credentials = Credentials::load(&directory).unwrap();
    let mut config = credentials.get_client_tls_config();
    Arc::make_mut(&mut config).time_provider = Arc::new(FixedClock(UnixTime::now()));
    let address = cluster.get_servers()[0].http_address.clone();
    let token = credentials.get_token(AccessLevel::ReadOnly);
    let wait_for_response = async |path: &str, expected_text: &str| {
        let request = format!(
            "GET {path} HTTP/1.0\r\nHost: {address}\r\nAuthorization: Bearer {token}\r\n\r\n"
        );
        wait_until(&format!("{path} contains {expected_text:?}"), async || {
            let response = exchange_bytes(&address, config.clone(), request.as_bytes()).await;
            String::from_utf8(response).unwrap().contains(expected_text)
        })
        .await;
    };
    let format_metric = |value| format!("stampede_certificate_expiry_timestamp_seconds {value}\n");

    let expiry_seconds = UnixTime::now().as_secs() + 8;
    issue_certificate(&directory, &authority, expiry_seconds);
    cluster.send_signal(0, Signal::HUP);
    wait_for_response("/metrics", &format_metric(expiry_seconds)).await;
    wait_for_response("/readyz", "certificate expired").await;
    wait_for_response("/servingz", "certificate expired").await;
    wait_for_response("/metrics", "stampede_ready 0\n").await;
    wait_for_response("/healthz", "200 OK").await;
    let error = Credentials::load(&directory).unwrap_err().to_string();
    assert!(error.contains("certificate expired"), "{error}");

    issue_certificate(&directory, &authority, expiry_seconds + 3600);
    cluster.send_signal(0, Signal::HUP);
    wait_for_response("/metrics", &format_metric(expiry_seconds + 3600)).await;
    wait_for_response("/readyz", "200 OK").await;
}
