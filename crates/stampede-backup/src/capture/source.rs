//! The connection to one server, and the streams that it carries.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use stampede_client::ClientOptions;
use stampede_protocol::client::{RequestBody, ResponseBody};
use stampede_protocol::error::Error;
use stampede_protocol::id::{ClusterId, PartitionId};
use stampede_protocol::image::{ImageAction, ImageRequest};
use stampede_protocol::routing::ServerInfo;
use tokio::sync::mpsc;
use tokio::time::{MissedTickBehavior, interval, sleep, timeout};

use super::connection::connect_by_any_path;
use super::stream::{Event, Stream, StreamError};
use crate::error::create_unavailable_error;
use crate::file::BackupWriter;

/// The number of streams that are in their pass at once. It bounds the server's output buffer.
const MAX_PASS_COUNT: usize = 8;
/// The same while passes are so short that their round trips would limit the backup.
const MAX_SHORT_PASS_COUNT: usize = 64;
const SHORT_PASS_BYTES: u64 = 64 << 10;
/// Well below the time after which a server drops a silent stream.
const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(500);
/// The number of keepalive intervals without a response after which the server counts as failed.
const MAX_SILENT_INTERVAL_COUNT: u32 = 6;
/// How often the streams that wait for the output are checked.
const CONGESTION_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// The queued output at which the streams are paused. Each has a window of its own, and thousands of
/// those would exceed the memory of the command. A pause moves the backlog to the servers' logs.
const PAUSE_BYTES: u64 = 512 << 20;

pub(super) enum Command {
    /// Starts a stream with this id.
    Open(PartitionId, u64),
    Close(PartitionId),
}

pub(super) struct Report {
    pub partition: PartitionId,
    pub stream_id: u64,
    /// An error is one of the backup file, and ends the backup.
    pub event: io::Result<Event>,
}

pub(super) struct Source {
    commands: mpsc::UnboundedReceiver<Command>,
    reports: mpsc::UnboundedSender<Report>,
    writer: Arc<Mutex<BackupWriter>>,
    /// The only tables to copy, unless it is empty.
    tables: Vec<String>,
    queued_streams: VecDeque<(PartitionId, u64)>,
    streams: BTreeMap<PartitionId, Stream>,
    /// The number of `streams` that are not following yet.
    pass_count: usize,
    /// Grows with each short pass, and falls back with any other.
    max_pass_count: usize,
    /// Whether acknowledgements have been withheld because the output is congested.
    is_withholding: bool,
    /// Whether the queued output has reached [`PAUSE_BYTES`] since then.
    is_paused: bool,
    unsent_requests: Vec<(PartitionId, RequestBody<'static>)>,
}

impl Source {
    pub fn new(
        commands: mpsc::UnboundedReceiver<Command>,
        reports: mpsc::UnboundedSender<Report>,
        writer: Arc<Mutex<BackupWriter>>,
        tables: Vec<String>,
    ) -> Self {
        let (queued_streams, streams, unsent_requests) = Default::default();
        Self {
            commands,
            reports,
            writer,
            tables,
            queued_streams,
            streams,
            pass_count: 0,
            max_pass_count: MAX_PASS_COUNT,
            is_withholding: false,
            is_paused: false,
            unsent_requests,
        }
    }

    /// Runs until the command channel closes. If the connection fails first, so does every stream.
    pub async fn run(
        mut self,
        server: ServerInfo,
        proxy_addresses: Vec<String>,
        cluster_id: ClusterId,
        options: ClientOptions,
    ) {
        let Err(error) =
            self.serve_connection(&server, &proxy_addresses, cluster_id, &options).await
        else {
            return;
        };
        self.commands.close();
        while let Some(command) = self.commands.recv().await {
            self.handle_command(command);
        }
        let started_streams =
            self.streams.iter().map(|(&partition, stream)| (partition, stream.id));
        for (partition, stream_id) in started_streams.chain(self.queued_streams) {
            let event = Ok(Event::Failed(error.clone()));
            self.reports.send(Report { partition, stream_id, event }).ok();
        }
    }

