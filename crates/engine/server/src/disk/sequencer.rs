//! The thread that saves the sequencer's record.

use std::io;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use stampede_wal::{OsFileSystem, SequencerFile};

use crate::state::ServerState;
use crate::thread::spawn_thread;
use crate::worker::Message;

const RETRY_DELAY: Duration = Duration::from_millis(100);

/// Saves each of `records` in `file`, and reports that to worker 0. While the disk fails, the other members answer.
pub(crate) fn spawn_sequencer_thread(
    state: Arc<ServerState>,
    (file_system, mut file): (Arc<OsFileSystem>, SequencerFile),
    records: mpsc::Receiver<Vec<u8>>,
) -> io::Result<()> {
    let save_records = move || {
        for record in records {
            let mut has_failed = false;
            while let Err(error) = file.write_record(&*file_system, &record) {
                if !std::mem::replace(&mut has_failed, true) {
                    tracing::error!(%error, "cannot save the sequencer's ceiling; retrying");
                }
                std::thread::sleep(RETRY_DELAY);
            }
            state.send_message(0, Message::SequencerRecordSaved);
        }
    };
    spawn_thread("sequencer".to_owned(), save_records).map(drop)
}
