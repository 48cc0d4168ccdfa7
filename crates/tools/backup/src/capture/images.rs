//! Chooses, paces and replaces the image streams of a capture.
//!
//! A stream delivers a partition's image, or the entries that its primary lacks. It follows the log until
//! the primary continues it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use stampede_protocol::client::RequestBody;
use stampede_protocol::error::Error;
use stampede_protocol::id::{LogIndex, PartitionId, ServerId};
use stampede_protocol::image::{ImageAction, ImageMessage, ImagePart, ImageRequest};
use stampede_protocol::limits::REPLICA_COUNT;
use stampede_protocol::routing::{Route, RoutingTable};
use stampede_protocol::time::Timestamp;

use super::{CaptureAction, CaptureFailure};
use crate::error::create_unavailable_error;

/// The number of one server's streams that are in their pass at once. It bounds the server's output buffer.
const MAX_PASS_COUNT: usize = 8;
/// The same while passes are so short that their round trips would limit the capture.
const MAX_SHORT_PASS_COUNT: usize = 64;
/// Passes count as short while that many of them together stay below this size.
const SHORT_PASSES_BYTES: u64 = 16 << 20;
/// The received size after which a stream's window is opened again.
const ACKNOWLEDGEMENT_BYTES: u64 = 128 << 10;
/// Well below the time after which a server drops a silent stream.
const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(500);
/// How long a failed image waits for a failover and a new route.
const RETRY_DELAY: Duration = Duration::from_millis(300);
/// The silence after which a copy that should have further entries counts as cut off from its primary.
const FOLLOW_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a copy that cannot be reached is awaited, if no other one has the needed entries. An image leaves a gap.
const RESUME_TIMEOUT: Duration = Duration::from_secs(5);

/// One partition's need for a stream.
#[derive(Default)]
struct Fetch {
    /// The entry after which the log is needed, or `None` for an image.
    resume_index: Option<LogIndex>,
    /// The number of streams that have failed to deliver the log, or the maximum once an image has begun.
    resume_failure_count: usize,
    /// Until then the attempts to resume start over, because a source was unreachable and may be restarting.
    resume_deadline: Option<Timestamp>,
    /// The sources that have failed, the latest last.
    failed_servers: Vec<ServerId>,
    /// The earliest time at which it gets a source, unless it has one.
    assign_at: Option<Timestamp>,
    /// The source in whose queue it waits.
    queued_server: Option<ServerId>,
}

struct Stream {
    server: ServerId,
    id: u64,
    is_in_pass: bool,
    /// Whether [`ImageStreams::await_entries`] has been called for it.
    is_awaited: bool,
    received_offset: u64,
    acknowledged_offset: u64,
    last_activity: Timestamp,
}

#[derive(Default)]
struct Source {
    queued_partitions: VecDeque<PartitionId>,
    pass_count: usize,
    /// The passes that it may run beyond [`MAX_PASS_COUNT`]. Each finished pass adds one, and a long one lowers it.
    extra_pass_count: usize,
}

#[derive(Default)]
pub(super) struct ImageStreams {
    pub routing: RoutingTable,
    pub actions: VecDeque<CaptureAction>,
    pub failures: VecDeque<CaptureFailure>,
    tables: Vec<String>,
    last_stream_id: u64,
    fetches: BTreeMap<PartitionId, Fetch>,
    streams: BTreeMap<PartitionId, Stream>,
    sources: BTreeMap<ServerId, Source>,
    now: Timestamp,
    next_keepalive_at: Timestamp,
    next_routing_at: Timestamp,
    is_paused: bool,
}

impl ImageStreams {
    pub fn new(tables: Vec<String>, seed: u64) -> Self {
        Self { tables, last_stream_id: seed, ..Self::default() }
    }

