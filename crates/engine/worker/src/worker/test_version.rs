//! The peer message and the disk record that [`ClusterVersion::TEST`] adds.
//!
//! They end every write to a peer and to the log. A worker at any other version passes them to its
//! usual decoders, which fail. So tests notice each write that reaches a reader ahead of its version.

use stampede_protocol::cluster_version::ClusterVersion;
use stampede_protocol::frame::{Frame, write_frame};

/// Its first byte is the tag of no other message or record.
const TEST_FRAME_BODY: [u8; 1] = [0x5f];

/// Appends the test frame for the partition of the last of `frames`, if `version` has it.
#[inline]
pub fn append_test_frame(version: ClusterVersion, frames: &mut Vec<u8>) {
    if version != ClusterVersion::TEST {
        return;
    }
    let mut input = &frames[..];
    let last_frame = std::iter::from_fn(|| Frame::split(&mut input, usize::MAX).ok()?).last();
    if let Some(Frame { partition, .. }) = last_frame {
        write_frame(frames, partition, &TEST_FRAME_BODY);
    }
}

/// Returns whether `body` is that of the test frame, and `version` has it.
#[inline]
pub fn is_test_frame(version: ClusterVersion, body: &[u8]) -> bool {
    version == ClusterVersion::TEST && body == TEST_FRAME_BODY
}
