//! The handshake and the records, against those of rustls and against invalid input.

use std::sync::Arc;

use rustls::crypto::CryptoProvider;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, RootCertStore};
use stampede_credentials::{CA_FILE, Credentials, generate_credentials, get_tls_server_name};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::*;

const APPLICATION_DATA: u8 = 23;

fn create_credentials() -> (Credentials, TempDir) {
    let directory = TempDir::new().unwrap();
    generate_credentials(directory.path(), &[]).unwrap();
    (Credentials::load(directory.path()).unwrap(), directory)
}

async fn connect_sockets() -> [TcpStream; 2] {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let outbound = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let sockets = [outbound, listener.accept().await.unwrap().0];
    sockets.iter().for_each(|socket| socket.set_nodelay(true).unwrap());
    sockets
}

/// Returns the two ends of one connection.
async fn create_record_layers(credentials: &Credentials) -> [Box<RecordLayer>; 2] {
    let [outbound, inbound] = connect_sockets().await;
    let (client, server) = tokio::try_join!(
        connect_tls(credentials.get_peer_tls_config(), outbound),
        accept_tls(credentials.get_listener_tls_config(), inbound)
    )
    .unwrap();
    assert!(server.peer_certificate.is_some() && client.peer_certificate.is_some());
    [client.records, server.records]
}

fn open_input(receiver: &mut RecordLayer, input: &[u8]) -> std::io::Result<Vec<u8>> {
    receiver.open_records(&mut [&[0; HEADROOM_BYTES], input].concat()).map(<[u8]>::to_vec)
}

/// Returns a client that splits its handshake messages into small records.
fn create_client_config(directory: &TempDir, provider: CryptoProvider) -> Arc<ClientConfig> {
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(directory.path().join(CA_FILE)).unwrap()).unwrap();
    let builder = ClientConfig::builder_with_provider(provider.into());
    let builder = builder.with_safe_default_protocol_versions().unwrap();
    let mut config = builder.with_root_certificates(roots).with_no_client_auth();
    config.max_fragment_size = Some(100);
    config.into()
}

/// Has `stream` echo what `reference` sends, through key updates that either end starts.
async fn check_echo(stream: TlsStream, mut reference: tokio_rustls::TlsStream<TcpStream>) {
    let echo = tokio::spawn(async {
        let (mut reader, mut writer) = tokio::io::split(stream);
        tokio::io::copy(&mut reader, &mut writer).await?;
        writer.shutdown().await
    });
    for index in 0..300_usize {
        match &mut reference {
            _ if index >= 5 => {}
            tokio_rustls::TlsStream::Client(end) => end.get_mut().1.refresh_traffic_keys().unwrap(),
            tokio_rustls::TlsStream::Server(end) => end.get_mut().1.refresh_traffic_keys().unwrap(),
        }
        let length = [1, 16_383, 16_384, 16_385, 50_000].get(index).unwrap_or(&index);
        let expected = vec![index as u8; *length];
        reference.write_all(&expected).await.unwrap();
        reference.flush().await.unwrap();
        let mut actual = vec![1; *length];
        reference.read_exact(&mut actual).await.unwrap();
        assert!(actual == expected, "message {index} differs");
    }
    reference.shutdown().await.unwrap();
    assert_eq!(reference.read(&mut [0]).await.unwrap(), 0, "close_notify ends the stream");
    echo.await.unwrap().unwrap();
}

#[tokio::test]
async fn server_interoperates_with_rustls_in_every_cipher_suite() {
    let (credentials, directory) = create_credentials();
    let provider = CryptoProvider::clone(credentials.get_listener_tls_config().crypto_provider());
    for &suite in provider.cipher_suites.iter().filter(|suite| suite.tls13().is_some()) {
        let [outbound, inbound] = connect_sockets().await;
        let provider = CryptoProvider { cipher_suites: vec![suite], ..provider.clone() };
        let connector = TlsConnector::from(create_client_config(&directory, provider));
        let (reference, stream) = tokio::try_join!(
            connector.connect(get_tls_server_name(), outbound),
            accept_tls(credentials.get_listener_tls_config(), inbound)
        )
        .unwrap();
        assert!(stream.peer_certificate.is_none());
        check_echo(stream, reference.into()).await;
    }
}

