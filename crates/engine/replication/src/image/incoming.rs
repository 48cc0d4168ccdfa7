//! Builds a replica's state from the parts of an image.

use stampede_protocol::frame::FrameError;
use stampede_protocol::image::ImagePart;
use stampede_protocol::replication::ImageProgress;
use stampede_state::PartitionState;

/// An incomplete image. It stays apart from the replica's state until its end arrives (R15).
pub struct IncomingImage {
    pub state: PartitionState,
    pub progress: ImageProgress,
}

impl IncomingImage {
    pub fn new(state: PartitionState) -> Self {
        Self { state, progress: ImageProgress::default() }
    }

    /// Applies the next part of the stream.
    pub fn apply_part(&mut self, part: &ImagePart<'_>) -> Result<(), FrameError> {
        self.progress.received_bytes += part.get_size();
        match *part {
            ImagePart::Begin { estimated_bytes } => self.progress.estimated_bytes = estimated_bytes,
            ImagePart::Records { index, mutations } => {
                self.progress.index = index;
                self.state.apply_image_records(mutations)?;
            }
            ImagePart::End(_) | ImagePart::Aborted => {}
        }
        Ok(())
    }
}
