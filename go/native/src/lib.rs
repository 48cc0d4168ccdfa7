//! The C interface of a [`QueuedSession`], which `session.go` declares.

#![allow(unsafe_code, reason = "a C interface")]

use stampede_binding::QueuedSession;

/// Bytes that the caller passes to [`stampede_free_buffer`], unless `length` is 0.
#[repr(C)]
pub struct Buffer {
    data: *mut u8,
    length: usize,
}

impl From<Vec<u8>> for Buffer {
    fn from(bytes: Vec<u8>) -> Self {
        // Go's garbage collector rejects the dangling pointer of an empty box.
        if bytes.is_empty() {
            return Self { data: std::ptr::null_mut(), length: 0 };
        }
        Self { length: bytes.len(), data: Box::into_raw(bytes.into_boxed_slice()).cast() }
    }
}

/// Frees `buffer`.
///
/// # Safety
///
/// This library has returned `buffer`, which is neither empty nor freed.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn stampede_free_buffer(buffer: Buffer) {
    // SAFETY: `Buffer::from` has taken these parts from a box.
    drop(unsafe { Box::from_raw(std::ptr::slice_from_raw_parts_mut(buffer.data, buffer.length)) });
}

/// Returns a new session, or else stores a response in `failure`.
///
/// # Safety
///
/// `options` points to `length` bytes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn stampede_open_session(
    options: *const u8,
    length: usize,
    failure: &mut Buffer,
) -> Option<Box<QueuedSession>> {
    // SAFETY: The caller guarantees it.
    let session = QueuedSession::open(unsafe { std::slice::from_raw_parts(options, length) });
    session.map(Box::new).map_err(|response| *failure = response.into()).ok()
}

/// Returns the response if it is known at once, and else an empty buffer.
///
/// # Safety
///
/// `message` points to `length` bytes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn stampede_submit_request(
    queued: Option<&QueuedSession>,
    id: u64,
    message: *const u8,
    length: usize,
) -> Buffer {
    // SAFETY: The caller guarantees it.
    let message = unsafe { std::slice::from_raw_parts(message, length) };
    QueuedSession::submit_request(queued, id, message).unwrap_or_default().into()
}

/// See [`QueuedSession::wait_for_responses`].
#[unsafe(no_mangle)]
pub extern "C" fn stampede_wait_for_responses(queued: &QueuedSession) -> Buffer {
    queued.wait_for_responses().into()
}

/// See [`stampede_binding::Session::release_request`].
#[unsafe(no_mangle)]
pub extern "C" fn stampede_release_request(queued: &QueuedSession, id: u64) {
    queued.session.release_request(id);
}

/// See [`stampede_binding::Session::close`].
#[unsafe(no_mangle)]
pub extern "C" fn stampede_close_session(queued: &QueuedSession) {
    queued.session.close();
}

/// Frees the session, which no other call may be using.
#[unsafe(no_mangle)]
pub extern "C" fn stampede_free_session(queued: Box<QueuedSession>) {
    drop(queued);
}
