//! The intents and decisions that data directory format 3 and backup format 1 hold.

use stampede_protocol::commit::AttemptId;
use stampede_protocol::id::{LogIndex, PartitionId};
use stampede_protocol::mutation::{Mutation, Space, VersionedMutation};
use stampede_protocol::time::CommitTimestamp;
use stampede_state::{Decision, Intent, IntentBody, IntentHeader, PartitionState};

const ATTEMPT: AttemptId = AttemptId { issuer: 2, number: 300 };
/// The two varints of [`ATTEMPT`].
const DECISION_GROUP: &[u8] = &[2, 0xac, 2];
/// The same after the home, which is partition 5.
const INTENT_GROUP: &[u8] = &[5, 2, 0xac, 2];

fn apply_mutation(state: &mut PartitionState, version: LogIndex, mutation: Mutation) {
    state.apply_records([Ok(VersionedMutation { version, mutation })]).unwrap();
}

#[test]
fn keyed_decision_is_converted_and_deleted() {
    let (mut state, value) = (PartitionState::new(1), Some(&[1, 7, 9][..]));
    let mutation =
        Mutation { space: Space::Decisions, group: DECISION_GROUP, sort_key: &[], value };
    apply_mutation(&mut state, 10, mutation);
    let decision = Decision::decode(state.get_decisions().get_payload(10).unwrap()).unwrap();
    assert_eq!((decision.attempt, &decision.intents[..]), (ATTEMPT, &[(PartitionId(7), 9)][..]));

    apply_mutation(&mut state, 11, Mutation { value: None, ..mutation });
    assert!(state.get_decisions().is_empty());
}

#[test]
fn keyed_intent_is_converted_and_deleted() {
    let (mut state, value) = (PartitionState::new(1), Some(&b"\x04\0\0\0\0\0\0\0\0\x03abc"[..]));
    let mutation = Mutation { space: Space::Intents, group: INTENT_GROUP, sort_key: &[], value };
    apply_mutation(&mut state, 10, mutation);
    let header = IntentHeader {
        home: PartitionId(5),
        attempt: ATTEMPT,
        order: 4,
        vote: CommitTimestamp::ZERO,
    };
    assert_eq!(
        state.get_intents().get_payload(10).and_then(Intent::decode),
        Some(Intent { header, body: IntentBody::Operations(b"abc") })
    );

    apply_mutation(&mut state, 11, Mutation { value: None, ..mutation });
    assert!(state.get_intents().is_empty());
}
