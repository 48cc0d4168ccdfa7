//! The task that runs a [`PollClient`] for the callers of a [`Client`].

use std::io;
use std::time::Duration;

use slab::Slab;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until};

use super::Client;
use crate::machine::{ClientMachine, ClusterBinding, Reply};
use crate::options::ClientOptions;
use crate::poll::PollClient;

/// The most commands per turn, so that a burst does not delay the responses.
const MAX_BATCH_SIZE: usize = 4096;

/// A runtime that runs only during calls may not have seen a connection close. After this idle time the
/// client looks for that first, because a request on a closed connection would be in doubt.
const MAX_UNPOLLED_TIME: Duration = Duration::from_millis(10);

/// Takes the reply to the request of a [`Command`].
pub type ReplySender = oneshot::Sender<Reply>;
pub(super) type Machine = ClientMachine<u64>;
/// An action of a [`Client`] on its machine. The second argument stores a sender, and returns the token
/// whose reply that is to get.
pub type Command = Box<dyn FnOnce(&mut Machine, &mut dyn FnMut(ReplySender) -> u64) + Send>;

impl Client {
    /// Makes the client continue the last one that used `binding`: it accepts only that client's cluster,
    /// or a restore of it. Call this before the first request.
    pub fn bind_cluster(&self, binding: ClusterBinding) {
        self.send_command(move |machine| machine.bind_cluster(binding));
    }

    /// Makes the client accept no other cluster than its first, not even a restore of it.
    #[doc(hidden)]
    pub fn pin_cluster(&self) {
        self.send_command(|machine| machine.pin_cluster());
    }
}

/// Starts the task, which ends when every sender has been dropped.
pub(super) fn spawn_driver(options: ClientOptions) -> io::Result<mpsc::UnboundedSender<Command>> {
    let client = PollClient::new(options)?;
    #[allow(unsafe_code)]
    // SAFETY: A `PollClient` owns its descriptor, which stays open and the same until it is dropped.
    let client = unsafe { AsyncFd::register_with_interest(client, Interest::READABLE) }?;
    // The machine bounds the requests, and every turn empties the channel into it.
    let (sender, receiver) = mpsc::unbounded_channel();
    tokio::spawn(run_driver(client, receiver));
    Ok(sender)
}

async fn run_driver(
    mut client: AsyncFd<PollClient<u64>>,
    mut receiver: mpsc::UnboundedReceiver<Command>,
) -> io::Result<()> {
    let (mut commands, mut senders) = (Vec::new(), Slab::new());
    let mut timer = std::pin::pin!(sleep_until(Instant::now()));
    let mut is_timer_set = false;
    let mut last_turn = Instant::now();
    loop {
        tokio::select! {
            count = receiver.recv_many(&mut commands, MAX_BATCH_SIZE) => {
                if count == 0 {
                    return Ok(());
                }
            }
            readiness = client.readable_mut() => readiness?.clear_ready(),
            () = &mut timer, if is_timer_set => is_timer_set = false,
        }
        let client = client.get_mut();
        let has_commands = !commands.is_empty();
        if has_commands {
            if last_turn.elapsed() >= MAX_UNPOLLED_TIME {
                client.poll(Some(Duration::ZERO))?;
            }
            let machine = client.get_machine();
            for command in commands.drain(..) {
                command(machine, &mut |sender| senders.insert(sender) as u64);
            }
            client.flush_requests();
        }
        last_turn = Instant::now();
        if !has_commands
            || client.get_deadline().is_some_and(|deadline| deadline <= last_turn.into_std())
        {
            client.poll(Some(Duration::ZERO))?;
        }
        while let Some((token, reply)) = client.poll_completion() {
            // The caller may have dropped its future.
            let _ = senders.remove(token as usize).send(reply);
        }
        // An early wake-up is harmless, so a timer that is set is never postponed.
        if let Some(deadline) = client.get_deadline().map(Instant::from_std)
            && (!is_timer_set || deadline < timer.deadline())
        {
            timer.as_mut().reset(deadline);
            is_timer_set = true;
        }
    }
}
