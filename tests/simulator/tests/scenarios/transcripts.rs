//! The messages of a read, a write, a checkout and a failover, so that a change shows in a diff.
//!
//! `UPDATE_EXPECT=1 cargo test -p stampede-sim transcripts` rewrites the expected files.

use std::cell::RefCell;
use std::fmt::Write;
use std::rc::Rc;
use std::time::Duration;

use expect_test::expect_file;
use stampede_protocol::id::PartitionId;
use stampede_protocol::{Comparison, Row, Transaction};
use stampede_sim::{Body, Message, Options, Simulation, Verdict};

use crate::support::*;

/// The messages that follow timers, whatever the clients do.
const PERIODIC_NAMES: [&str; 6] =
    ["Ping", "Pong", "Planner", "Agent", "RelayedAgent", "GetRouting"];
/// Enough time for the rounds that nobody waits for.
const SETTLING_TIME: Duration = Duration::from_millis(100);

/// Returns three servers without random delays, whose client has used both partitions.
fn create_idle_cluster() -> Simulation {
    let mut options = Options {
        seed: 1,
        worker_counts: vec![1; 3],
        partition_count: 2,
        client_count: 1,
        max_sync_latency: Duration::ZERO,
        ..Options::new(1, 3)
    };
    options.network.jitter = Duration::ZERO;
    let mut simulation = create_cluster(options);
    simulation.execute(0, &create_transfer(&simulation)).unwrap();
    read_balances(&mut simulation);
    simulation.run_for(3 * SETTLING_TIME);
    simulation
}

/// Returns the nested variants of the body, such as `Replication Vote`.
fn format_kind(message: &Message) -> String {
    let text = match &message.body {
        Body::Append(_) => return "Append".to_owned(),
        Body::Acknowledge(_) => return "Acknowledge".to_owned(),
        body => format!("{body:?}"),
    };
    let variants = text.split('(').skip(1).map(|part| part.split([' ', ')', ',']).next().unwrap());
    let mut names = Vec::from_iter(variants.take(2));
    if let Some((_, commit_body)) = text.split_once("body: ") {
        names = commit_body.split(['(', ' ', ')']).take(2).collect();
    }
    names.retain(|name| name.starts_with(char::is_uppercase));
    names.dedup();
    names.join(" ")
}

/// Returns one line for each message that `act` causes.
fn record_transcript(simulation: &mut Simulation, act: impl FnOnce(&mut Simulation)) -> String {
    let transcript = Rc::new(RefCell::new(String::new()));
    let output = Rc::clone(&transcript);
    simulation.set_filter(move |message| {
        let kind = format_kind(message);
        let Message { source, destination, partition, .. } = message;
        let is_periodic = PERIODIC_NAMES.iter().any(|name| kind.starts_with(name));
        if !is_periodic && *partition != PartitionId::SYSTEM {
            let line = format_args!("{source} -> {destination}  partition {partition}  {kind}");
            writeln!(output.borrow_mut(), "{line}").unwrap();
        }
        Verdict::Deliver
    });
    act(simulation);
    simulation.run_for(SETTLING_TIME);
    simulation.audit();
    transcript.take()
}

fn record_transaction(build: impl FnOnce(&mut Transaction, &Simulation)) -> String {
    let mut simulation = create_idle_cluster();
    let mut transaction = Transaction::new();
    build(&mut transaction, &simulation);
    record_transcript(&mut simulation, |simulation| {
        simulation.execute(0, &transaction).unwrap();
    })
}

#[test]
fn read_matches_its_transcript() {
    let transcript = record_transaction(|transaction, simulation| {
        transaction.get((TABLE, &simulation.find_key(HOME)));
    });
    expect_file!["../transcripts/read.txt"].assert_eq(&transcript);
}

#[test]
fn write_matches_its_transcript() {
    let transcript = record_transaction(|transaction, simulation| {
        transaction.put(("carts", &simulation.find_key(HOME)), &Row::new());
    });
    expect_file!["../transcripts/write.txt"].assert_eq(&transcript);
}

#[test]
fn checkout_matches_its_transcript() {
    let transcript = record_transaction(|transaction, simulation| {
        transaction.insert(("orders", &simulation.find_key(HOME)), &Row::new());
        let stock_key = simulation.find_key(PARTICIPANT);
        transaction.update((TABLE, &stock_key)).add(FIELD, -1).if_field(FIELD, Comparison::Gte, 1);
    });
    expect_file!["../transcripts/checkout.txt"].assert_eq(&transcript);
}

#[test]
fn failover_matches_its_transcript() {
    let mut simulation = create_idle_cluster();
    let [primary, ..] = simulation.get_members(HOME);
    let transcript = record_transcript(&mut simulation, |simulation| {
        simulation.kill_server(primary);
        wait_for_new_primary(simulation, HOME, primary);
    });
    expect_file!["../transcripts/failover.txt"].assert_eq(&transcript);
}
