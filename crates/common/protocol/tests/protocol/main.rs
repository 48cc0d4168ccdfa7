//! Tests of the data model through its public interface.

mod key_rows;
mod limits;
mod properties;
mod semantics;
mod specification;
