//! The intents and decisions of data directory format 5 and backup format 3, which have no timestamps.

use stampede_protocol::commit::AttemptId;
use stampede_protocol::id::PartitionId;
use stampede_protocol::time::CommitTimestamp;
use stampede_state::{Decision, Intent, IntentBody, IntentHeader};

const ATTEMPT: AttemptId = AttemptId { issuer: 2, number: 6 };

#[test]
fn decision_without_timestamp_is_undated() {
    let decision = Decision::decode(&[7, 2, 3, 0, 9]).unwrap();
    let intents = [(PartitionId(3), 9)].into_iter().collect();
    assert_eq!(
        decision,
        Decision {
            attempt: ATTEMPT,
            timestamp: CommitTimestamp::UNDATED,
            intents,
            bindings: Default::default(),
        }
    );

    let (dated, mut bytes) = (Decision { timestamp: CommitTimestamp(8), ..decision }, Vec::new());
    dated.write(&mut bytes);
    assert_eq!(Decision::decode(&bytes), Some(dated));
}

#[test]
fn intent_without_vote_precedes_every_commit() {
    let bytes = b"\x1a\x05\0\x04\0\0\0\0\0\0\0\x07\x02abc";
    let header = IntentHeader {
        home: PartitionId(5),
        attempt: ATTEMPT,
        order: 4,
        vote: CommitTimestamp::ZERO,
    };
    assert_eq!(Intent::decode(bytes), Some(Intent { header, body: IntentBody::Accesses(b"abc") }));
    assert_eq!(Intent::decode_accesses(bytes), b"abc");
    assert_eq!(Intent::decode_transaction_id(bytes), None);
}

#[test]
fn vote_fits_beside_the_longest_attempt_and_id() {
    let attempt = AttemptId { issuer: u64::MAX, number: u64::MAX >> 1 };
    let header =
        IntentHeader { home: PartitionId(5), attempt, order: 4, vote: CommitTimestamp::MAX };
    let mut id: stampede_protocol::id::TransactionId = "1-2-3-4".parse().unwrap();
    (id.generation.0, id.home.0, id.sequence) = (u32::MAX, u16::MAX, u64::MAX);
    let (intent, mut bytes) = (Intent { header, body: IntentBody::Accesses(b"abc") }, Vec::new());
    intent.write_with_id(&mut bytes, Some(&id));
    assert_eq!(Intent::decode(&bytes), Some(intent));
    assert_eq!(Intent::decode_transaction_id(&bytes), Some(id));
}
