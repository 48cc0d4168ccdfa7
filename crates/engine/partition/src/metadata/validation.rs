//! Checks the records of outcomes and idempotency keys in an image from an untrusted source.

use stampede_protocol::frame::decode;
use stampede_protocol::mutation::Space;
use stampede_protocol::recovery::{RESTORE_TIME_GROUP, SOURCE_END_GROUP};
use stampede_protocol::transaction::TransactionResponse;
use stampede_state::is_valid_block;

use crate::metadata::{
    HORIZON_GROUP, Horizon, KEY_FLOOR_GROUP, KeyFloor, OUTCOME_AGES_GROUP, OUTCOME_BASELINE_GROUP,
    OutcomeAges, SEEN_GENERATION_GROUP,
};

/// Leaves generations for 30 years.
const MAX_RESTORED_GENERATION: u32 = u32::MAX - (1 << 24);

/// Returns whether a record of a restored image has the form that this module reads, if it does.
pub fn is_valid_outcome_record(space: Space, group: &[u8], value: &[u8]) -> bool {
    let has_generation = decode::<u32>(group).is_ok();
    match space {
        Space::Outcomes => has_generation && is_valid_block(value),
        Space::Replies => has_generation && decode::<TransactionResponse>(value).is_ok(),
        Space::Metadata if group == HORIZON_GROUP => {
            decode(value).is_ok_and(|horizon: Horizon| horizon.floor <= MAX_RESTORED_GENERATION)
        }
        Space::Metadata if group == OUTCOME_AGES_GROUP => decode(value)
            .is_ok_and(|ages: OutcomeAges| ages.get_newest_generation() <= MAX_RESTORED_GENERATION),
        Space::Metadata if group == OUTCOME_BASELINE_GROUP => decode::<Option<u32>>(value).is_ok(),
        Space::Metadata => is_valid_key_metadata(group, value),
        _ => true,
    }
}

/// Returns whether a metadata record of a restored image has the form that idempotency keys need, if it is theirs.
fn is_valid_key_metadata(group: &[u8], value: &[u8]) -> bool {
    match group {
        KEY_FLOOR_GROUP => decode(value).is_ok_and(|floor: KeyFloor| {
            floor.generation.get_final_date() <= MAX_RESTORED_GENERATION.into()
        }),
        SEEN_GENERATION_GROUP => {
            decode(value).is_ok_and(|seen: u32| seen <= MAX_RESTORED_GENERATION)
        }
        RESTORE_TIME_GROUP | SOURCE_END_GROUP => decode::<u64>(value).is_ok(),
        _ => true,
    }
}
