//! A session whose responses one thread of the package waits for.

use std::sync::{Mutex, mpsc};

use crate::{IntegerFormat, RequestId, Session, lock_mutex};

/// A batch takes no further response once it has this size.
const MAX_BATCH_BYTES: usize = 1 << 20;

/// A [`Session`] and the queue of its responses.
pub struct QueuedSession {
    /// Takes the requests.
    pub session: Session,
    responses: Mutex<mpsc::Receiver<(RequestId, Vec<u8>)>>,
}

impl QueuedSession {
    /// See [`Session::open`].
    pub fn open(options: &[u8]) -> Result<Self, Vec<u8>> {
        let (sender, responses) = mpsc::channel();
        let deliver_response = move |id, response| drop(sender.send((id, response)));
        let session = Session::open(options, IntegerFormat::Number, deliver_response)?;
        Ok(Self { session, responses: responses.into() })
    }

    /// Like [`Session::submit_request`]. `queued` is `None` once the package has freed its session.
    pub fn submit_request(queued: Option<&Self>, id: RequestId, message: &[u8]) -> Option<Vec<u8>> {
        match queued {
            Some(queued) => queued.session.submit_request(id, message),
            None => Some(Session::create_closed_response()),
        }
    }

    /// Blocks until there are responses. Each is its id in 8 bytes, its length in 4 bytes, both big-endian, and
    /// its text. The batch is empty once the session is closed and every request has its response.
    pub fn wait_for_responses(&self) -> Vec<u8> {
        let (responses, mut batch) = (lock_mutex(&self.responses), Vec::new());
        for (id, response) in responses.recv().into_iter().chain(responses.try_iter()) {
            batch.extend(id.to_be_bytes());
            batch.extend((response.len() as u32).to_be_bytes());
            batch.extend(response);
            if batch.len() >= MAX_BATCH_BYTES {
                break;
            }
        }
        batch
    }
}
