//! Cache prefetching for any memory. A prefetch is a hint: it never faults and changes no result.

const CACHE_LINE_BYTES: usize = 64;
/// The hardware prefetcher takes over in a longer range.
const MAX_RANGE_BYTES: usize = 16 * CACHE_LINE_BYTES;

/// Starts to load the cache line of `pointer`, which need not be valid.
#[inline(always)]
#[allow(unsafe_code, reason = "the standard library has no safe prefetch")]
pub fn prefetch<T>(pointer: *const T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch never faults, and every x86-64 processor has SSE.
    unsafe {
        std::arch::x86_64::_mm_prefetch(pointer.cast(), std::arch::x86_64::_MM_HINT_T0);
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = pointer;
}

/// Starts to load `value`, without following its pointers.
#[inline(always)]
pub fn prefetch_value<T: ?Sized>(value: &T) {
    prefetch_range(std::ptr::from_ref(value).cast(), size_of_val(value), align_of_val(value));
}

/// Starts to load `bytes`, which the caller is about to read in order. Unlike [`prefetch_value`], it
/// covers several pages, at whose ends the hardware prefetcher would stop.
#[inline]
pub fn prefetch_all(bytes: &[u8]) {
    const MAX_LINE_COUNT: usize = 256;
    bytes.chunks(CACHE_LINE_BYTES).take(MAX_LINE_COUNT).for_each(|line| prefetch(line.as_ptr()));
}

/// Starts to load the first `byte_count` bytes of `value`.
#[inline(always)]
pub fn prefetch_prefix<T>(value: &T, byte_count: usize) {
    prefetch_range(std::ptr::from_ref(value).cast(), byte_count, align_of::<T>());
}

/// Starts to load the bytes of `value` whose offsets are in `range`.
#[inline(always)]
pub fn prefetch_bytes<T>(value: &T, range: std::ops::Range<usize>) {
    let start = range.start - range.start % align_of::<T>();
    prefetch_range(
        std::ptr::from_ref(value).cast::<u8>().wrapping_add(start),
        range.end - start,
        align_of::<T>(),
    );
}

/// Starts to load the `count` elements from `start` on of the allocation of `vector`, used or not.
#[inline(always)]
pub fn prefetch_elements<T>(vector: &Vec<T>, start: usize, count: usize) {
    // A prefetch of the dangling address of an empty vector takes a page walk.
    if vector.capacity() == 0 {
        return;
    }
    prefetch_range(
        vector.as_ptr().wrapping_add(start).cast(),
        count * size_of::<T>(),
        align_of::<T>(),
    );
}

/// `start` is a multiple of `alignment`. With a constant `byte_count`, this compiles to one instruction for each line.
#[inline(always)]
fn prefetch_range(start: *const u8, byte_count: usize, alignment: usize) {
    let Some(last_byte) = byte_count.min(MAX_RANGE_BYTES).checked_sub(1) else { return };
    let last_offset = last_byte - last_byte % alignment;
    let mut offset = 0;
    while offset < last_offset {
        prefetch(start.wrapping_add(offset));
        offset += CACHE_LINE_BYTES;
    }
    prefetch(start.wrapping_add(last_offset));
}
