//! The steps of an operator's commands, between which a script or a random run injects faults.
//!
//! The commands themselves are asynchronous, so these functions send the same requests in the same
//! order. The decisions, such as the plan of a recovery, are made by the commands' own code.

mod backup;
mod feed;
mod recover;
mod restore;
mod standby;

use std::time::Duration;

use stampede_client::Target;
use stampede_protocol::client::RequestBody;

pub use self::backup::{Backup, CaptureDriver, PartitionImage};
pub use self::feed::{
    FeedContent, call_feed, create_feed, drain_feed, is_feed_suspended, issue_fencing_token,
    resume_feed,
};
pub(crate) use self::feed::{start_feed_call, wait_for_feed_results};
pub use self::recover::{Recovery, recover_partition};
pub use self::restore::RestoreStream;
pub use self::standby::{
    StandbyDriver, start_checked_promotion, start_pair_command, start_promotion, start_switchover,
};
use crate::client::WALL_CLOCK_ORIGIN_US;
use crate::{LIVENESS_TIMEOUT, Simulation, Ticket};

/// The index of the client that sends the operator's requests.
pub const CLIENT_INDEX: usize = 0;
const START_UNIX_TIME: Duration = Duration::from_micros(WALL_CLOCK_ORIGIN_US);

pub(crate) fn start_call(
    simulation: &mut Simulation,
    target: Target,
    body: &RequestBody,
) -> Ticket {
    simulation.start_request(CLIENT_INDEX, |machine, token| {
        machine.call(target, body, Some(LIVENESS_TIMEOUT), token);
    })
}

/// Returns the operator's wall clock.
fn get_unix_time(simulation: &Simulation) -> Duration {
    START_UNIX_TIME + Duration::from_micros(simulation.get_time().0)
}
