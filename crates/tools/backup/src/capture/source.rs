//! The connection that carries the image streams of one server.

use std::time::Duration;

use stampede_client::{ClientOptions, Connection};
use stampede_protocol::client::{RequestBody, ResponseBody};
use stampede_protocol::error::Error;
use stampede_protocol::frame::encode;
use stampede_protocol::id::{ClusterId, PartitionId};
use stampede_protocol::routing::ServerInfo;
use tokio::sync::mpsc;
use tokio::time::{MissedTickBehavior, interval, timeout};

use super::connection::connect_by_any_path;
use crate::error::create_unavailable_error;

const PING_INTERVAL: Duration = Duration::from_millis(500);
/// The number of ping intervals without a response after which the server counts as failed.
const MAX_SILENT_INTERVAL_COUNT: u32 = 6;

pub(super) type SourceRequest = (PartitionId, RequestBody<'static>);

pub(super) struct Source {
    pub server: ServerInfo,
    pub requests: mpsc::UnboundedReceiver<SourceRequest>,
    /// Takes each encoded [`ImageMessage`](stampede_protocol::image::ImageMessage). The windows of the
    /// streams bound their size.
    pub messages: mpsc::UnboundedSender<(PartitionId, Vec<u8>)>,
}

impl Source {
    /// Runs until the request channel closes, or the connection fails.
    pub async fn serve_connection(
        mut self,
        proxy_addresses: Vec<String>,
        cluster_id: ClusterId,
        options: ClientOptions,
    ) -> Result<(), Error> {
        let mut connection =
            connect_by_any_path(&self.server, &proxy_addresses, cluster_id, &options).await?;
        let mut pings = interval(PING_INTERVAL);
        pings.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut silent_interval_count, mut buffered_bytes) = (0, 0);
        loop {
            tokio::select! {
                response = connection.receive() => {
                    let (partition, response) = response?;
                    silent_interval_count = 0;
                    self.forward_response(partition, response.body)?;
                }
                request = self.requests.recv() => match request {
                    Some(request) => self.send_request(&mut connection, request).await?,
                    None => break,
                },
                _ = pings.tick() => {
                    // One part can take many intervals on a slow link.
                    if buffered_bytes != connection.count_buffered_bytes() {
                        (buffered_bytes, silent_interval_count) = (connection.count_buffered_bytes(), 0);
                    }
                    silent_interval_count += 1;
                    if silent_interval_count > MAX_SILENT_INTERVAL_COUNT {
                        return Err(self.create_silence_error());
                    }
                    self.send_request(&mut connection, (PartitionId::NONE, RequestBody::Ping)).await?;
                }
            }
        }
        // Closing a socket with unread input would discard the cancellations.
        connection.call(PartitionId::NONE, RequestBody::Ping).await.map(drop)
    }

    fn forward_response(&self, partition: PartitionId, body: ResponseBody) -> Result<(), Error> {
        match body {
            ResponseBody::Image(message) => {
                let mut bytes = Vec::new();
                encode(&mut bytes, &message);
                self.messages.send((partition, bytes)).ok();
                Ok(())
            }
            ResponseBody::Refused(error) => Err(error),
            _ => Ok(()),
        }
    }

    async fn send_request(
        &self,
        connection: &mut Connection,
        (partition, body): SourceRequest,
    ) -> Result<(), Error> {
        let result =
            timeout(PING_INTERVAL * MAX_SILENT_INTERVAL_COUNT, connection.send(partition, body))
                .await;
        result.map_err(|_| self.create_silence_error())?.map(drop)
    }

    fn create_silence_error(&self) -> Error {
        create_unavailable_error(format!("{} is silent", self.server.address))
    }
}
