//! Admits and answers the requests that restore a partition from a backup.

use stampede_partition::feed::check_restored_feeds;
use stampede_partition::snapshot::{SnapshotError, is_settled_record};
use stampede_protocol::client::{Response, ResponseBody};
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::mutation::VersionedMutation;
use stampede_protocol::peer::GrowthLimit;
use stampede_protocol::recovery::{RestorePart, RestoreRequest};
use stampede_replication::{Replica, apply_restore_request};

use crate::transaction::is_open_to_restore;
use crate::{ClientHandle, Destination, Environment};

/// The size of the unsynced images at which a restore is refused, so that the disk paces the client.
const MAX_UNSYNCED_IMAGE_BYTES: u64 = 8 << 20;

/// Handles one request of a restore, on a serving primary. Returns the response, or `None` if the
/// image is installed and the response is held until a quorum has it (R2).
pub(super) fn handle_restore_request(
    replica: &mut Replica,
    client: ClientHandle,
    request_id: u64,
    request: &RestoreRequest<'_>,
    environment: &mut Environment,
) -> Result<Option<ResponseBody<'static>>, Error> {
    let partition = replica.get_partition();
    let status = environment.inspect(replica).get_status();
    if status.restore_stream_id == Some(request.stream_id) {
        let response = Response { request_id, body: ResponseBody::Replica(status) };
        replica.get_primary_handle().hold_output(Destination::Client(client), partition, &response);
        return Ok(None);
    }
    check_request(replica, request, environment)
        .and_then(|()| apply_restore_request(replica, request, &mut environment.borrow_context()))
        .map_err(|error| {
            Error::new(
                error.code,
                format!("cannot restore partition {partition}: {}", error.message),
            )
        })?;
    let inspector = environment.inspect(replica);
    if replica.is_primary() {
        Ok(Some(ResponseBody::Replica(inspector.get_status())))
    } else {
        // The client repeats the last request to the winner of the election.
        Ok(Some(ResponseBody::Redirect(inspector.get_route())))
    }
}

fn check_request(
    replica: &Replica,
    request: &RestoreRequest<'_>,
    environment: &Environment,
) -> Result<(), Error> {
    let create_invalid_error = |message: String| Error::new(ErrorCode::InvalidRequest, message);
    let state = replica.get_state();
    if state.has_user_rows() || !state.get_intents().is_empty() {
        return Err(create_invalid_error("it is not empty".to_owned()));
    }
    if !is_open_to_restore(state, request.get_restore_id()) {
        return Err(create_invalid_error("another command has restored or claimed it".to_owned()));
    }
    if !replica.get_state().get_decisions().is_empty() {
        return Err(Error::new(ErrorCode::Overloaded, "a transaction is committing"));
    }
    let disk = &environment.replication.disk;
    if disk.count_unsynced_image_bytes() > MAX_UNSYNCED_IMAGE_BYTES
        || environment.turn.pressure.log.is_congested
    {
        return Err(Error::new(ErrorCode::Overloaded, "the disk is behind"));
    }
    let is_member = |server| replica.iterate_servers().any(|member| member == server);
    // The command has checked the disk limit, with an allowance.
    if let Some((server, limit)) =
        environment.view.limits.find_reached_limit(is_member, &environment.turn)
        && limit != GrowthLimit::Disk
    {
        return Err(Error::new(
            ErrorCode::OutOfMemory,
            format!("server {server} is at its {limit}"),
        ));
    }
    let RestorePart::Records(records) = request.part else {
        let image = replica.get_local_copy().get_staged_state();
        return image.map_or(Ok(()), |image| check_restored_feeds(state, image));
    };
    for record in VersionedMutation::iterate(records) {
        let mutation = record.map_err(|error| create_invalid_error(error.to_string()))?.mutation;
        if !is_settled_record(mutation) {
            return Err(create_invalid_error(SnapshotError::Invalid(mutation.space).to_string()));
        }
    }
    Ok(())
}
