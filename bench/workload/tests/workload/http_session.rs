//! The connection pool of the HTTP generator, against servers that close every connection.

use std::net::TcpListener;
use std::sync::mpsc::{Receiver, channel};
use std::time::Instant;

use rand::rngs::SmallRng;
use stampede_client::{ClientOptions, Commit, Failure, Transaction, TransactionOptions};
use stampede_protocol::time::Timestamp;
use stampede_workload::bench::options::BenchOptions;
use stampede_workload::http::HttpSession;
use stampede_workload::load::{Clock, Load, TransactionType};
use stampede_workload::session::{Plan, Workload};

const POOL_SIZE: usize = 256;

#[derive(Default)]
struct EmptyWorkload(Transaction, TransactionOptions);

impl Workload for EmptyWorkload {
    type Request = ();
    type Output = ();

    fn draw_request(&mut self, _: Timestamp, _: &mut SmallRng) -> (TransactionType, ()) {
        (TransactionType::Checkout, ())
    }

    fn encode_request(&mut self, _: &()) -> Plan<'_> {
        Plan::OneShot(&self.0, &self.1)
    }

    fn handle_outcome(&mut self, _: (), _: &Result<Commit, Failure>, _: Timestamp) {}

    fn finish(self) {}
}

/// Returns the address of a server, and a channel that gets one item for each of its connections.
fn start_closing_server() -> (String, Receiver<()>) {
    let (listener, (sender, receiver)) = (TcpListener::bind("127.0.0.1:0").unwrap(), channel());
    let address = listener.local_addr().unwrap().to_string();
    std::thread::spawn(move || listener.incoming().try_for_each(|_socket| sender.send(())));
    (address, receiver)
}

#[tokio::test]
async fn failed_connection_moves_to_the_next_server() {
    let (first_address, _first_connections) = start_closing_server();
    let (last_address, last_connections) = start_closing_server();
    // No connection of the pool starts at the last address.
    let addresses = [vec![first_address; POOL_SIZE], vec![last_address]].concat();
    let client_options = ClientOptions::new(addresses.clone());
    let session = HttpSession::new(&addresses, &client_options, EmptyWorkload::default()).unwrap();
    let clock = Clock::new(Instant::now());
    let options = BenchOptions::default().generator.to_load_options(clock, 1000, &[]);
    let load = Load::start(&options, vec![session]);
    load.stop_at(Timestamp(200_000));
    load.finish().await.unwrap();
    assert!(last_connections.try_recv().is_ok());
}
