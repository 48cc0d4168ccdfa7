//! Tests of the client state machine against scripted servers.

mod abandoned_writes;
mod harness;
mod idempotency;
mod interactive;
mod labels;
mod outcomes;
mod pacing;
mod routing;
mod seeds;
mod slow_paths;
mod unavailability;
