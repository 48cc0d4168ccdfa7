//! The messages between a client and a server.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::admin::{PlannerRequest, PlannerResponse, ServerRequest, ServerResponse};
use crate::commit::HomeToken;
use crate::comparison::{ComparisonId, ComparisonStatus};
use crate::encoding::read_varint;
use crate::error::Error;
use crate::forwarding::ResponseKey;
use crate::frame::Frame;
use crate::id::{ClientGeneration, LogPosition, PartitionId, ServerId};
use crate::image::{ImageMessage, ImageRequest};
use crate::recovery::{ReplicaRequest, ReplicaStatus, RestoreRequest};
use crate::routing::{Route, RoutingTable};
use crate::time::Timestamp;
use crate::transaction::{DeclineReason, TransactionRequest, TransactionResponse};

/// The `request_id` of a response that answers no request.
pub const NOTIFICATION_ID: u64 = 0;
/// The group of the metadata record that a restore adds to each partition. It is the encoded list of the
/// [`ClusterId`](crate::id::ClusterId)s from which the partition descends, oldest first.
pub const SOURCE_CLUSTERS_GROUP: &[u8] = b"source clusters";
/// The variant indexes of [`RequestBody::Transaction`] and [`TransactionRequest::Prepare`].
pub(crate) const PREPARE_TAGS: [u8; 2] = [0, 9];

/// A frame from a client.
#[derive(Debug, Serialize, Deserialize)]
pub struct Request<'a> {
    /// Chosen by the client, not [`NOTIFICATION_ID`], and repeated in the response.
    pub request_id: u64,
    /// What the client asks for.
    #[serde(borrow)]
    pub body: RequestBody<'a>,
}

impl Request<'_> {
    /// Returns whether `frame` holds a [`TransactionRequest::Prepare`], without decoding it.
    #[inline]
    pub fn is_prepare_frame(frame: &Frame<'_>) -> bool {
        let mut body = frame.get_body();
        read_varint(&mut body).is_some() && body.starts_with(&PREPARE_TAGS)
    }
}

/// The kinds of request.
#[derive(Debug, Serialize, Deserialize)]
pub enum RequestBody<'a> {
    /// For the primary of the addressed data partition.
    Transaction(#[serde(borrow)] TransactionRequest<'a>),
    /// For the server. Answered by [`ResponseBody::Pong`].
    Ping,
    /// For the server. Answered by [`ResponseBody::Routing`].
    GetRouting,
    /// For the server.
    Server(ServerRequest),
    /// For the primary of the system partition.
    Planner(PlannerRequest),
    /// For the server's replica of the addressed partition, whatever its role.
    Replica(ReplicaRequest),
    /// For any replica of the addressed partition. Answered by many [`ResponseBody::Image`]s.
    Image(ImageRequest),
    /// For the primary of the addressed data partition. Answered by [`ResponseBody::Replica`].
    Restore(#[serde(borrow)] RestoreRequest<'a>),
    /// For any replica of the addressed partition. It waits for an election in progress, like a
    /// transaction, and is answered by [`ResponseBody::Redirect`], also by the primary.
    GetRoute,
    /// For the primary of the addressed partition. The first request has no id, and later ones repeat
    /// that of [`ComparisonStatus::Pending`]. Answered by [`ResponseBody::Comparison`].
    CompareCopies(Option<ComparisonId>),
    /// Like an [`ImageAction::Start`](crate::image::ImageAction::Start) that follows the log, for an
    /// image with the rows of only some tables. It needs only a read token.
    StartTableImage {
        /// A random number that the receiver draws for each stream.
        stream_id: u64,
        /// At most [`MAX_IMAGE_TABLE_COUNT`](crate::image::MAX_IMAGE_TABLE_COUNT) names.
        tables: Vec<String>,
    },
    /// For the server. Answered by one [`ResponseBody::Tokens`] from each of its workers.
    GetTokens,
    /// For the server. Answered by [`ResponseBody::Forwarding`] if its followers send its outputs, and
    /// else not at all.
    QueryForwarding,
    /// For the server, which does not answer. The connection may then carry the response to any request
    /// with [`FORWARDABLE_FLAG`](crate::forwarding::FORWARDABLE_FLAG) from a connection with this key.
    RegisterKey(ResponseKey),
    /// Like [`Self::GetRoute`], but not answered unless the route is newer than this version.
    CheckRoute(LogPosition),
    /// For any replica of the addressed partition. Answered by [`TransactionResponse::Committed`], whose
    /// results are the record of [`SOURCE_CLUSTERS_GROUP`], or empty.
    GetSourceClusters,
    /// For the server. Answered by [`ResponseBody::Clock`].
    GetClock,
}

/// A frame to a client. Its header repeats the partition of the request.
#[derive(Debug, Serialize, Deserialize)]
pub struct Response<'a> {
    /// The id of the request, or [`NOTIFICATION_ID`].
    pub request_id: u64,
    /// The answer.
    #[serde(borrow)]
    pub body: ResponseBody<'a>,
}

