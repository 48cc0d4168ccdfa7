//! Runs `standby` between two simulated clusters.

use std::time::Duration;

use stampede_backup::capture::ResumePosition;
use stampede_backup::standby::{
    StandbyBatch, StandbyError, StandbyWriter, check_source_for_promotion, promote_standby,
    switch_over,
};
use stampede_client::Client;
use stampede_protocol::routing::ClusterInfo;
use stampede_protocol::standby::Promotion;
use stampede_protocol::time::CommitTimestamp;

use super::{CLIENT_INDEX, CaptureDriver};
use crate::{CallTicket, LIVENESS_TIMEOUT, Simulation};

/// The client of `promote` and `switchover`, in both clusters.
const PROMOTION_CLIENT_INDEX: usize = 2;
const STEP_DURATION: Duration = Duration::from_millis(2);
const BATCH_INTERVAL: Duration = Duration::from_millis(20);

/// The result of a promotion.
pub type PromotionTicket = CallTicket<Result<Promotion, StandbyError>>;
/// The writer, the position that it has stored, and the last cut.
type WriterTicket =
    CallTicket<Result<(StandbyWriter, ResumePosition, Option<CommitTimestamp>), StandbyError>>;

/// The following process. It advances only during calls of its methods.
#[derive(Default)]
pub struct StandbyDriver {
    /// The highest cut that any process has reported.
    pub last_cut: Option<CommitTimestamp>,
    /// The number of images that any process has begun.
    pub image_count: usize,
    /// `None` until the standby is claimed.
    capture: Option<CaptureDriver>,
    /// `None` unless the process runs.
    ticket: Option<WriterTicket>,
}

impl StandbyDriver {
    /// Starts the process, after killing any earlier one.
    pub fn start_process(&mut self, source: &mut Simulation, standby: &mut Simulation) {
        self.start_session(source, standby, false);
    }

    fn start_session(
        &mut self,
        source: &mut Simulation,
        standby: &mut Simulation,
        discards_backlogs: bool,
    ) {
        self.kill_process(source, standby);
        let cluster = ClusterInfo {
            id: source.start_image_receiver(),
            partition_count: source.get_options().partition_count,
        };
        self.ticket = Some(standby.start_client_call(CLIENT_INDEX, async move |client| {
            if discards_backlogs {
                let (writer, _) = StandbyWriter::claim_standby(client.clone(), cluster).await?;
                writer.discard_backlogs().await?;
            }
            let (writer, position) = StandbyWriter::claim_standby(client, cluster).await?;
            Ok((writer, position, None))
        }));
    }

    /// Kills the process. Its requests may still arrive.
    pub fn kill_process(&mut self, source: &mut Simulation, standby: &mut Simulation) {
        source.restart_client(CLIENT_INDEX, 0);
        standby.restart_client(CLIENT_INDEX, 0);
        (self.capture, self.ticket) = (None, None);
    }

    /// Brings both clusters to the same time, and then runs them and the process for `duration`.
    pub fn run_for(
        &mut self,
        source: &mut Simulation,
        standby: &mut Simulation,
        duration: Duration,
    ) {
        let end = source.get_time().max(standby.get_time()) + duration;
        while source.get_time().min(standby.get_time()) < end {
            let step_end = source.get_time().max(standby.get_time()) + STEP_DURATION;
            for simulation in [&mut *source, &mut *standby] {
                // A switchover uses a client of each cluster, and neither can schedule a turn of the other.
                simulation.start_client_call(PROMOTION_CLIENT_INDEX, async |_| ());
                simulation.run_for(step_end - simulation.get_time());
            }
            self.exchange_messages(source, standby);
        }
    }

    /// Runs until the standby has a cut at or above `timestamp`.
    #[track_caller]
    pub fn wait_for_cut(
        &mut self,
        source: &mut Simulation,
        standby: &mut Simulation,
        timestamp: CommitTimestamp,
    ) {
        let deadline = source.get_time().max(standby.get_time()) + 2 * LIVENESS_TIMEOUT;
        while self.last_cut < Some(timestamp) {
            assert!(
                source.get_time() < deadline,
                "timeout waiting for a cut\n{}",
                standby.describe_cluster()
            );
            self.run_for(source, standby, STEP_DURATION);
        }
    }

