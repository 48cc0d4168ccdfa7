//! Times the requests of a file through the Rust client or the HTTP API, in a closed loop.
//!
//! `bench/measure_width.py` runs it.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use anyhow::ensure;
use clap::Parser;
use http_body_util::BodyExt;
use hyper::client::conn::http1;
use hyper_util::rt::TokioIo;
use serde_json::json;
use stampede_client::{Client, ClientOptions, Target, Transaction};
use stampede_credentials::{Credentials, get_tls_server_name};
use stampede_json::{TransactionRequest, parse_json};
use stampede_protocol::client::RequestBody;
use stampede_protocol::handshake::AccessLevel;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio_rustls::TlsConnector;

#[derive(Parser)]
struct Arguments {
    /// One JSON array of operations per line
    file: PathBuf,
    /// The address of a server
    address: String,
    /// Whether the address is that of the HTTP API
    #[arg(long)]
    http: bool,
    /// The credentials of a cluster with TLS
    #[arg(long, value_name = "DIRECTORY")]
    credentials: Option<PathBuf>,
    /// The number of Rust clients, or of HTTP connections
    #[arg(long, default_value_t = 1)]
    clients: usize,
    /// The number of concurrent requests of each Rust client
    #[arg(long, default_value_t = 1, conflicts_with = "http")]
    depth: usize,
    /// Repeat the file for this time instead of running each line once
    #[arg(long)]
    seconds: Option<u64>,
}

struct Request {
    operations: String,
    transaction: Transaction,
}

enum Sender {
    Native(Client),
    Http { connection: http1::SendRequest<String>, authorization: String },
}

impl Sender {
    async fn send_request(&mut self, request: &Request) -> anyhow::Result<()> {
        match self {
            Self::Native(client) => {
                client.execute(&request.transaction).await?.decode_results(&request.transaction)?;
            }
            Self::Http { connection, authorization } => {
                let (key, operations) = (rand::random::<u64>(), &request.operations);
                let body = format!(r#"{{"idempotency_key":"{key}","operations":{operations}}}"#);
                let request = hyper::Request::post("/v1/transactions")
                    .header("host", "localhost")
                    .header("authorization", authorization.as_str())
                    .header("content-type", "application/json");
                connection.ready().await?;
                let response = connection.send_request(request.body(body)?).await?;
                let status = response.status();
                let body = response.into_body().collect().await?.to_bytes();
                ensure!(status == 200, "{}", String::from_utf8_lossy(&body));
            }
        }
        Ok(())
    }
}

/// Opens every connection, so that none is opened during the measurement.
async fn create_senders(arguments: &Arguments) -> anyhow::Result<Vec<Sender>> {
    let mut options = ClientOptions::new([&arguments.address]);
    if let Some(directory) = &arguments.credentials {
        let credentials = Credentials::load(directory)?;
        options.tls = Some(credentials.get_client_tls_config());
        options.token = credentials.get_token(AccessLevel::ReadWrite);
    }
    let mut senders = Vec::new();
    for _ in 0..arguments.clients {
        if arguments.http {
            let socket = TcpStream::connect(&arguments.address).await?;
            socket.set_nodelay(true)?;
            let connection = match options.tls.clone().map(TlsConnector::from) {
                Some(tls) => start_http(tls.connect(get_tls_server_name(), socket).await?).await?,
                None => start_http(socket).await?,
            };
            let authorization = format!("Bearer {}", options.token);
            senders.push(Sender::Http { connection, authorization });
        } else {
            let client = Client::connect(options.clone()).await?;
            for server in client.get_routing().await?.servers.into_keys() {
                client.call(Target::Server(server), &RequestBody::Ping).await?;
            }
            senders.extend((0..arguments.depth).map(|_| Sender::Native(client.clone())));
        }
    }
    Ok(senders)
}

async fn start_http(
    stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
) -> anyhow::Result<http1::SendRequest<String>> {
    let (sender, connection) = http1::handshake(TokioIo::new(stream)).await?;
    tokio::spawn(connection);
    Ok(sender)
}

fn parse_request(operations: &str) -> anyhow::Result<Request> {
    let body = format!(r#"{{"operations":{operations}}}"#);
    let transaction = parse_json::<TransactionRequest>(body.as_bytes())?.into_transaction()?;
    Ok(Request { operations: operations.to_owned(), transaction })
}

#[tokio::main(worker_threads = 4)]
async fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let text = std::fs::read_to_string(&arguments.file)?;
    let requests: Arc<[Request]> = text.lines().map(parse_request).collect::<Result<_, _>>()?;
    let senders = create_senders(&arguments).await?;
    let (start, next_index) = (Instant::now(), Arc::new(AtomicUsize::new(0)));
    let duration = arguments.seconds.map(Duration::from_secs);
    let tasks = JoinSet::from_iter(senders.into_iter().map(|mut sender| {
        let (requests, next_index) = (Arc::clone(&requests), Arc::clone(&next_index));
        async move {
            let mut samples = Vec::new();
            loop {
                let (index, sent_at) = (next_index.fetch_add(1, Ordering::Relaxed), Instant::now());
                if duration.map_or(index >= requests.len(), |duration| sent_at - start >= duration)
                {
                    return samples;
                }
                let result = sender.send_request(&requests[index % requests.len()]).await;
                samples.push((sent_at.elapsed(), result.err()));
            }
        }
    }));
    let mut samples = Vec::from_iter(tasks.join_all().await.into_iter().flatten());
    let seconds = start.elapsed().as_secs_f64();
    ensure!(!samples.is_empty(), "the file has no request");
    samples.sort_unstable_by_key(|(latency, _)| *latency);
    let get_quantile_ms =
        |percent: usize| samples[samples.len() * percent / 100].0.as_secs_f64() * 1e3;
    let errors = Vec::from_iter(samples.iter().filter_map(|(_, error)| error.as_ref()));
    let report = json!({
        "committed_per_s": (samples.len() - errors.len()) as f64 / seconds,
        "p50_ms": get_quantile_ms(50),
        "p99_ms": get_quantile_ms(99),
        "failed_count": errors.len(),
        "first_error": errors.first().map(ToString::to_string),
    });
    println!("{report}");
    Ok(())
}
