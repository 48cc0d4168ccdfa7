//! Child processes that end with their parent.

use std::fs::File;
use std::io;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::mpsc;

use rustix::process::{Pid, Signal, WaitId, WaitIdOptions};

use crate::error::{LocalError, attribute_to};
use crate::layout::LocalServer;

/// A server process. Dropping it kills the process.
pub(crate) struct ServerProcess {
    child: Child,
    /// Keeps the thread that spawned `child` alive: Linux sends the parent-death signal when that
    /// thread exits, even if the rest of the process continues.
    _parent_thread: mpsc::Sender<()>,
}

impl ServerProcess {
    /// Runs `server.command` with its standard error appended to the server's log.
    pub fn spawn(server: &LocalServer) -> Result<Self, LocalError> {
        let mut command = Command::new(&server.command[0]);
        command.args(&server.command[1..]);
        Self::spawn_command(command, &server.get_log_path())
    }

    /// Like [`Self::spawn`], but the process runs `server.command` only after [`Self::run_command`].
    pub fn spawn_waiting(server: &LocalServer) -> Result<Self, LocalError> {
        let mut command = Command::new("sh");
        command
            .args(["-c", r#"read -r _; exec "$@""#, "sh"])
            .args(&server.command)
            .stdin(Stdio::piped());
        Self::spawn_with_input(command, &server.get_log_path())
    }

    /// Ends the wait of [`Self::spawn_waiting`].
    pub fn run_command(&mut self) {
        self.child.stdin = None;
    }

    /// Runs `command` with its standard error appended to `log_path`.
    pub fn spawn_command(mut command: Command, log_path: &Path) -> Result<Self, LocalError> {
        command.stdin(Stdio::null());
        Self::spawn_with_input(command, log_path)
    }

    fn spawn_with_input(mut command: Command, log_path: &Path) -> Result<Self, LocalError> {
        let log = File::options().create(true).append(true).open(log_path);
        let program = PathBuf::from(command.get_program());
        command.stdout(Stdio::null());
        // In its own process group the server does not receive the terminal's interrupt as well as
        // the parent's termination signal, which would end its graceful stop early.
        command.stderr(log.map_err(attribute_to(log_path))?).process_group(0);
        request_parent_death_signal(&mut command);

        let (child_sender, child_receiver) = mpsc::channel();
        let (parent_thread, exit_receiver) = mpsc::channel();
        std::thread::spawn(move || {
            child_sender.send(command.spawn()).ok();
            exit_receiver.recv().ok();
        });
        let child = child_receiver.recv().map_err(io::Error::other).flatten();
        let child = child.map_err(attribute_to(&program))?;
        Ok(Self { child, _parent_thread: parent_thread })
    }

    pub fn get_pid(&self) -> u32 {
        self.child.id()
    }

    /// Sends `signal`, unless the process has exited and its id may be in use again.
    pub fn send_signal(&mut self, signal: Signal) {
        if self.get_exit_status().is_none() {
            rustix::process::kill_process(Pid::from_child(&self.child), signal).ok();
        }
    }

    /// Suspends the process and waits until all of its threads have stopped. They run on until the
    /// one that receives the signal is scheduled.
    pub fn pause(&mut self) {
        if self.get_exit_status().is_none() {
            self.send_signal(Signal::STOP);
            let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
            rustix::process::waitid(WaitId::Pid(Pid::from_child(&self.child)), options).ok();
        }
    }

    /// Reaps the process if it has exited.
    pub fn get_exit_status(&mut self) -> Option<ExitStatus> {
        self.child.try_wait().ok().flatten()
    }

    /// Kills the process and waits until it has released its ports and files.
    pub fn kill(&mut self) {
        self.send_signal(Signal::KILL);
        self.child.wait().ok();
    }
}

impl Drop for ServerProcess {
    fn drop(&mut self) {
        self.kill();
    }
}

#[expect(unsafe_code, reason = "the standard library has no safe API for a parent-death signal")]
fn request_parent_death_signal(command: &mut Command) {
    let parent = rustix::process::getpid();
    let request_signal = move || {
        rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
        let is_orphan = rustix::process::getppid() != Some(parent);
        if is_orphan { Err(io::ErrorKind::BrokenPipe.into()) } else { Ok(()) }
    };
    // SAFETY: the closure only makes two async-signal-safe system calls, and does not allocate.
    unsafe { command.pre_exec(request_signal) };
}