    /// Runs until the promotion, or the other command, of `ticket` has ended.
    pub fn wait_for_promotion<T>(
        &mut self,
        source: &mut Simulation,
        standby: &mut Simulation,
        ticket: CallTicket<T>,
    ) -> T {
        let deadline = source.get_time().max(standby.get_time()) + 2 * LIVENESS_TIMEOUT;
        while !ticket.is_finished() && standby.get_time() < deadline {
            self.run_for(source, standby, STEP_DURATION);
        }
        standby.wait_for_client_call(ticket)
    }

    fn exchange_messages(&mut self, source: &mut Simulation, standby: &mut Simulation) {
        if let Some(capture) = &mut self.capture {
            capture.exchange_messages(source);
        }
        let Some(ticket) = self.ticket.take_if(|ticket| ticket.is_finished()) else { return };
        let (mut writer, position, cut) = match standby.wait_for_client_call(ticket) {
            Ok(result) => result,
            Err(StandbyError::Promoted) => return self.kill_process(source, standby),
            // The claim of a killed process may arrive after the next one has read the sessions.
            Err(error) if error.is_transient() || matches!(error, StandbyError::Superseded) => {
                return self.start_session(source, standby, error.is_out_of_memory());
            }
            Err(error) => panic!("the following process has failed: {error:?}"),
        };
        self.last_cut = self.last_cut.max(cut);
        let capture =
            self.capture.get_or_insert_with(|| CaptureDriver::resume(source, position.clone()));
        capture.get_capture_mut().confirm_position(&position);
        self.image_count += capture.count_images();
        let mut batch = StandbyBatch::new(source.get_options().partition_count);
        capture.events.drain(..).for_each(|event| batch.add_event(event));
        let position = capture.get_capture_mut().get_position();
        self.ticket = Some(standby.start_client_call(CLIENT_INDEX, async move |client| {
            let interval = client.get_runtime().start_timer(BATCH_INTERVAL);
            let cut = writer.store_batch(&batch, &position).await?;
            interval.await;
            Ok((writer, position, cut))
        }));
    }
}

/// Starts `standby promote --force`, after killing any earlier command.
pub fn start_promotion(standby: &mut Simulation) -> PromotionTicket {
    standby.restart_client(PROMOTION_CLIENT_INDEX, 0);
    standby.start_client_call(PROMOTION_CLIENT_INDEX, async |client| {
        promote_standby(&client, None).await
    })
}

/// Starts `standby switchover`, after killing any earlier command.
pub fn start_switchover(source: &mut Simulation, standby: &mut Simulation) -> PromotionTicket {
    start_pair_command(source, standby, async |source, standby| {
        switch_over(&source, &standby).await
    })
}

/// Starts `standby promote`, after killing any earlier command. It can reach the source if `has_addresses`.
pub fn start_checked_promotion(
    source: &mut Simulation,
    standby: &mut Simulation,
    has_addresses: bool,
    is_source_stopped: bool,
) -> PromotionTicket {
    start_pair_command(source, standby, async move |source, standby| {
        check_source_for_promotion(&standby, has_addresses.then_some(&source), is_source_stopped)
            .await?;
        promote_standby(&standby, None).await
    })
}

/// Starts `command` with a client of `source` and one of `standby`, after killing any earlier command.
pub fn start_pair_command<F: Future<Output: Send> + Send + 'static>(
    source: &mut Simulation,
    standby: &mut Simulation,
    command: impl FnOnce(Client, Client) -> F,
) -> CallTicket<F::Output> {
    source.restart_client(PROMOTION_CLIENT_INDEX, 0);
    standby.restart_client(PROMOTION_CLIENT_INDEX, 0);
    let ticket = source.start_client_call(PROMOTION_CLIENT_INDEX, async |client| client);
    let source_client = source.wait_for_client_call(ticket);
    standby.start_client_call(PROMOTION_CLIENT_INDEX, |client| command(source_client, client))
}
