//! What a server does with the rows of one partition, below the locks and the commit protocol.

pub mod execution;
pub mod feed;
pub mod history;
pub mod metadata;
pub mod scan;
pub mod snapshot;
pub mod standby;
