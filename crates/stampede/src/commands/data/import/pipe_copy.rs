//! A copy of a pipe, made while it is read. Only an import with `on_expire` needs it, or fails without it.

use std::fs::File;
use std::io::{self, Read, Write};
use std::sync::{Arc, Mutex, MutexGuard};

/// A temporary file, or the first error in creating or writing it.
#[derive(Clone)]
pub struct PipeCopy(Arc<Mutex<io::Result<File>>>);

impl PipeCopy {
    pub fn new() -> Self {
        Self(Arc::new(Mutex::new(tempfile::tempfile())))
    }

    /// Returns a reader of `input` that appends to this copy.
    pub fn wrap_reader(&self, input: Box<dyn Read + Send>) -> Box<dyn Read + Send> {
        Box::new(CopyingReader { input, copy: self.clone() })
    }

    pub fn into_file(self) -> io::Result<File> {
        std::mem::replace(&mut self.lock_file(), Err(io::ErrorKind::NotFound.into()))
    }

    fn lock_file(&self) -> MutexGuard<'_, io::Result<File>> {
        self.0.lock().expect("a panic aborts the process")
    }
}

struct CopyingReader {
    input: Box<dyn Read + Send>,
    copy: PipeCopy,
}

impl Read for CopyingReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let (length, mut state) = (self.input.read(buffer)?, self.copy.lock_file());
        if let Ok(file) = &mut *state
            && let Err(error) = file.write_all(&buffer[..length])
        {
            *state = Err(error);
        }
        Ok(length)
    }
}
