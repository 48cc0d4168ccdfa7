//! The log under power losses, disk failures and damage.

mod damage;
mod durability;
mod images;
mod model;
mod reopening;
mod space;
mod support;
