//! The signals that ask a process to stop or to reload. None of them ends it abruptly.

use std::future::poll_fn;
use std::io;
use std::task::Poll;

use libc::{
    SIGALRM, SIGHUP, SIGINT, SIGPWR, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2, SIGXCPU, SIGXFSZ, c_int,
};
use tokio::signal::unix::{Signal, SignalKind, signal};

/// The signals that a person or a supervisor repeats to cut a stop short.
const INTERRUPT_SIGNALS: [c_int; 2] = [SIGINT, SIGTERM];
/// The further signals that stop any process.
const STOP_SIGNALS: [c_int; 3] = [SIGQUIT, SIGPWR, SIGXCPU];
/// The signals that mean nothing to a server. Without `SIGXFSZ`, a write beyond the file size limit
/// fails like one to a full disk.
const UNUSED_SIGNALS: [c_int; 4] = [SIGUSR1, SIGUSR2, SIGALRM, SIGXFSZ];

/// Receives several signals. Their handlers stay installed after it is dropped.
struct SignalSet(Vec<Signal>);

impl SignalSet {
    fn register(numbers: impl IntoIterator<Item = c_int>) -> io::Result<Self> {
        let streams = numbers.into_iter().map(|number| signal(SignalKind::from_raw(number)));
        streams.collect::<Result<_, _>>().map(Self)
    }

    async fn wait_for_signal(&mut self) {
        poll_fn(|context| {
            let is_received = self.0.iter_mut().any(|stream| stream.poll_recv(context).is_ready());
            if is_received { Poll::Ready(()) } else { Poll::Pending }
        })
        .await;
    }
}

/// Receives the signals that stop a process, which no longer end it once this is registered.
pub struct ShutdownSignals {
    interrupts: SignalSet,
    others: SignalSet,
}

impl ShutdownSignals {
    /// Installs the handlers of a command, which `SIGHUP` stops too. It must be called within a Tokio
    /// runtime.
    pub fn register() -> io::Result<Self> {
        Self::register_with(STOP_SIGNALS.into_iter().chain([SIGHUP]))
    }

    fn register_with(others: impl Iterator<Item = c_int>) -> io::Result<Self> {
        let others = SignalSet::register(others.filter(|&number| !is_ignored(number)))?;
        Ok(Self { interrupts: SignalSet::register(INTERRUPT_SIGNALS)?, others })
    }

    /// Waits for the next signal.
    pub async fn wait_for_signal(&mut self) {
        tokio::select! {
            () = self.interrupts.wait_for_signal() => {}
            () = self.others.wait_for_signal() => {}
        }
    }

    /// Waits for a signal that may cut a stop short. The others repeat by themselves: a terminal that
    /// closes sends `SIGHUP` twice.
    pub async fn wait_for_interrupt(&mut self) {
        self.interrupts.wait_for_signal().await;
    }
}

/// The signals that a server handles.
pub(crate) struct ServerSignals {
    pub shutdown: ShutdownSignals,
    pub reload: Signal,
}

impl ServerSignals {
    pub fn register() -> io::Result<Self> {
        SignalSet::register(UNUSED_SIGNALS)?;
        let shutdown = ShutdownSignals::register_with(STOP_SIGNALS.into_iter())?;
        Ok(Self { shutdown, reload: signal(SignalKind::hangup())? })
    }
}

/// Returns whether the parent has set the signal `number` to be ignored, as `nohup` does.
#[expect(unsafe_code, reason = "sigaction has no safe wrapper")]
fn is_ignored(number: c_int) -> bool {
    // SAFETY: all-zero bytes are a valid `sigaction`, and with a null action the call only reads.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(number, std::ptr::null(), &raw mut action) == 0
            && action.sa_sigaction == libc::SIG_IGN
    }
}