    /// Makes sure that a stream delivers the entries of `partition` after `resume_index`, or else an image.
    pub fn request_stream(&mut self, partition: PartitionId, resume_index: Option<LogIndex>) {
        let create_fetch = || Fetch { assign_at: Some(self.now), ..Fetch::default() };
        // A stream without a pass cannot select tables.
        self.fetches.entry(partition).or_insert_with(create_fetch).resume_index =
            resume_index.filter(|_| self.tables.is_empty());
        let is_stalled = |stream: &Stream| {
            !stream.is_in_pass && self.now - stream.last_activity > FOLLOW_TIMEOUT
        };
        if self.streams.get(&partition).is_some_and(is_stalled) {
            self.fail_stream(
                partition,
                create_unavailable_error("a copy does not follow its primary"),
            );
        }
    }

    /// Keeps the stream of the image of `partition` while it delivers further entries, and otherwise requests
    /// another image.
    pub fn await_entries(&mut self, partition: PartitionId) {
        if let Some(stream) = self.streams.get_mut(&partition).filter(|stream| !stream.is_awaited) {
            (stream.is_awaited, stream.last_activity) = (true, self.now);
        }
        self.request_stream(partition, None);
    }

    /// Requests an image of `partition`, from another source if it has a stream.
    pub fn replace_stream(&mut self, partition: PartitionId) {
        self.request_stream(partition, None);
        self.fail_stream(partition, create_unavailable_error("a copy precedes a forced recovery"));
    }

    /// Ends the need of `partition` for a stream.
    pub fn close_stream(&mut self, partition: PartitionId) {
        if self.fetches.remove(&partition).is_some() {
            self.cancel_stream(partition);
        }
    }

    /// Stops or resumes acknowledging the streams and starting new ones.
    pub fn set_paused(&mut self, is_paused: bool) {
        if std::mem::replace(&mut self.is_paused, is_paused) && !is_paused {
            self.acknowledge_streams(ACKNOWLEDGEMENT_BYTES);
            self.start_all_streams();
        }
    }

    pub fn handle_time(&mut self, now: Timestamp) {
        self.now = now;
        if now >= self.next_keepalive_at {
            self.next_keepalive_at = now + KEEPALIVE_INTERVAL;
            self.acknowledge_streams(0);
        } else if !self.is_paused {
            // The window of a server may be smaller than `ACKNOWLEDGEMENT_BYTES`.
            self.acknowledge_streams(1);
        }
        for (&partition, fetch) in &mut self.fetches {
            let Some(assign_at) = fetch.assign_at else { continue };
            if now >= self.next_routing_at {
                self.next_routing_at = now + RETRY_DELAY;
                self.actions.push_back(CaptureAction::FetchRouting);
            }
            // A server that has just started knows only the routes of its own partitions.
            if now >= assign_at
                && let Some(route) = self.routing.get_route(partition)
                && let Some(server) = choose_source(partition, route, &fetch.failed_servers)
                && self.routing.servers.contains_key(&server)
            {
                (fetch.assign_at, fetch.queued_server) = (None, Some(server));
                self.sources.entry(server).or_default().queued_partitions.push_back(partition);
            }
        }
        self.start_all_streams();
    }

    /// Returns whether `message` is the next part of the stream of `partition`.
    pub fn accept_message(&mut self, partition: PartitionId, message: &ImageMessage) -> bool {
        let Some(stream) =
            self.streams.get_mut(&partition).filter(|stream| stream.id == message.stream_id)
        else {
            return false;
        };
        if message.offset != stream.received_offset || matches!(message.part, ImagePart::Aborted) {
            self.fail_stream(partition, create_unavailable_error("the source ended the stream"));
            return false;
        }
        stream.received_offset += message.part.get_size();
        stream.last_activity = self.now;
        if !self.is_paused
            && stream.received_offset - stream.acknowledged_offset >= ACKNOWLEDGEMENT_BYTES
        {
            stream.acknowledged_offset = stream.received_offset;
            self.actions.push_back(
                stream.create_action(partition, ImageAction::Acknowledge(stream.received_offset)),
            );
        }
        if let Stream { is_in_pass: true, server, .. } = *stream {
            let source = self.sources.entry(server).or_default();
            if matches!(message.part, ImagePart::End(_)) {
                stream.is_in_pass = false;
                source.pass_count -= 1;
                source.extra_pass_count += 1;
            }
            let max_pass_count = (SHORT_PASSES_BYTES / message.offset.max(1)) as usize;
            source.extra_pass_count =
                source.extra_pass_count.min(max_pass_count.saturating_sub(MAX_PASS_COUNT));
            self.start_streams(server);
        }
        true
    }

