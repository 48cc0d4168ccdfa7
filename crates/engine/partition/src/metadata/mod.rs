//! The replicated records that a partition keeps about itself: its clock, its role, and the limits of the
//! outcomes and idempotency keys that it knows. Their encoding is part of the disk format.

mod groups;
mod key_floor;
mod outcomes;
mod records;
mod validation;

pub use groups::{
    AWAITED_RESTORE_GROUP, AWAITING_RESTORE_GROUP, CLOCK_GROUP, INCOMPLETE_OPENING_GROUP,
    LOG_READERS_GROUP, OUTCOME_BASELINE_GROUP, ROLE_GROUP, ReaderName, SEEN_GENERATION_GROUP,
    SKIP_CLOCK_GROUP,
};
pub use key_floor::{DateFloor, FloorStep, KEY_FLOOR_GROUP, KeyFloor};
pub use outcomes::{HORIZON_GROUP, Horizon, OUTCOME_AGES_GROUP, OutcomeAges};
pub use records::{
    decode_record, delete_record, read_metadata, to_key, write_metadata, write_record,
};
pub use validation::is_valid_outcome_record;
