//! Relays that change one byte of a connection without TLS.

use std::sync::Arc;
use std::sync::atomic::{AtomicI32, Ordering};

use stampede_client::{Client, ClientOptions, Row, Transaction};
use stampede_protocol::handshake::AccessLevel;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::harness::{TEST_TIMEOUT, TestCluster, run_command, run_on_cluster};
use crate::proxy::start_proxy;

const RELAY_HOST: &str = "127.0.0.45";
const PAYEE: &str = "account-1000-of-ada";

/// The number of packets with [`PAYEE`] up to the one that is changed.
type MatchCounter = Arc<AtomicI32>;

async fn copy_packets(
    mut input: impl AsyncRead + Unpin,
    mut output: impl AsyncWrite + Unpin,
    counter: &MatchCounter,
) -> std::io::Result<()> {
    let mut packet = Vec::with_capacity(1 << 18);
    while input.read_buf(&mut packet).await? > 0 {
        if let Some(offset) = packet.windows(PAYEE.len()).position(|text| text == PAYEE.as_bytes())
            && counter.fetch_sub(1, Ordering::Relaxed) == 1
        {
            packet[offset] ^= 1;
        }
        output.write_all(&packet).await?;
        packet.clear();
    }
    output.shutdown().await
}

async fn relay_connections(listener: TcpListener, target: String, counter: MatchCounter) {
    while let Ok((mut inbound, _)) = listener.accept().await {
        let (target, counter) = (target.clone(), Arc::clone(&counter));
        tokio::spawn(async move {
            let mut outbound = TcpStream::connect(target).await?;
            inbound.set_nodelay(true).and(outbound.set_nodelay(true))?;
            let (first, second) = (inbound.split(), outbound.split());
            tokio::try_join!(
                copy_packets(first.0, second.1, &counter),
                copy_packets(second.0, first.1, &counter)
            )
        });
    }
}

/// Starts a cluster whose servers advertise relays, and returns the addresses of those.
async fn start_relayed_cluster(counter: &MatchCounter) -> (TestCluster, Vec<String>) {
    let (mut cluster, mut addresses) = (TestCluster::start().await, Vec::new());
    cluster.shut_down().await;
    for target in cluster.get_addresses() {
        let address = format!("{RELAY_HOST}:{}", target.rsplit_once(':').unwrap().1);
        let listener = TcpListener::bind(&address).await.unwrap();
        tokio::spawn(relay_connections(listener, target, Arc::clone(counter)));
        addresses.push(address);
    }
    for index in 0..addresses.len() {
        let command = cluster.get_command_mut(index);
        let seeds_index = command.iter().position(|argument| argument == "--seeds").unwrap();
        command[seeds_index + 1] = addresses.join(",");
        command.push(format!("--advertise-host={RELAY_HOST}"));
        // The data directory holds the addresses without relays.
        std::fs::remove_dir_all(&cluster.get_servers()[index].data_dir).unwrap();
        std::fs::create_dir(&cluster.get_servers()[index].data_dir).unwrap();
        cluster.restart_server(index).unwrap();
    }
    run_command(&["init", "--cluster", &addresses.join(",")]).await;
    cluster.wait_until_ready(TEST_TIMEOUT).await.unwrap();
    (cluster, addresses)
}

#[tokio::test]
async fn changed_byte_reaches_no_copy_no_client_and_no_export() {
    let counter = MatchCounter::default();
    let (cluster, addresses) = start_relayed_cluster(&counter).await;
    let (_proxy, proxy_options) = start_proxy(&cluster).await;
    let row = Row::new().with("payee", PAYEE);
    let assert_byte_was_changed = || assert!(counter.load(Ordering::Relaxed) <= 0);
    for options in [cluster.create_client_options(AccessLevel::Admin), proxy_options] {
        let options = ClientOptions { addresses: addresses.clone(), ..options };
        let client = Client::connect(options).await.unwrap();
        // The first packet is the request, and the second the entry for a follower.
        for packet_count in [1, 2] {
            counter.store(packet_count, Ordering::Relaxed);
            let mut transaction = Transaction::new();
            transaction.put(("accounts", "ada"), &row);
            client.execute(&transaction).await.unwrap();
            assert_byte_was_changed();
            run_on_cluster(&cluster, &["verify"]).await;

            counter.store(1, Ordering::Relaxed);
            assert_eq!(client.get(("accounts", "ada")).await.unwrap().unwrap(), row);
            assert_byte_was_changed();
        }
    }
    counter.store(1, Ordering::Relaxed);
    let export = run_on_cluster(&cluster, &["export"]).await;
    assert_byte_was_changed();
    assert!(export.contains(PAYEE), "{export}");
}
