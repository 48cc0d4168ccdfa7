//! Tests of the checker and of the parts of the load generator that need no cluster.

mod anomalies;
mod audit;
mod generator;
mod http_session;
mod read_levels;
mod serial_model;
