//! What a client sends on a connection without TLS.

use stampede_client::{Client, ClientOptions, Connection};
use stampede_protocol::frame::decode;
use stampede_protocol::handshake::{Caller, Hello};
use stampede_protocol::id::ServerId;
use tokio::net::TcpListener;

use crate::bad_input::read_body;

/// Returns the token in the first frame that `connect` sends to an address.
async fn capture_token<F: Future>(connect: impl FnOnce(String, ClientOptions) -> F) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let options = ClientOptions { token: "secret".to_owned(), ..ClientOptions::new([&address]) };
    let read_hello = async { read_body(&mut listener.accept().await.unwrap().0).await };
    let body = tokio::select! {
        body = read_hello => body,
        _ = connect(address, options) => panic!("the client has ended without a reply"),
    };
    match decode::<Hello>(&body).unwrap().caller {
        Caller::Client { token }
        | Caller::ProxyClient { token, .. }
        | Caller::Multiplexer { token } => token,
        _ => panic!("the caller is no client"),
    }
}

#[tokio::test]
async fn client_without_a_ca_file_sends_no_token() {
    let tokens = [
        capture_token(|_, options| Client::connect(options)).await,
        capture_token(async |address, options| Connection::connect(&address, &options).await).await,
        capture_token(async |address, options| {
            Connection::connect_with_target(&address, Some(ServerId(1)), &options).await
        })
        .await,
        capture_token(async |address, options| {
            Connection::connect_multiplexer(&address, &options).await
        })
        .await,
    ];
    assert_eq!(tokens, [""; 4]);
}
