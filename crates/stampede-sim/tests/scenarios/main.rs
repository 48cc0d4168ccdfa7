//! Scripted fault scenarios.
mod backups;
mod balancing;
mod catch_up;
mod checkpoints;
mod clocks;
mod commit_recovery;
mod comparison;
mod cutover;
mod deletions;
mod direct_attempts;
mod elections;
mod exhaustion;
mod failover;
mod fairness;
mod forwarding;
mod heartbeats;
mod hot_rows;
mod large_transactions;
mod migration;
mod outcomes;
mod packet_cost;
mod partial_partitions;
mod placement;
mod random;
mod restarts;
mod sale;
mod shared_rounds;
mod slow_clients;
mod slow_member;
mod slow_network;
mod stability;
mod support;
mod transcripts;
mod validation;
mod versions;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
