//! A capture of a cluster that is, or becomes, a standby (R59).

use stampede_backup::standby::{StandbyBatch, StandbyWriter, promote_standby};
use stampede_protocol::routing::ClusterInfo;
use stampede_sim::operator::{Backup, CaptureDriver};

use super::*;

fn count_rows(backup: &Backup) -> u64 {
    backup.images.iter().map(|image| image.snapshot.get_row_count()).sum()
}

#[test]
fn standby_serves_no_image_until_its_promotion() {
    let mut pair = ClusterPair::new();
    pair.replicate_transfer();
    pair.kill_process();
    let mut capture = CaptureDriver::start(&mut pair.standby);
    capture.run_for(&mut pair.standby, to_millis(200));
    assert_eq!(capture.count_images(), 0);
    pair.promote_standby();
    assert_eq!(count_rows(&capture.finish_backup(&mut pair.standby)), 2);
}

#[test]
fn image_from_before_a_promotion_is_replaced() {
    let (mut source, mut standby) =
        (create_cluster(Options::new(1, 3)), create_cluster(Options::new(2, 3)));
    source.execute(1, &create_transfer(&source)).unwrap();
    let partition_count = source.get_options().partition_count;
    let ticket = source.start_client_call(1, async |client| client.get_cluster_id().await);
    let cluster = ClusterInfo { id: source.wait_for_client_call(ticket).unwrap(), partition_count };
    let mut source_capture = CaptureDriver::start(&mut source);
    source_capture.wait_for_cut(&mut source, CommitTimestamp::ZERO);
    let mut batch = StandbyBatch::new(partition_count);
    source_capture.events.drain(..).for_each(|event| batch.add_event(event));
    let position = source_capture.get_capture_mut().get_position();

    // The streams start on the empty cluster, and no primary continues them until the promotion has ended.
    intercept(&mut standby, Verdict::Drop, |message| {
        matches!(
            message.body,
            Body::Request(Request {
                body: RequestBody::Transaction(TransactionRequest::ReadLog(_)),
                ..
            })
        )
    });
    let mut capture = CaptureDriver::start(&mut standby);
    capture.run_for(&mut standby, to_millis(200));
    assert_eq!(capture.count_images(), usize::from(partition_count));
    let ticket = standby.start_client_call(1, async move |client| {
        let (mut writer, _) = StandbyWriter::claim_standby(client.clone(), cluster).await?;
        writer.store_batch(&batch, &position).await?;
        promote_standby(&client, None).await
    });
    while !ticket.is_finished() {
        capture.run_for(&mut standby, to_millis(1));
    }
    standby.wait_for_client_call(ticket).unwrap();
    standby.clear_filter();
    capture.wait_for_cut(&mut standby, CommitTimestamp::ZERO);
    assert_eq!(capture.count_images(), 2 * usize::from(partition_count));
    assert_eq!(count_rows(&capture.finish_backup(&mut standby)), 2);
}
