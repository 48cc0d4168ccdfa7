//! The steps of `restore`.

use rand::SeedableRng;
use rand::rngs::SmallRng;
use stampede_backup::choose_first_index;
use stampede_client::Target;
use stampede_protocol::client::RequestBody;
use stampede_protocol::id::{LogIndex, LogPosition};
use stampede_protocol::recovery::{RestorePart, RestoreRequest};

use super::{PartitionImage, START_UNIX_TIME, get_unix_time, start_call};
use crate::{Simulation, Ticket};

/// One attempt at restoring one partition, which takes two requests.
#[derive(Clone, Copy)]
pub struct RestoreStream<'a> {
    /// What to restore.
    pub image: &'a PartitionImage,
    /// Differs from that of every earlier attempt.
    pub stream_id: u64,
}

impl RestoreStream<'_> {
    /// Sends the first request.
    pub fn send_records(self, simulation: &mut Simulation) -> Ticket {
        let mut records = Vec::new();
        self.image.snapshot.iterate_records().for_each(|record| record.write(&mut records));
        self.send_part(simulation, 0, RestorePart::Records(&records))
    }

    /// Sends the second request. It succeeds once a quorum holds the image.
    pub fn send_end(self, simulation: &mut Simulation) -> Ticket {
        let index = self.choose_index(simulation);
        self.send_part(simulation, 1, RestorePart::End(LogPosition { index, ..Default::default() }))
    }

    fn choose_index(self, simulation: &Simulation) -> LogIndex {
        let rng = &mut SmallRng::seed_from_u64(simulation.get_digest());
        choose_first_index(self.image.cut_index, 0, START_UNIX_TIME, get_unix_time(simulation), rng)
    }

    fn send_part(self, simulation: &mut Simulation, sequence: u64, part: RestorePart) -> Ticket {
        let body =
            RequestBody::Restore(RestoreRequest { stream_id: self.stream_id, sequence, part });
        start_call(simulation, Target::Primary(self.image.partition), &body)
    }
}
