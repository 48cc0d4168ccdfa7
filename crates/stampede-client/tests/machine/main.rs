//! Tests of the client state machine against scripted servers.

mod harness;
mod idempotency;
mod interactive;
mod outcomes;
mod pacing;
mod routing;
