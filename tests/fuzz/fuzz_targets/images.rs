//! The images of a backup are either refused, or restored into a cluster that then serves requests.

#![no_main]

use std::collections::BTreeSet;

use stampede_fuzz::{PartitionBytes, RECORDING, apply_edits, create_cluster, send_requests};
use stampede_protocol::mutation::VersionedMutation;
use stampede_sim::operator::{PartitionImage, RestoreStream};
use stampede_partition::snapshot::{Snapshot, SnapshotError};

fn settle_images(
    encoded_images: Vec<PartitionBytes>,
) -> Result<Vec<PartitionImage>, SnapshotError> {
    let (mut images, mut committed, cut_index) = (Vec::new(), BTreeSet::new(), RECORDING.cut_index);
    for (partition, bytes) in encoded_images {
        let mut snapshot = Snapshot::new(partition, cut_index, 0);
        VersionedMutation::iterate(&bytes).try_for_each(|record| snapshot.apply_record(record?))?;
        committed.extend(snapshot.list_committed_intents()?);
        images.push(PartitionImage { partition, snapshot, cut_index });
    }
    images.iter_mut().try_for_each(|image| image.snapshot.settle_intents(&committed, &[]))?;
    Ok(images)
}

libfuzzer_sys::fuzz_target!(|edits: &[u8]| {
    let Ok(images) = settle_images(apply_edits(&RECORDING.images, edits)) else {
        return assert!(!edits.is_empty(), "the recorded images are refused");
    };
    let mut simulation = create_cluster();
    for (stream_id, image) in (1..).zip(&images) {
        for send_part in [RestoreStream::send_records, RestoreStream::send_end] {
            let ticket = send_part(RestoreStream { image, stream_id }, &mut simulation);
            simulation.wait_for_reply(ticket);
        }
    }
    send_requests(&mut simulation, &RECORDING.requests);
});
