//! Loads segments on several threads, and yields them in order.

use std::collections::VecDeque;
use std::sync::Arc;

use super::Segment;
use crate::error::WalError;
use crate::file_system::FileSystem;
use crate::format::manifest::SealedSegment;

/// Passes `segments` and their indexes to `consume`, while `thread_count` threads load the next ones.
/// `consume` returns the segment, whose buffers are reused once it has no other owner.
pub(super) fn read_segments(
    file_system: &impl FileSystem,
    segments: &[SealedSegment],
    thread_count: usize,
    mut consume: impl FnMut(usize, Segment) -> Arc<Segment>,
) -> Result<(), WalError> {
    let load_segment = |sealed: SealedSegment, mut segment: Segment| {
        segment.load_groups(file_system, sealed.entry).map(|()| segment)
    };
    let mut buffers = Vec::new();
    if thread_count == 0 {
        for (index, &sealed) in segments.iter().enumerate() {
            let segment = load_segment(sealed, take_idle_buffer(&mut buffers))?;
            buffers.push(consume(index, segment));
        }
        return Ok(());
    }
    std::thread::scope(|scope| {
        let start_load = |sealed, buffer| scope.spawn(move || load_segment(sealed, buffer));
        let (first_segments, later_segments) = segments.split_at(thread_count.min(segments.len()));
        let mut loads: VecDeque<_> =
            first_segments.iter().map(|&sealed| start_load(sealed, Segment::default())).collect();
        for index in 0..segments.len() {
            let load = loads.pop_front().expect("the load of each segment has started");
            let segment = load.join().expect("loading a segment does not panic")?;
            buffers.push(consume(index, segment));
            if let Some(&later) = later_segments.get(index) {
                loads.push_back(start_load(later, take_idle_buffer(&mut buffers)));
            }
        }
        Ok(())
    })
}

fn take_idle_buffer(buffers: &mut Vec<Arc<Segment>>) -> Segment {
    let idle_buffer = buffers.extract_if(.., |buffer| Arc::get_mut(buffer).is_some()).next();
    idle_buffer.and_then(Arc::into_inner).unwrap_or_default()
}