    pub fn handle_source_failure(&mut self, server: ServerId, error: &Error) {
        let streams = self.streams.extract_if(.., |_, stream| stream.server == server);
        let queued = self.fetches.iter().filter(|(_, fetch)| fetch.queued_server == Some(server));
        let partitions = Vec::from_iter(streams.map(|(id, _)| id).chain(queued.map(|(&id, _)| id)));
        self.sources.remove(&server);
        for partition in partitions {
            if let Some(fetch) = self.fetches.get_mut(&partition) {
                fetch.resume_deadline.get_or_insert(self.now + RESUME_TIMEOUT);
            }
            self.record_failure(partition, server, error.clone());
        }
    }

    /// Acknowledges each stream that has received `min_bytes` since its last acknowledgement. During a pause
    /// that only keeps it alive.
    fn acknowledge_streams(&mut self, min_bytes: u64) {
        for (&partition, stream) in &mut self.streams {
            let new_bytes = stream.received_offset - stream.acknowledged_offset;
            if new_bytes >= min_bytes {
                if !self.is_paused && new_bytes > 0 {
                    (stream.acknowledged_offset, stream.last_activity) =
                        (stream.received_offset, self.now);
                }
                let action = ImageAction::Acknowledge(stream.acknowledged_offset);
                self.actions.push_back(stream.create_action(partition, action));
            }
        }
    }

    fn start_all_streams(&mut self) {
        let waiting =
            self.sources.iter().filter(|(_, source)| !source.queued_partitions.is_empty());
        for server in Vec::from_iter(waiting.map(|(&server, _)| server)) {
            self.start_streams(server);
        }
    }

    fn start_streams(&mut self, server: ServerId) {
        let source = self.sources.entry(server).or_default();
        while !self.is_paused
            && source.pass_count
                < MAX_SHORT_PASS_COUNT.min(MAX_PASS_COUNT + source.extra_pass_count)
            && let Some(partition) = source.queued_partitions.pop_front()
        {
            let Some(fetch) = self.fetches.get_mut(&partition) else { continue };
            if fetch.queued_server.take_if(|queued| *queued == server).is_none() {
                continue;
            }
            let resume_index =
                fetch.resume_index.filter(|_| fetch.resume_failure_count <= REPLICA_COUNT);
            self.last_stream_id = self.last_stream_id.wrapping_add(1);
            let stream = Stream {
                server,
                id: self.last_stream_id,
                is_in_pass: resume_index.is_none(),
                is_awaited: false,
                received_offset: 0,
                acknowledged_offset: 0,
                last_activity: self.now,
            };
            if stream.is_in_pass {
                source.pass_count += 1;
                fetch.resume_failure_count = usize::MAX;
            }
            self.actions.push_back(match resume_index {
                Some(index) => stream.create_action(partition, ImageAction::Resume(index)),
                None if self.tables.is_empty() => {
                    stream.create_action(partition, ImageAction::Start { is_following: true })
                }
                None => {
                    let body = RequestBody::StartTableImage {
                        stream_id: stream.id,
                        tables: self.tables.clone(),
                    };
                    CaptureAction::SendToReplica(server, partition, body)
                }
            });
            self.streams.insert(partition, stream);
        }
    }

