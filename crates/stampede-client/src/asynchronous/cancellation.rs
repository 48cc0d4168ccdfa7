//! Ends a call before its timeout.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use stampede_protocol::error::Error;
use tokio::sync::SetOnce;

use super::{Client, Machine};
use crate::machine::{CallId, Reply, create_cancellation_error};

/// Cancels one call, from any thread.
#[derive(Clone, Debug)]
pub struct Cancellation {
    client: Client,
    call: CallId,
    event: Arc<SetOnce<()>>,
}

impl Client {
    pub(super) fn create_cancellation(&self) -> Cancellation {
        let call = CallId(self.shared.call_count.fetch_add(1, Ordering::Relaxed));
        Cancellation { client: self.clone(), call, event: Arc::default() }
    }
}

impl Cancellation {
    /// Makes the call end as if its timeout had passed: with `outcome_unknown` and an id or a key if it may
    /// commit. It cannot overwrite a write that the client starts after this returns.
    pub fn cancel_call(&self) {
        let (call, _) = (self.call, self.event.set(()));
        self.client.send_command(move |machine| machine.cancel_call(call));
    }

    pub(super) fn is_cancelled(&self) -> bool {
        self.event.initialized()
    }

    /// Runs `future`, which commits nothing, until the call is cancelled.
    pub async fn run_until_cancelled<V>(
        &self,
        future: impl Future<Output = Result<V, Error>>,
    ) -> Result<V, Error> {
        tokio::select! {
            biased;
            _ = self.event.wait() => Err(create_cancellation_error()),
            result = future => result,
        }
    }

    /// Awaits `future`. Dropping the returned future before that has ended cancels the call.
    pub(super) async fn cancel_on_drop<V>(&self, future: impl Future<Output = V>) -> V {
        let mut guard = DropGuard(Some(self));
        let value = future.await;
        guard.0 = None;
        value
    }

    /// Like [`Client::send_request`], for a request of the call.
    pub(super) async fn send_request(
        &self,
        submit: impl FnOnce(&mut Machine, u64) + Send + 'static,
    ) -> Result<Reply, Error> {
        let (call, event) = (self.call, self.event.clone());
        let submit_in_call = move |machine: &mut Machine, token| {
            // The machine remembers a cancellation for one turn.
            if event.initialized() {
                machine.cancel_call(call);
            }
            machine.submit_in_call(call, |machine| submit(machine, token));
        };
        self.client.send_request(submit_in_call).await
    }
}

struct DropGuard<'a>(Option<&'a Cancellation>);

impl Drop for DropGuard<'_> {
    fn drop(&mut self) {
        self.0.into_iter().for_each(Cancellation::cancel_call);
    }
}