    async fn serve_connection(
        &mut self,
        server: &ServerInfo,
        proxy_addresses: &[String],
        cluster_id: ClusterId,
        options: &ClientOptions,
    ) -> Result<(), Error> {
        let create_silence_error =
            || create_unavailable_error(format!("{} is silent", server.address));
        let mut connection =
            connect_by_any_path(server, proxy_addresses, cluster_id, options).await?;
        let mut keepalive = interval(KEEPALIVE_INTERVAL);
        keepalive.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut silent_interval_count, mut buffered_bytes, mut is_open) = (0, 0, true);
        while is_open {
            tokio::select! {
                response = connection.receive() => {
                    let (partition, response) = response?;
                    silent_interval_count = 0;
                    self.handle_response(partition, response.body)?;
                }
                command = self.commands.recv() => match command {
                    Some(command) => self.handle_command(command),
                    None => is_open = false,
                },
                () = sleep(CONGESTION_POLL_INTERVAL), if self.is_withholding => {}
                _ = keepalive.tick() => {
                    // One part can take many intervals on a slow link.
                    if buffered_bytes != connection.count_buffered_bytes() {
                        (buffered_bytes, silent_interval_count) = (connection.count_buffered_bytes(), 0);
                    }
                    silent_interval_count += 1;
                    if silent_interval_count > MAX_SILENT_INTERVAL_COUNT {
                        return Err(create_silence_error());
                    }
                    self.queue_keepalives();
                }
            }
            self.update_flow_control();
            if is_open {
                self.start_streams()
            } else {
                self.close_streams()
            }
            for (partition, body) in self.unsent_requests.drain(..) {
                let send_timeout = KEEPALIVE_INTERVAL * MAX_SILENT_INTERVAL_COUNT;
                let result = timeout(send_timeout, connection.send(partition, body)).await;
                result.map_err(|_| create_silence_error())??;
            }
        }
        // Closing a socket with unread input would discard the cancellations.
        connection.call(PartitionId::NONE, RequestBody::Ping).await.map(drop)
    }

    /// Pauses or resumes the streams, according to the queued output.
    fn update_flow_control(&mut self) {
        if is_congested(&self.writer) {
            self.is_withholding = true;
            let queued_bytes =
                self.writer.lock().expect("a panic aborts the process").count_queued_bytes();
            if queued_bytes >= PAUSE_BYTES && !std::mem::replace(&mut self.is_paused, true) {
                self.queue_keepalives();
            }
        } else if std::mem::take(&mut self.is_withholding) {
            let was_paused = std::mem::take(&mut self.is_paused);
            self.queue_acknowledgements(|stream| stream.poll_acknowledgement(was_paused));
        }
    }

    fn handle_command(&mut self, command: Command) {
        match command {
            Command::Open(partition, id) => self.queued_streams.push_back((partition, id)),
            Command::Close(partition) => self.close_stream(partition),
        }
    }

    fn handle_response(&mut self, partition: PartitionId, body: ResponseBody) -> Result<(), Error> {
        let message = match body {
            ResponseBody::Image(message) => message,
            ResponseBody::Refused(error) => return Err(error),
            _ => return Ok(()),
        };
        let stream_id = message.stream_id;
        let Some(stream) = self.streams.get_mut(&partition).filter(|stream| stream.id == stream_id)
        else {
            return Ok(());
        };
        let report = |event| drop(self.reports.send(Report { partition, stream_id, event }));
        let was_following = stream.is_following;
        let result = stream.handle_message(&message, &self.writer, |event| report(Ok(event)));
        if !was_following && message.offset > SHORT_PASS_BYTES {
            self.max_pass_count = MAX_PASS_COUNT;
        } else if stream.is_following != was_following {
            self.max_pass_count = MAX_SHORT_PASS_COUNT.min(self.max_pass_count + 1);
        }
        self.pass_count -= usize::from(stream.is_following != was_following);
        match result {
            Ok(()) if is_congested(&self.writer) => {
                self.is_withholding = true;
                return Ok(());
            }
            Ok(()) => {
                let action = stream.poll_acknowledgement(false);
                self.unsent_requests
                    .extend(action.map(|action| create_request(partition, stream_id, action)));
                return Ok(());
            }
            Err(StreamError::Broken(error)) => report(Ok(Event::Failed(error))),
            Err(StreamError::Io(error)) => report(Err(error)),
        }
        self.close_stream(partition);
        Ok(())
    }