    /// Returns the source of the stream, if `partition` had one.
    fn cancel_stream(&mut self, partition: PartitionId) -> Option<ServerId> {
        let stream = self.streams.remove(&partition)?;
        self.sources.entry(stream.server).or_default().pass_count -= usize::from(stream.is_in_pass);
        self.actions.push_back(stream.create_action(partition, ImageAction::Cancel));
        Some(stream.server)
    }

    fn fail_stream(&mut self, partition: PartitionId, error: Error) {
        if let Some(server) = self.cancel_stream(partition) {
            self.record_failure(partition, server, error);
        }
    }

    fn record_failure(&mut self, partition: PartitionId, server: ServerId, error: Error) {
        let fetch = self.fetches.get_mut(&partition).expect("each stream has a fetch");
        let is_image = fetch.resume_index.is_none() || fetch.resume_failure_count > REPLICA_COUNT;
        let starts_over = !is_image
            && fetch.resume_failure_count == REPLICA_COUNT
            && fetch.resume_deadline > Some(self.now);
        fetch.resume_failure_count =
            if starts_over { 0 } else { fetch.resume_failure_count.saturating_add(1) };
        fetch.failed_servers.retain(|&failed| failed != server);
        fetch.failed_servers.push(server);
        fetch.queued_server = None;
        fetch.assign_at =
            Some(if is_image || starts_over { self.now + RETRY_DELAY } else { self.now });
        if is_image {
            self.failures.push_back(CaptureFailure { partition, is_image, error });
        }
    }
}

impl Stream {
    fn create_action(&self, partition: PartitionId, action: ImageAction) -> CaptureAction {
        let body = RequestBody::Image(ImageRequest { stream_id: self.id, action });
        CaptureAction::SendToReplica(self.server, partition, body)
    }
}

/// Prefers the replicas that have not failed, or longest ago, and among those the followers, which do
/// less work.
fn choose_source(
    partition: PartitionId,
    route: &Route,
    failed_servers: &[ServerId],
) -> Option<ServerId> {
    let get_cost = |server: &ServerId| {
        let failure_index = failed_servers.iter().position(|failed| failed == server);
        let tie_breaker =
            xxhash_rust::xxh3::xxh3_64_with_seed(&server.0.to_le_bytes(), partition.0.into());
        (failure_index, route.primary == Some(*server), tie_breaker)
    };
    route.replicas.iter().copied().min_by_key(get_cost)
}

#[cfg(test)]
mod tests {
    use stampede_protocol::routing::ServerInfo;

    use super::*;

    /// Fails every attempt to resume, and returns the time until the first image starts.
    fn measure_resume_duration(unreachable_server: Option<ServerId>) -> Duration {
        let (mut streams, partition) = (ImageStreams::new(Vec::new(), 1), PartitionId(0));
        let servers = [1, 2, 3].map(ServerId);
        let route = Route { replicas: servers.into_iter().collect(), ..Route::default() };
        streams.routing.routes = vec![route; 2];
        streams
            .routing
            .servers
            .extend(servers.map(|id| (id, ServerInfo { id, ..ServerInfo::default() })));
        streams.request_stream(partition, Some(7));
        let error = create_unavailable_error("the attempt has failed");
        for elapsed in (0..1000).map(|step| step * Duration::from_millis(10)) {
            streams.handle_time(Timestamp::default() + elapsed);
            match streams.streams.get(&partition) {
                Some(stream) if stream.is_in_pass => return elapsed,
                Some(&Stream { server, .. }) if Some(server) == unreachable_server => {
                    streams.handle_source_failure(server, &error)
                }
                _ => streams.fail_stream(partition, error.clone()),
            }
        }
        panic!("no image has started");
    }

    #[test]
    fn image_waits_for_an_unreachable_copy_but_not_after_all_have_refused() {
        assert!(measure_resume_duration(None) < RETRY_DELAY);
        let duration = measure_resume_duration(Some(ServerId(2)));
        assert!(
            (RESUME_TIMEOUT..RESUME_TIMEOUT + 2 * RETRY_DELAY).contains(&duration),
            "{duration:?}"
        );
    }
}