#[tokio::test]
async fn client_interoperates_with_rustls() {
    let (credentials, [outbound, inbound]) = (create_credentials().0, connect_sockets().await);
    let (reference, stream) = tokio::try_join!(
        TlsAcceptor::from(credentials.get_listener_tls_config()).accept(inbound),
        connect_tls(credentials.get_peer_tls_config(), outbound)
    )
    .unwrap();
    check_echo(stream, reference.into()).await;
}

#[tokio::test]
async fn both_ends_learn_why_a_handshake_failed() {
    let [outbound, inbound] = connect_sockets().await;
    let (client, server) = tokio::join!(
        connect_tls(create_credentials().0.get_peer_tls_config(), outbound),
        accept_tls(create_credentials().0.get_listener_tls_config(), inbound)
    );
    let messages = [client, server].map(|result| result.err().unwrap().to_string());
    assert!(messages[0].contains("certificate") && messages[1].contains("alert"), "{messages:?}");
}

#[tokio::test]
async fn sender_replaces_its_key_at_the_limit_and_on_request() {
    let [mut client, mut server] = create_record_layers(&create_credentials().0).await;
    let measure_output = |sender: &mut RecordLayer| {
        let mut output = Vec::new();
        sender.seal_records(b"x", &mut output).unwrap();
        output.len()
    };
    open_input(&mut server, &client.seal_raw_record(&[24, 0, 0, 1, 1, 22])).unwrap();
    let updates = (0..250).filter(|_| measure_output(&mut server) > 30);
    assert_eq!(Vec::from_iter(updates), [0, 100, 200]);
}

#[tokio::test]
async fn records_may_be_padded_and_split_anywhere() {
    let [mut sender, mut receiver] = create_record_layers(&create_credentials().0).await;
    let message: Vec<u8> = (0..17_000).map(|index| (index % 251) as u8).collect();
    for chunk_bytes in [3, 4, 5, 1000, 16_405, 16_406, 16_407, 100_000] {
        let mut input = Vec::new();
        sender.seal_records(&message, &mut input).unwrap();
        input.extend(sender.seal_raw_record(&[APPLICATION_DATA]));
        input.extend(sender.seal_raw_record(&[7, 0, APPLICATION_DATA, 0, 0]));
        let chunks = input.chunks(chunk_bytes);
        let actual = chunks.flat_map(|chunk| open_input(&mut receiver, chunk).unwrap());
        assert!(actual.eq([&message[..], &[7, 0]].concat()), "chunks of {chunk_bytes} bytes");
    }
}

#[tokio::test]
async fn changed_record_yields_no_plaintext() {
    let credentials = create_credentials().0;
    for index in 0..23 {
        let [mut sender, mut receiver] = create_record_layers(&credentials).await;
        let mut input = sender.seal_raw_record(&[1, APPLICATION_DATA]);
        input[index] ^= 1;
        sender.seal_records(&[2; 1000], &mut input).unwrap();
        assert!(open_input(&mut receiver, &input).is_err(), "byte {index} was changed");
    }
}

#[tokio::test]
async fn invalid_records_end_the_input() {
    type CreateInput = fn(&mut RecordLayer) -> Vec<u8>;
    let cases: [(&str, CreateInput); 8] = [
        ("decrypt", |sender| sender.seal_raw_record(&[1, APPLICATION_DATA]).repeat(2)),
        ("decrypt", |_| vec![APPLICATION_DATA, 3, 3, 0, 0]),
        ("record size", |_| vec![APPLICATION_DATA, 3, 3, 0x41, 1]),
        ("record size", |sender| sender.seal_raw_record(&[APPLICATION_DATA; 16_386])),
        ("InnerPlaintext", |sender| sender.seal_raw_record(&[0; 4])),
        ("fatal alert", |sender| sender.seal_raw_record(&[2, 40, 21])),
        ("unexpected message", |sender| sender.seal_raw_record(&[24, 0, 0, 1, 2, 22])),
        ("EmptyFragments", |sender| {
            (0..33).flat_map(|_| sender.seal_raw_record(&[APPLICATION_DATA])).collect()
        }),
    ];
    let credentials = create_credentials().0;
    for (expected, create_input) in cases {
        let [mut sender, mut receiver] = create_record_layers(&credentials).await;
        let message =
            open_input(&mut receiver, &create_input(&mut sender)).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
        let valid_record = sender.seal_raw_record(&[1, APPLICATION_DATA]);
        assert!(open_input(&mut receiver, &valid_record).unwrap().is_empty());
    }
}
