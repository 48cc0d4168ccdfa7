//! The native methods of `stampede.Session`, over a [`QueuedSession`].
//!
//! Java holds the session as a `long`, and frees it only once no other method can run. If a JNI call
//! fails, it leaves an exception pending, and the method returns null.

#![allow(unsafe_code, reason = "JNI finds the methods by their names")]

use jni::JNIEnv;
use jni::objects::{JByteArray, JByteBuffer, JClass, JLongArray};
use stampede_binding::QueuedSession;

const _: () = assert!(size_of::<&QueuedSession>() == size_of::<i64>());

/// Stores the new session in `output[0]`, or returns a failure response.
#[unsafe(no_mangle)]
pub extern "system" fn Java_stampede_Session_openSession<'a>(
    environment: JNIEnv<'a>,
    _class: JClass,
    options: JByteArray,
    output: JLongArray,
) -> JByteArray<'a> {
    let open_session = || match QueuedSession::open(&environment.convert_byte_array(options)?) {
        Ok(session) => {
            let address = Box::into_raw(Box::new(session)) as i64;
            environment.set_long_array_region(output, 0, &[address]).map(|()| JByteArray::default())
        }
        Err(response) => environment.byte_array_from_slice(&response),
    };
    open_session().unwrap_or_default()
}

/// Returns the response if it is known at once, and else null.
#[unsafe(no_mangle)]
pub extern "system" fn Java_stampede_Session_submitRequest<'a>(
    environment: JNIEnv<'a>,
    _class: JClass,
    queued: Option<&QueuedSession>,
    id: u64,
    message: JByteArray,
) -> JByteArray<'a> {
    let message = environment.convert_byte_array(message).ok();
    let response = message.and_then(|message| QueuedSession::submit_request(queued, id, &message));
    response
        .and_then(|response| environment.byte_array_from_slice(&response).ok())
        .unwrap_or_default()
}

/// Responses outside the Java heap, so that an `OutOfMemoryError` loses none.
pub struct Batch(Vec<u8>);

/// See [`QueuedSession::wait_for_responses`]. Returns null in place of an empty batch.
#[unsafe(no_mangle)]
pub extern "system" fn Java_stampede_Session_waitForResponses(
    _environment: JNIEnv,
    _class: JClass,
    queued: &QueuedSession,
) -> Option<Box<Batch>> {
    let responses = queued.wait_for_responses();
    (!responses.is_empty()).then(|| Box::new(Batch(responses)))
}

/// Returns a view of `batch`.
#[unsafe(no_mangle)]
pub extern "system" fn Java_stampede_Session_wrapBatch<'a>(
    mut environment: JNIEnv<'a>,
    _class: JClass,
    batch: &mut Batch,
) -> JByteBuffer<'a> {
    // SAFETY: Java uses the buffer only until it frees the batch.
    unsafe { environment.new_direct_byte_buffer(batch.0.as_mut_ptr(), batch.0.len()) }
        .unwrap_or_default()
}

/// Frees the batch.
#[unsafe(no_mangle)]
pub extern "system" fn Java_stampede_Session_freeBatch(
    _environment: JNIEnv,
    _class: JClass,
    batch: Box<Batch>,
) {
    drop(batch);
}

/// See [`stampede_binding::Session::release_request`].
#[unsafe(no_mangle)]
pub extern "system" fn Java_stampede_Session_releaseRequest(
    _environment: JNIEnv,
    _class: JClass,
    queued: &QueuedSession,
    id: u64,
) {
    queued.session.release_request(id);
}

/// See [`stampede_binding::Session::close`].
#[unsafe(no_mangle)]
pub extern "system" fn Java_stampede_Session_closeSession(
    _environment: JNIEnv,
    _class: JClass,
    queued: &QueuedSession,
) {
    queued.session.close();
}

/// Frees the session.
#[unsafe(no_mangle)]
pub extern "system" fn Java_stampede_Session_freeSession(
    _environment: JNIEnv,
    _class: JClass,
    queued: Box<QueuedSession>,
) {
    drop(queued);
}