    fn queue_keepalives(&mut self) {
        self.unsent_requests.push((PartitionId::NONE, RequestBody::Ping));
        if self.is_paused {
            self.queue_acknowledgements(|_| Some(ImageAction::Pause));
        } else if self.is_withholding {
            self.queue_acknowledgements(|stream| Some(stream.repeat_acknowledgement()));
        } else {
            self.queue_acknowledgements(|stream| stream.poll_acknowledgement(true));
        }
    }

    fn queue_acknowledgements(&mut self, get_action: impl Fn(&mut Stream) -> Option<ImageAction>) {
        for (&partition, stream) in &mut self.streams {
            let action = get_action(stream);
            self.unsent_requests
                .extend(action.map(|action| create_request(partition, stream.id, action)));
        }
    }

    /// Mere congestion delays no start, because the following streams alone may keep the output congested.
    fn start_streams(&mut self) {
        while self.pass_count < self.max_pass_count
            && !self.is_paused
            && let Some((partition, stream_id)) = self.queued_streams.pop_front()
        {
            self.streams.insert(partition, Stream::new(stream_id, self.tables.is_empty()));
            self.pass_count += 1;
            self.unsent_requests.push(if self.tables.is_empty() {
                create_request(partition, stream_id, ImageAction::Start { is_following: true })
            } else {
                (partition, RequestBody::StartTableImage { stream_id, tables: self.tables.clone() })
            });
        }
    }

    fn close_streams(&mut self) {
        while let Some(&partition) = self.streams.keys().next() {
            self.close_stream(partition);
        }
    }

    fn close_stream(&mut self, partition: PartitionId) {
        if let Some(stream) = self.streams.remove(&partition) {
            self.pass_count -= usize::from(!stream.is_following);
            self.unsent_requests.push(create_request(partition, stream.id, ImageAction::Cancel));
        }
    }
}

pub(super) fn is_congested(writer: &Mutex<BackupWriter>) -> bool {
    writer.lock().expect("a panic aborts the process").is_congested()
}

fn create_request(
    partition: PartitionId,
    stream_id: u64,
    action: ImageAction,
) -> (PartitionId, RequestBody<'static>) {
    (partition, RequestBody::Image(ImageRequest { stream_id, action }))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn poll_actions(source: &mut Source) -> Vec<ImageAction> {
        source.update_flow_control();
        source.start_streams();
        let get_action = |(_, body)| match body {
            RequestBody::Image(request) => Some(request.action),
            _ => None,
        };
        source.unsent_requests.drain(..).filter_map(get_action).collect()
    }

    #[test]
    fn stream_starts_while_the_output_is_only_congested() {
        let (_reader, output) = io::pipe().unwrap();
        let writer = Arc::new(Mutex::new(BackupWriter::new(output).unwrap()));
        writer.lock().unwrap().write_chunk(vec![0; PAUSE_BYTES as usize / 2]).unwrap();
        let (commands, reports) = (mpsc::unbounded_channel().1, mpsc::unbounded_channel().0);
        let source = &mut Source::new(commands, reports, writer, Vec::new());
        source.handle_command(Command::Open(PartitionId(0), 1));
        assert!(matches!(poll_actions(source)[..], [ImageAction::Start { .. }]));
        assert!(source.is_withholding);
    }

    #[test]
    fn blocked_output_pauses_the_streams_and_starts_no_other() {
        let (mut reader, output) = io::pipe().unwrap();
        let writer = Arc::new(Mutex::new(BackupWriter::new(output).unwrap()));
        let (commands, reports) = (mpsc::unbounded_channel().1, mpsc::unbounded_channel().0);
        let source = &mut Source::new(commands, reports, writer.clone(), Vec::new());
        source.handle_command(Command::Open(PartitionId(0), 1));
        assert!(matches!(poll_actions(source)[..], [ImageAction::Start { .. }]));

        writer.lock().unwrap().write_chunk(vec![0; PAUSE_BYTES as usize]).unwrap();
        source.handle_command(Command::Open(PartitionId(1), 2));
        assert!(matches!(poll_actions(source)[..], [ImageAction::Pause]));
        source.queue_keepalives();
        assert!(matches!(poll_actions(source)[..], [ImageAction::Pause]));

        std::thread::spawn(move || io::copy(&mut reader, &mut io::sink()));
        while is_congested(&writer) {
            std::thread::sleep(CONGESTION_POLL_INTERVAL);
        }
        let actions = poll_actions(source);
        assert!(matches!(actions[..], [ImageAction::Acknowledge(0), ImageAction::Start { .. }]));
    }
}
