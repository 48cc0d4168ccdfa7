//! Tests of the HTTP API. Every exchange is checked against the server's OpenAPI description.

mod access;
mod bulk_reads;
mod client_pool;
mod dashboard;
mod delayed_requests;
mod limits;
mod operations;
mod read_levels;
mod transactions;

use std::sync::Arc;

use http_body_util::BodyExt;
use hyper::header::{HeaderName, HeaderValue};
use hyper::{Request, Response};
use hyper_util::rt::TokioIo;
use rustls::ClientConfig;
use serde_json::{Value, json};
use stampede_credentials::get_tls_server_name;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

use crate::harness::{TEST_TIMEOUT, TestCluster, wait_until};

const TRANSACTIONS: &str = "/v1/transactions";
const STATUS: &str = "/v1/transactions/status";

/// Sends each request on a new connection.
#[derive(Clone)]
pub struct HttpClient {
    address: String,
    tls: Option<Arc<ClientConfig>>,
    headers: Vec<(&'static str, String)>,
    /// Null for a service without an OpenAPI description.
    description: Arc<Value>,
}

impl HttpClient {
    fn new(address: &str) -> Self {
        let headers = vec![("host", address.into()), ("content-type", "application/json".into())];
        Self { address: address.into(), tls: None, headers, description: Arc::default() }
    }

    pub async fn connect(cluster: &TestCluster, index: usize) -> Self {
        let mut client = Self::new(&cluster.get_servers()[index].http_address);
        client.tls =
            cluster.get_credentials().map(|credentials| credentials.get_client_tls_config());
        client.description = Arc::new(client.get("/openapi.json").await.1);
        client
    }

    pub fn with_header(&self, name: &'static str, value: impl Into<String>) -> Self {
        let mut client = self.clone();
        client.headers.push((name, value.into()));
        client
    }

    pub async fn get(&self, path: &str) -> (u16, Value) {
        self.send("GET", path, String::new()).await
    }

    /// Returns the first answer of `/readyz` other than 503, which a ready server also gives for
    /// the length of an election.
    async fn wait_for_readiness(&self) -> (u16, Value) {
        let mut response = Default::default();
        wait_until("the server is ready", async || {
            response = self.get("/readyz").await;
            response.0 != 503
        })
        .await;
        response
    }

    pub async fn post(&self, path: &str, body: Value) -> (u16, Value) {
        self.send("POST", path, body.to_string()).await
    }

    /// Runs `operations` under a new key.
    async fn execute(&self, operations: Value) -> (u16, Value) {
        let key = rand::random::<u64>().to_string();
        let body = json!({"idempotency_key": key, "timeout_ms": 30_000, "operations": operations});
        self.post(TRANSACTIONS, body).await
    }

    /// Returns the results of `operations`, which must commit.
    async fn commit(&self, operations: Value) -> Value {
        let (status, mut body) = self.execute(operations).await;
        assert_eq!((status, &body["status"]), (200, &json!("committed")), "{body}");
        body["results"].take()
    }

    /// Returns the status code and the body, as a JSON string if it is not JSON.
    async fn send(&self, method: &str, path: &str, body: String) -> (u16, Value) {
        let exchange =
            tokio::time::timeout(2 * TEST_TIMEOUT, self.exchange(method, path, body.clone()));
        let (parts, text) = exchange.await.expect("the server answers").into_parts();
        let status = parts.status.as_u16();
        let is_json = parts.headers["content-type"].as_bytes().starts_with(b"application/json");
        let response = if is_json { serde_json::from_str(&text).unwrap() } else { json!(text) };
        if let Some(operation) = self.find_operation(method, path) {
            let described = format!("{operation}/responses/{status}");
            assert!(self.description.pointer(&described).is_some(), "{described}: {response}");
            if is_json {
                self.assert_schema(&described, &response);
            }
            if status == 200 && method == "POST" {
                self.assert_schema(&format!("{operation}/requestBody"), &body.parse().unwrap());
            }
        }
        (status, response)
    }

    async fn exchange(&self, method: &str, path: &str, body: String) -> Response<String> {
        self.try_exchange(method, path, body).await.unwrap()
    }

    async fn try_exchange(
        &self,
        method: &str,
        path: &str,
        body: String,
    ) -> hyper::Result<Response<String>> {
        let mut request = Request::builder().method(method).uri(path).body(body).unwrap();
        for (name, value) in &self.headers {
            let value = HeaderValue::from_str(value).unwrap();
            request.headers_mut().insert(HeaderName::from_static(name), value);
        }
        let socket = TcpStream::connect(&self.address).await.unwrap();
        let Some(tls) = self.tls.clone() else { return send_request(socket, request).await };
        let stream = TlsConnector::from(tls).connect(get_tls_server_name(), socket).await;
        send_request(stream.unwrap(), request).await
    }

    /// Returns the JSON pointer of the operation that describes a request.
    fn find_operation(&self, method: &str, path: &str) -> Option<String> {
        let path = path.split('?').next()?;
        let path =
            if path.ends_with("/migrate") { "/v1/partitions/{partition}/migrate" } else { path };
        let pointer = format!("/paths/{}/{}", path.replace('/', "~1"), method.to_lowercase());
        self.description.pointer(&pointer).is_some().then_some(pointer)
    }

    fn assert_schema(&self, pointer: &str, instance: &Value) {
        let pointer = format!("{pointer}/content/application~1json/schema");
        let mut schema = self.description.pointer(&pointer).expect(&pointer).clone();
        schema["components"] = self.description["components"].clone();
        let (mut compiler, mut schemas) = (boon::Compiler::new(), boon::Schemas::new());
        compiler.add_resource("urn:schema", schema).unwrap();
        let index = compiler.compile("urn:schema", &mut schemas).unwrap();
        if let Err(error) = schemas.validate(instance, index) {
            panic!("{pointer}: {error:#}");
        }
    }
}

async fn send_request(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    request: Request<String>,
) -> hyper::Result<Response<String>> {
    let (mut sender, connection) =
        hyper::client::conn::http1::handshake(TokioIo::new(stream)).await.unwrap();
    tokio::spawn(connection);
    let (parts, body) = sender.send_request(request).await?.into_parts();
    let bytes = body.collect().await?.to_bytes();
    Ok(Response::from_parts(parts, String::from_utf8(bytes.into()).unwrap()))
}

/// Asserts the status code and error code of a response, and a part of its message.
#[track_caller]
fn assert_error((status, body): &(u16, Value), expected: (u16, &str), expected_text: &str) {
    let error = &body["error"];
    assert_eq!((*status, error["code"].as_str().unwrap_or_default()), expected, "{body}");
    assert_eq!(error["retryable"], *status == 503, "{body}");
    assert_eq!(body["status"], if *status == 504 { "unknown" } else { "aborted" });
    assert!(error["message"].as_str().unwrap().contains(expected_text), "{body}");
}
