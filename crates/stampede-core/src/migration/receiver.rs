//! Builds a replica's state from the parts of an image.

use arrayvec::ArrayVec;
use stampede_protocol::frame::FrameError;
use stampede_protocol::image::ImagePart;
use stampede_protocol::mutation::VersionedMutation;
use stampede_protocol::replication::ImageProgress;

use crate::Environment;
use crate::replication::apply::{GROUP_LENGTH, apply_group};
use crate::replication::state::State;

/// An incomplete image. It stays apart from the replica's state until its end arrives (R15).
pub struct IncomingImage {
    pub state: State,
    pub progress: ImageProgress,
}

impl IncomingImage {
    pub fn new(environment: &mut Environment) -> Self {
        Self { state: State::new(environment), progress: ImageProgress::default() }
    }

    /// Applies the next part of the stream.
    pub fn apply_part(&mut self, part: &ImagePart<'_>) -> Result<(), FrameError> {
        self.progress.received_bytes += part.get_size();
        match *part {
            ImagePart::Begin { estimated_bytes } => self.progress.estimated_bytes = estimated_bytes,
            ImagePart::Records { index, mutations } => {
                self.progress.index = index;
                self.apply_records(mutations)?;
            }
            ImagePart::End(_) | ImagePart::Aborted => {}
        }
        Ok(())
    }

    /// Records arrive in the hash order of another store, so each misses the cache in this one. The
    /// misses of one group overlap.
    fn apply_records(&mut self, mutations: &[u8]) -> Result<(), FrameError> {
        let mut group = ArrayVec::<_, GROUP_LENGTH>::new();
        for record in VersionedMutation::iterate(mutations) {
            let VersionedMutation { version, mutation } = record?;
            if group.is_full() {
                apply_group(&mut self.state, &group);
                group.clear();
            }
            group.push((mutation, version));
        }
        apply_group(&mut self.state, &group);
        Ok(())
    }
}
