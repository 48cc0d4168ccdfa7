//! The queue through which other threads reach a worker.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering, fence};
use std::sync::{Arc, mpsc};

use mio::{Registry, Token, Waker};

/// The token of the event that only ends a poll.
pub(crate) const WAKER_TOKEN: Token = Token(usize::MAX);

struct Signal {
    /// Whether the receiver may be blocked in a poll. Senders make no system call otherwise.
    is_sleeping: AtomicBool,
    waker: Waker,
}

/// The sending half. Messages of one thread arrive in order.
pub(crate) struct MailboxSender<T> {
    sender: mpsc::Sender<T>,
    signal: Arc<Signal>,
}

/// The receiving half.
pub(crate) struct Mailbox<T> {
    receiver: mpsc::Receiver<T>,
    signal: Arc<Signal>,
    /// The message that `prepare_to_sleep` found.
    peeked: Option<T>,
}

/// Creates a mailbox whose receiver polls `registry`.
pub(crate) fn create_mailbox<T>(registry: &Registry) -> io::Result<(MailboxSender<T>, Mailbox<T>)> {
    let waker = Waker::new(registry, WAKER_TOKEN)?;
    let signal = Arc::new(Signal { is_sleeping: AtomicBool::new(false), waker });
    let (sender, receiver) = mpsc::channel();
    let sender = MailboxSender { sender, signal: Arc::clone(&signal) };
    Ok((sender, Mailbox { receiver, signal, peeked: None }))
}

impl<T> MailboxSender<T> {
    /// Queues `message`, or drops it if the worker has exited.
    pub fn send(&self, message: T) {
        self.sender.send(message).ok();
        // Pairs with the fence in `prepare_to_sleep`: either the receiver sees the message, or this
        // thread sees the flag.
        fence(Ordering::SeqCst);
        self.wake_receiver();
    }

    /// Ends the poll in which the receiver is blocked, if any.
    pub fn wake_receiver(&self) {
        let is_sleeping = &self.signal.is_sleeping;
        if is_sleeping.load(Ordering::Relaxed) && is_sleeping.swap(false, Ordering::Relaxed) {
            self.signal.waker.wake().expect("a write to an open event descriptor succeeds");
        }
    }
}

impl<T> Mailbox<T> {
    pub fn receive(&mut self) -> Option<T> {
        self.peeked.take().or_else(|| self.receiver.try_recv().ok())
    }

    /// Returns whether the receiver may block. If so, the next message wakes it.
    pub fn prepare_to_sleep(&mut self) -> bool {
        self.signal.is_sleeping.store(true, Ordering::Relaxed);
        fence(Ordering::SeqCst);
        self.peeked = self.receive();
        self.peeked.is_none()
    }

    pub fn finish_sleep(&self) {
        self.signal.is_sleeping.store(false, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use mio::{Events, Poll};

    use super::*;

    #[test]
    fn sender_wakes_only_a_sleeping_receiver() {
        let (mut poll, mut events) = (Poll::new().unwrap(), Events::with_capacity(4));
        let (sender, mut mailbox) = create_mailbox(poll.registry()).unwrap();
        sender.send(1);
        poll.poll(&mut events, Some(Duration::ZERO)).unwrap();
        assert!(events.is_empty());
        assert!(!mailbox.prepare_to_sleep());
        assert_eq!(mailbox.receive(), Some(1));

        assert!(mailbox.prepare_to_sleep());
        sender.send(2);
        poll.poll(&mut events, Some(Duration::ZERO)).unwrap();
        assert!(!events.is_empty());
        assert_eq!(mailbox.receive(), Some(2));
    }
}
