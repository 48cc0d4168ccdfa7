//! Produces the parts of an image from a live replica.

use std::collections::VecDeque;

use stampede_mutation::is_mutated;
use stampede_protocol::id::LogIndex;
use stampede_protocol::image::{ImageEnd, ImagePart};
use stampede_state::{ImageReader, PartitionState, write_image_changes};

use crate::log::ReplicatedLog;

/// What a stream reads of its replica.
#[derive(Clone, Copy)]
pub struct ImageSource<'a> {
    pub log: &'a ReplicatedLog,
    pub state: &'a PartitionState,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Starting,
    Passing,
    /// The pass is complete, and the `End` for the current index is due.
    Ending,
    /// The last `End` is current. A following stream waits here for the next entry.
    Ended,
    Aborting,
    Finished,
}

/// The source's end of one stream.
pub struct OutgoingImage {
    stage: Stage,
    is_following: bool,
    reader: ImageReader,
    /// The stream has covered the log up to this index.
    index: LogIndex,
    /// Records of the pass. They follow the changes up to `chunk_index`.
    chunk: Vec<u8>,
    chunk_index: Option<LogIndex>,
    /// The newest uncommitted entry whose writes the pass may have read.
    uncommitted_index: LogIndex,
    /// The parts that precede the pass, and then those that revert the writes that were still uncommitted
    /// when it ended. Waiting for their commit would deadlock if the receiver is needed for the quorum.
    queued_parts: VecDeque<Vec<u8>>,
    changes: Vec<u8>,
}

impl OutgoingImage {
    pub fn new(source: ImageSource<'_>, is_following: bool) -> Self {
        Self {
            stage: if source.log.has_copy() { Stage::Starting } else { Stage::Aborting },
            is_following,
            reader: ImageReader::default(),
            index: source.log.get_stable_index(),
            chunk: Vec::new(),
            chunk_index: None,
            uncommitted_index: 0,
            queued_parts: VecDeque::new(),
            changes: Vec::new(),
        }
    }

    /// Omits the pass, which has not started, and follows the log after `index`.
    pub fn skip_pass(&mut self, index: LogIndex) {
        if self.stage == Stage::Starting {
            (self.stage, self.index) = (Stage::Ended, index);
        }
    }

    /// Lets a pass that has not started skip the rows of all but `tables`.
    pub fn select_tables(&mut self, tables: &[String]) {
        if self.stage == Stage::Starting {
            self.reader = ImageReader::from_tables(tables);
        }
    }

    /// Returns the index after which the stream still needs the log.
    pub fn get_index(&self) -> LogIndex {
        self.index
    }

    /// See [`ImageReader::take_skip_work_bytes`].
    pub fn take_skip_work_bytes(&mut self) -> usize {
        self.reader.take_skip_work_bytes()
    }

    pub fn is_finished(&self) -> bool {
        self.stage == Stage::Finished
    }

    pub fn is_aborting(&self) -> bool {
        self.stage == Stage::Aborting
    }

    /// Makes `Aborted` the next and last part.
    pub fn abort(&mut self) {
        if !self.is_finished() {
            self.stage = Stage::Aborting;
        }
    }

    /// Aborts if the stream has read writes after `index`, which the replica has undone.
    pub fn abort_if_after(&mut self, index: LogIndex) {
        if self.uncommitted_index > index {
            self.abort();
        }
    }

    /// Returns the next part, or `None` if the stream is finished or follows an idle log.
    pub fn poll_part(
        &mut self,
        source: ImageSource<'_>,
        chunk_bytes: usize,
    ) -> Option<ImagePart<'_>> {
        if self.index < source.log.get_base().index {
            self.abort();
        }
        match self.stage {
            Stage::Finished => None,
            Stage::Aborting => {
                self.stage = Stage::Finished;
                Some(ImagePart::Aborted)
            }
            Stage::Starting => {
                self.stage = Stage::Passing;
                self.index = source.log.get_stable_index();
                self.queued_parts = ImageReader::read_start(source.state, self.index, chunk_bytes);
                Some(ImagePart::Begin { estimated_bytes: source.state.get_byte_count() })
            }
            Stage::Ended if self.index < source.log.get_stable_index() => {
                self.stage = Stage::Ending;
                Some(self.read_changes(source, source.log.get_stable_index()))
            }
            Stage::Ended => None,
            Stage::Passing if self.queued_parts.is_empty() => {
                if self.chunk_index.is_none() {
                    self.read_chunk(source, chunk_bytes);
                }
                self.poll_records(source)
            }
            Stage::Ending if self.chunk_index.is_some() => self.poll_records(source),
            Stage::Ending if self.queued_parts.is_empty() => self.poll_end(source),
            Stage::Passing | Stage::Ending => {
                self.chunk = self.queued_parts.pop_front()?;
                Some(ImagePart::Records { index: self.index, mutations: &self.chunk })
            }
        }
    }

    /// Returns the changes that precede the waiting chunk, and then that chunk.
    fn poll_records(&mut self, source: ImageSource<'_>) -> Option<ImagePart<'_>> {
        let chunk_index = self.chunk_index?;
        if self.index < chunk_index {
            return Some(self.read_changes(source, chunk_index));
        }
        self.chunk_index = None;
        Some(ImagePart::Records { index: self.index, mutations: &self.chunk })
    }

    fn poll_end(&mut self, source: ImageSource<'_>) -> Option<ImagePart<'_>> {
        let (configuration_index, configuration) = *source.log.get_configurations().first()?;
        if self.index < configuration_index {
            // The replica no longer knows the configuration that was in force before this one.
            let max_index = configuration_index.min(source.log.get_stable_index());
            return (self.index < max_index).then(|| self.read_changes(source, max_index));
        }
        self.stage = if self.is_following { Stage::Ended } else { Stage::Finished };
        let position = source.log.get_position(self.index);
        Some(ImagePart::End(ImageEnd { position, configuration_index, configuration }))
    }

    fn read_changes(&mut self, source: ImageSource<'_>, max_index: LogIndex) -> ImagePart<'_> {
        self.changes.clear();
        let run = source.log.get_run(self.index, max_index);
        for (index, data) in run.iterate_data().filter(|_| !is_mutated("image-skips-changes")) {
            write_image_changes(index, data, &mut self.changes);
        }
        self.index = run.last_index;
        ImagePart::Records { index: self.index, mutations: &self.changes }
    }

    fn read_chunk(&mut self, source: ImageSource<'_>, chunk_bytes: usize) {
        self.chunk.clear();
        self.chunk_index = Some(source.log.get_stable_index());
        self.uncommitted_index =
            source.state.find_last_write(source.log.get_stable_index()).unwrap_or(0);
        if self.reader.read_chunk(source.state, &mut self.chunk, chunk_bytes) {
            self.stage = Stage::Ending;
            let stable_index = if is_mutated("image-without-reverts") {
                LogIndex::MAX
            } else {
                source.log.get_stable_index()
            };
            self.queued_parts = self.reader.read_reverts(source.state, stable_index, chunk_bytes);
        }
    }
}
