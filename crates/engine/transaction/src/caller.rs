//! The client that waits for the response to a request.

use stampede_protocol::client::{Response, ResponseBody};
use stampede_protocol::direct::CommitResponse;
use stampede_protocol::frame::FrameBody;
use stampede_protocol::time::CommitTimestamp;
use stampede_protocol::transaction::TransactionResponse;
use stampede_replication::{Delivery, PrimaryHandle};
use stampede_transport::{ClientHandle, Destination};

/// The receiver of a response.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Caller {
    /// The connection of the request.
    pub client: ClientHandle,
    /// The id that the response repeats.
    pub request_id: u64,
}

impl Caller {
    /// Responds under R2. The client decides whether a follower may do so, by a flag in the request id.
    #[inline(always)]
    pub(crate) fn hold_response(self, primary: &mut PrimaryHandle, response: TransactionResponse) {
        let body = ResponseBody::Transaction(response);
        self.hold_body(primary, &Response { request_id: self.request_id, body });
    }

    /// Like [`Self::hold_response`] for a commit. The client orders its later requests after `timestamp` (R29).
    #[inline(always)]
    pub(crate) fn hold_commit(
        self,
        primary: &mut PrimaryHandle,
        results: &[u8],
        timestamp: CommitTimestamp,
    ) {
        self.hold_body(
            primary,
            &CommitResponse { request_id: self.request_id, results, timestamp },
        );
    }

    #[inline(always)]
    fn hold_body(self, primary: &mut PrimaryHandle, body: &impl FrameBody) {
        primary.hold_for_delivery(
            Delivery::Forwardable,
            Destination::Client(self.client),
            primary.get_partition(),
            body,
        );
    }
}