/// The kinds of response.
#[derive(Debug, Serialize, Deserialize)]
pub enum ResponseBody<'a> {
    /// The logged or quorum-confirmed answer of a primary.
    Transaction(#[serde(borrow)] TransactionResponse<'a>),
    /// The server is not the primary and did not execute this copy of the request.
    Redirect(Route),
    /// The server did not execute this copy of the request. The refusal is not logged, so it proves
    /// that a transaction cannot commit only if every copy that was sent has been refused.
    Refused(Error),
    /// A notification: the server lost the primary role and will not answer the requests that it
    /// had accepted for the partition. They may have executed. Resend them.
    PrimaryChanged(Route),
    /// The server's cached client generation, or `None` if it has not learned one yet.
    Pong(Option<ClientGeneration>),
    /// The server's cached routing table and client generation.
    ///
    /// The last field has the `ip:port` of the server's last connection to each peer that advertises a host name.
    Routing(
        RoutingTable,
        Option<ClientGeneration>,
        #[serde(deserialize_with = "crate::frame::read_trailing_field")] BTreeMap<ServerId, String>,
    ),
    /// The answer to a [`ServerRequest`].
    Server(ServerResponse),
    /// The answer to a [`PlannerRequest`].
    Planner(PlannerResponse),
    /// The answer to a [`ReplicaRequest`].
    Replica(ReplicaStatus),
    /// One part of an image stream.
    Image(#[serde(borrow)] ImageMessage<'a>),
    /// The answer to [`RequestBody::CompareCopies`].
    Comparison(ComparisonStatus),
    /// The tokens of one worker's primaries.
    Tokens(Vec<(PartitionId, HomeToken)>),
    /// A notification that advises against further direct attempts. It says nothing about any outcome.
    Declined(DeclineReason),
    /// The answer to [`RequestBody::QueryForwarding`].
    Forwarding,
    /// The monotonic clock of the server's process, on which the connection's deadlines are stated.
    Clock(Timestamp),
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::frame::write_frame;

    #[test]
    fn only_a_prepare_is_a_prepare_frame() {
        let mut prepare_count = 0;
        for tags in (0..32u8).flat_map(|outer| (0..32).map(move |inner| [outer, inner])) {
            let mut bytes = Vec::new();
            write_frame(&mut bytes, PartitionId(0), &(u64::MAX, tags, [[0u8; 32]; 2]));
            let frame = Frame::split(&mut &bytes[..], bytes.len()).unwrap().unwrap();
            let is_prepare = matches!(
                frame.decode(),
                Ok(Request { body: RequestBody::Transaction(TransactionRequest::Prepare(_)), .. })
            );
            assert_eq!(Request::is_prepare_frame(&frame), is_prepare, "{tags:?}");
            prepare_count += usize::from(is_prepare);
        }
        assert_eq!(prepare_count, 1);
    }
}
