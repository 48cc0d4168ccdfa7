//! The log under power losses, disk failures and damage.

mod compaction;
mod damage;
mod durability;
mod reopening;
mod space;
mod support;
mod unlisted_checkpoints;
