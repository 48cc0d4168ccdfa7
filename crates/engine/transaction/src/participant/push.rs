//! Lets reads pass an intent whose attempt is undecided, such as one that waits for a slow participant (R82).
//!
//! The participant sends its clock to the home, which raises its own. If the attempt is still undecided there, the
//! home answers with its clock, and will date the commit above that. The participant then treats the answer as the
//! intent's vote, in memory only. No round is needed, because only that primary can commit the attempt (R8).
//!
//! | Case | Result |
//! |---|---|
//! | The `Execute` of a direct attempt has not arrived | The attempt is open, so the home answers |
//! | The attempt is decided, or the home has failed over | No answer. The read awaits the `Commit`, or R10 |
//! | The participant has failed over | The logged vote applies again |
//! | The push overtakes the vote | Unlike an inquiry, it restarts nothing and changes no timer |

use stampede_protocol::cluster_version::ClusterVersion;
use stampede_protocol::commit::ReadMessage;
use stampede_protocol::time::CommitTimestamp;
use stampede_state::IntentHeader;

use super::Participant;
use super::intent::InstalledIntent;
use super::table::Stage;
use crate::context::Context;
use crate::coverage_marks::Mark;
use crate::messenger::{Address, ImmediateMessage};

impl InstalledIntent {
    /// Pushes the intent if a read waits on one of its rows. Each tick calls this for the intents that are older
    /// than most, so an intent is pushed at most once in a tick.
    pub(super) fn send_push(&self, context: &mut Context, header: &IntentHeader) {
        if context.messenger.view.cluster_version >= ClusterVersion::THIRD
            && context.locks.has_waiting_read(&self.held)
        {
            let home = context.messenger.locate_primary(header.home, header.attempt);
            context.send_message(home, ImmediateMessage::Read(ReadMessage::Push));
        }
    }
}

impl Participant {
    /// Records that `home` will commit its attempt only above `timestamp`.
    pub fn handle_pushed(
        &mut self,
        context: &mut Context,
        home: Address,
        timestamp: CommitTimestamp,
    ) {
        if let Some(slot) = self.entries.find_slot(context.service.partition, home)
            && let Stage::Installed(intent) = &self.entries.slots[slot].stage
        {
            context.record_mark(Mark::IntentPushed);
            context.locks.raise_vote(&intent.held, timestamp);
        }
    }
}
