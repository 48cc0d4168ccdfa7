//! The steps of `backup`.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use stampede_client::Target;
use stampede_core::transaction::{Snapshot, TailTracker};
use stampede_protocol::client::{RequestBody, Response, ResponseBody};
use stampede_protocol::id::{LogIndex, PartitionId, ServerId};
use stampede_protocol::image::{ImageAction, ImageMessage, ImagePart, ImageRequest};
use stampede_protocol::mutation::{Space, VersionedMutation};
use stampede_protocol::transaction::{MARKER_GROUP, TransactionRequest};

use super::start_call;
use crate::{Body, Simulation, Verdict};

/// The settled state of one partition.
pub struct PartitionImage {
    /// The partition.
    pub partition: PartitionId,
    /// Its records.
    pub snapshot: Snapshot,
    /// The index of its marker.
    pub cut_index: LogIndex,
}

/// A complete backup.
pub struct Backup {
    /// The image of each partition.
    pub images: Vec<PartitionImage>,
    /// The number of intents in the cut, before they were settled.
    pub intent_count: usize,
}

/// One partition's image stream, up to the end of the marker's tail.
#[derive(Default)]
struct Stream {
    source: ServerId,
    records: Vec<u8>,
    tail_records: Vec<u8>,
    tail_tracker: TailTracker,
    received_bytes: u64,
    is_following: bool,
    is_broken: bool,
    cut_index: Option<LogIndex>,
}

impl Stream {
    fn has_ended(&self) -> bool {
        self.cut_index.is_some_and(|index| self.tail_tracker.is_tail_complete(index))
    }

    fn apply_message(&mut self, ImageMessage { offset, part, .. }: ImageMessage, marker: u64) {
        if self.has_ended() {
            return;
        }
        self.is_broken |= offset != self.received_bytes || matches!(part, ImagePart::Aborted);
        self.received_bytes += part.get_size();
        self.is_following |= matches!(part, ImagePart::End(_));
        let ImagePart::Records { mutations, .. } = part else { return };
        for record in VersionedMutation::iterate(mutations) {
            let record @ VersionedMutation { version, mutation } =
                record.expect("the image is valid");
            self.tail_tracker.apply_record(record);
            if self.cut_index.is_some_and(|cut_index| cut_index != version) {
                record.write(&mut self.tail_records);
                continue;
            }
            record.write(&mut self.records);
            let is_marker = (mutation.space, mutation.group) == (Space::Metadata, MARKER_GROUP);
            let decode_marker = |value| stampede_protocol::frame::decode(value).ok();
            if is_marker && mutation.value.and_then(decode_marker) == Some(marker) {
                self.cut_index = Some(version);
            }
        }
    }
}

/// One attempt at a backup. It occupies the message filter of the simulation.
pub struct Capture {
    /// Above that of every earlier attempt. It is also the id of the streams.
    marker: u64,
    streams: Rc<RefCell<BTreeMap<PartitionId, Stream>>>,
}

impl Capture {
    /// Starts a stream of each partition from its server in `sources`.
    pub fn start(
        simulation: &mut Simulation,
        marker: u64,
        sources: &BTreeMap<PartitionId, ServerId>,
    ) -> Self {
        let create_stream =
            |(&partition, &source)| (partition, Stream { source, ..Stream::default() });
        let streams: BTreeMap<_, _> = sources.iter().map(create_stream).collect();
        let capture = Self { marker, streams: Rc::new(RefCell::new(streams)) };
        let streams = Rc::clone(&capture.streams);
        simulation.set_filter(move |message| {
            if let Body::Response(Response { body: ResponseBody::Image(image), .. }) = message.body
                && image.stream_id == marker
                && let Some(stream) = streams.borrow_mut().get_mut(&message.partition)
            {
                stream.apply_message(image, marker);
            }
            Verdict::Deliver
        });
        capture.send_actions(simulation, |_| ImageAction::Start { is_following: true });
        capture
    }

    /// Opens the window of each stream.
    pub fn acknowledge_parts(&self, simulation: &mut Simulation) {
        self.send_actions(simulation, |stream| ImageAction::Acknowledge(stream.received_bytes));
    }

    /// Returns whether every stream has completed its pass, so that the markers may be logged.
    pub fn is_following(&self) -> bool {
        self.streams.borrow().values().all(|stream| stream.is_following)
    }

    /// Asks the primary of `partition` to log the marker.
    pub fn request_marker(&self, simulation: &mut Simulation, partition: PartitionId) {
        let body = RequestBody::Transaction(TransactionRequest::LogMarker(self.marker));
        start_call(simulation, Target::Primary(partition), &body);
    }

    /// Returns whether every stream has reached the marker without a gap.
    pub fn is_complete(&self) -> bool {
        self.streams.borrow().values().all(|stream| stream.has_ended() && !stream.is_broken)
    }

    /// Settles the transactions that were in flight at the cut, which must be complete.
    pub fn finish(self) -> Backup {
        let load_image = |(&partition, stream): (&PartitionId, &Stream)| {
            let cut_index = stream.cut_index.expect("the capture is complete");
            let mut snapshot = Snapshot::new(partition, cut_index, 0);
            for record in VersionedMutation::iterate(&stream.records).flatten() {
                snapshot.apply_record(record).expect("the record is valid");
            }
            (VersionedMutation::iterate(&stream.tail_records).flatten())
                .for_each(|record| snapshot.apply_tail_record(record));
            PartitionImage { partition, snapshot, cut_index }
        };
        let mut images: Vec<_> = self.streams.borrow().iter().map(load_image).collect();
        let snapshots = images.iter().map(|image| &image.snapshot);
        let records = snapshots.clone().flat_map(|snapshot| snapshot.iterate_records());
        let intent_count = records.filter(|record| record.mutation.space == Space::Intents).count();
        let committed: BTreeSet<_> = snapshots
            .flat_map(|snapshot| snapshot.list_committed_intents().expect("decisions are valid"))
            .collect();
        for image in &mut images {
            image.snapshot.settle_intents(&committed, &[]).expect("committed intents apply");
        }
        Backup { images, intent_count }
    }

    fn send_actions(
        &self,
        simulation: &mut Simulation,
        get_action: impl Fn(&Stream) -> ImageAction,
    ) {
        let list_request = |(&partition, stream): (&PartitionId, &Stream)| {
            (Target::Replica(stream.source, partition), get_action(stream))
        };
        let requests: Vec<_> = self.streams.borrow().iter().map(list_request).collect();
        for (target, action) in requests {
            let request = ImageRequest { stream_id: self.marker, action };
            start_call(simulation, target, &RequestBody::Image(request));
        }
    }
}
