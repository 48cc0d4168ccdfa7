//! Drives the handshake of rustls on a socket, and takes its keys.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use rustls::client::{ClientConnectionData, UnbufferedClientConnection};
use rustls::server::{ServerConnectionData, UnbufferedServerConnection};
use rustls::unbuffered::{
    ConnectionState, EncodeError, EncodeTlsData, UnbufferedConnectionCommon as Connection,
    UnbufferedStatus,
};
use rustls::{ClientConfig, ServerConfig};
use stampede_credentials::get_tls_server_name;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::records::{HEADER_BYTES, KeySchedule};
use super::{RecordLayer, TlsStream, convert_error};

type ProcessRecords<Data> =
    for<'c, 'i> fn(&'c mut Connection<Data>, &'i mut [u8]) -> UnbufferedStatus<'c, 'i, Data>;

/// Bounds the memory of one handshake. rustls itself refuses a message above half of this.
const MAX_INPUT_BYTES: usize = 128 << 10;

/// Performs the server's side of a handshake on `socket`.
pub(crate) async fn accept_tls(
    config: Arc<ServerConfig>,
    mut socket: TcpStream,
) -> io::Result<TlsStream> {
    let mut connection = UnbufferedServerConnection::new(config).map_err(convert_error)?;
    let process_records = Connection::<ServerConnectionData>::process_tls_records;
    run_handshake(&mut connection, process_records, &mut socket).await?;
    let peer_certificate = connection.peer_certificates().and_then(<[_]>::first).cloned();
    let records = (connection.dangerous_into_kernel_connection())
        .and_then(|(secrets, schedule)| RecordLayer::new(secrets, KeySchedule::Server(schedule)));
    Ok(TlsStream::new(socket, records.map_err(convert_error)?, peer_certificate))
}

/// Performs the client's side of a handshake with a server of the cluster on `socket`.
pub(crate) async fn connect_tls(
    config: Arc<ClientConfig>,
    mut socket: TcpStream,
) -> io::Result<TlsStream> {
    let mut connection =
        UnbufferedClientConnection::new(config, get_tls_server_name()).map_err(convert_error)?;
    let process_records = Connection::<ClientConnectionData>::process_tls_records;
    run_handshake(&mut connection, process_records, &mut socket).await?;
    let peer_certificate = connection.peer_certificates().and_then(<[_]>::first).cloned();
    let records = (connection.dangerous_into_kernel_connection())
        .and_then(|(secrets, schedule)| RecordLayer::new(secrets, KeySchedule::Client(schedule)));
    Ok(TlsStream::new(socket, records.map_err(convert_error)?, peer_certificate))
}

/// Completes the handshake of `connection`, and reads no byte beyond its last record.
async fn run_handshake<Data>(
    connection: &mut Connection<Data>,
    process_records: ProcessRecords<Data>,
    socket: &mut TcpStream,
) -> io::Result<()> {
    let (mut input, mut output) = (Vec::new(), Vec::new());
    loop {
        let UnbufferedStatus { discard, state } = process_records(connection, &mut input);
        let is_blocked = match state {
            Ok(ConnectionState::EncodeTlsData(record)) => {
                append_record(record, &mut output);
                false
            }
            Ok(ConnectionState::TransmitTlsData(transmission)) => {
                socket.write_all(&std::mem::take(&mut output)).await?;
                transmission.done();
                false
            }
            Ok(ConnectionState::BlockedHandshake | ConnectionState::WriteTraffic(_)) => true,
            Ok(_) => return Err(ErrorKind::UnexpectedEof.into()),
            Err(error) => {
                // The alert tells the other end the reason.
                while connection.wants_write()
                    && let Ok(ConnectionState::EncodeTlsData(record)) =
                        process_records(connection, &mut input).state
                {
                    append_record(record, &mut output);
                }
                socket.write_all(&output).await.ok();
                return Err(convert_error(error));
            }
        };
        input.drain(..discard);
        if is_blocked && !connection.is_handshaking() {
            return Ok(());
        } else if is_blocked {
            read_record(socket, &mut input).await?;
        }
    }
}

fn append_record<Data>(mut record: EncodeTlsData<'_, Data>, output: &mut Vec<u8>) {
    let start = output.len();
    while let Err(EncodeError::InsufficientSize(error)) = record.encode(&mut output[start..]) {
        output.resize(start + error.required_size, 0);
    }
}

/// Appends the next record of `socket` to `input`.
async fn read_record(socket: &mut TcpStream, input: &mut Vec<u8>) -> io::Result<()> {
    let mut header = [0; HEADER_BYTES];
    socket.read_exact(&mut header).await?;
    // Every version of TLS has the major number 3. The length of other input would be awaited in vain.
    let [_, 3, _, length @ ..] = header else {
        return Err(convert_error(rustls::InvalidMessage::InvalidContentType.into()));
    };
    input.extend_from_slice(&header);
    let start = input.len();
    if start > MAX_INPUT_BYTES {
        return Err(convert_error(rustls::InvalidMessage::HandshakePayloadTooLarge.into()));
    }
    input.resize(start + usize::from(u16::from_be_bytes(length)), 0);
    socket.read_exact(&mut input[start..]).await.map(drop)
}
