//! The log under power losses, disk failures and damage.

mod compaction;
mod damage;
mod durability;
mod space;
mod support;
