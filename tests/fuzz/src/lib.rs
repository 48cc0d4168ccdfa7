//! Valid inputs from a simulated cluster, for the targets whose input is a list of edits to them.
//!
//! Random bytes rarely form a request that names an existing feed or cursor, and stored seeds would
//! become stale with the next change of an encoding.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::LazyLock;
use std::time::Duration;

use stampede_client::Target;
use stampede_protocol::client::{Request, RequestBody, ResponseBody};
use stampede_protocol::frame::{decode, encode};
use stampede_protocol::id::{LogIndex, PartitionId};
use stampede_protocol::mutation::Space;
use stampede_protocol::table_scan::{PartitionPage, TableScanRequest};
use stampede_protocol::transaction::{TransactionRequest, TransactionResponse};
use stampede_protocol::{Comparison, Row, Scan, Transaction};
use stampede_sim::operator::{create_feed, drain_feed};
use stampede_sim::{Body, Options, Simulation, Verdict};
use stampede_state::ImageReader;

const PARTITIONS: [PartitionId; 2] = [PartitionId(0), PartitionId(1)];
const REQUEST_TIMEOUT: Duration = Duration::from_millis(20);

/// The bytes of a request to a partition, or of its image.
pub type PartitionBytes = (PartitionId, Vec<u8>);

/// What one run of the simulator has produced.
pub struct Recording {
    /// The encoded transaction requests, in order.
    pub requests: Vec<PartitionBytes>,
    /// The images of all partitions, with a transaction that is decided but not applied.
    pub images: Vec<PartitionBytes>,
    /// Above every version in `images`.
    pub cut_index: LogIndex,
}

/// The same in every process.
pub static RECORDING: LazyLock<Recording> = LazyLock::new(record_run);

/// Returns an empty cluster like that of [`RECORDING`].
pub fn create_cluster() -> Simulation {
    let partition_count = PARTITIONS.len() as u16;
    let worker_counts = vec![1; 3];
    Simulation::new(Options {
        partition_count,
        worker_counts,
        client_count: 1,
        ..Options::new(1, 3)
    })
}

/// Returns `parts` after the edits that `input` encodes. Each has a part, an offset, a kind and a byte.
pub fn apply_edits(parts: &[PartitionBytes], input: &[u8]) -> Vec<PartitionBytes> {
    let mut parts = parts.to_vec();
    for &[part_index, offset_low, offset_high, kind, byte] in input.as_chunks().0.iter().take(32) {
        let [index, other_index] = [part_index, byte].map(|index| usize::from(index) % parts.len());
        let (partition, bytes) = &mut parts[index];
        // A negative offset counts from the end, where a large request has its cursor.
        let offset = isize::from(i16::from_le_bytes([offset_low, offset_high]));
        let offset = offset.rem_euclid(bytes.len() as isize + 1) as usize;
        let range = offset..bytes.len().min(offset + 1);
        match kind % 8 {
            0 | 1 => drop(bytes.splice(range, [byte])),
            2 => bytes.insert(offset, byte),
            3 => drop(bytes.drain(range)),
            // A varint near the largest one.
            4 => drop(bytes.splice(range, [&[byte | 0x80][..], &[0xff; 8], &[1]].concat())),
            5 => *partition = PARTITIONS[usize::from(byte) % PARTITIONS.len()],
            6 => parts.swap(index, other_index),
            _ => parts.insert(other_index, parts[index].clone()),
        }
    }
    parts
}

/// Sends those of `requests` that decode as transaction requests, and ignores their responses.
pub fn send_requests(simulation: &mut Simulation, requests: &[PartitionBytes]) {
    for (partition, bytes) in requests {
        let Ok(request) = decode(bytes) else { continue };
        let (target, body) = (Target::Primary(*partition), RequestBody::Transaction(request));
        let ticket = simulation.start_request(0, |machine, token| {
            machine.call(target, &body, Some(REQUEST_TIMEOUT), token);
        });
        simulation.run_until(REQUEST_TIMEOUT / 4, |simulation| simulation.has_reply(ticket));
    }
}

fn create_checkout(simulation: &Simulation, order_id: &str) -> Transaction {
    let [shopper, sku] = PARTITIONS.map(|partition| simulation.find_key(partition));
    let mut checkout = Transaction::new();
    checkout.put(("orders", &shopper, order_id), &Row::new().with("count", 1)).set_ttl_ms(60_000);
    checkout.scan("orders", &shopper, &Scan::new());
    checkout.update(("stock", &sku)).add("sold", 1);
    checkout
}

/// Scans the orders, with such a large condition that it takes several pages.
fn scan_orders(simulation: &mut Simulation) {
    let (mut check, mut cursor) = (Transaction::new(), Vec::new());
    check.check(("orders", "")).if_field("note", Comparison::Ne, &*"x".repeat(100_000));
    loop {
        let scan = TableScanRequest { check: check.as_bytes(), cursor: &cursor };
        let body = RequestBody::Transaction(TransactionRequest::ScanTable(scan));
        let response = simulation.call(Target::Primary(PARTITIONS[0]), &body).unwrap();
        let ResponseBody::Transaction(TransactionResponse::Committed { results }) =
            response.decode()
        else {
            panic!("the scan failed");
        };
        cursor = decode::<PartitionPage>(results).unwrap().cursor.to_vec();
        if cursor.is_empty() {
            return;
        }
    }
}

fn read_image(simulation: &Simulation, partition: PartitionId) -> PartitionBytes {
    let replicas = simulation.iterate_replicas(partition).map(|(replica, _)| replica);
    let replica = replicas.max_by_key(|replica| replica.get_commit_index()).unwrap();
    let start =
        ImageReader::read_start(replica.get_state(), replica.get_commit_index(), usize::MAX);
    let mut image = start.into_iter().flatten().collect();
    ImageReader::default().read_chunk(replica.get_state(), &mut image, usize::MAX);
    (partition, image)
}

fn record_run() -> Recording {
    let (mut simulation, requests) = (create_cluster(), Rc::new(RefCell::new(Vec::new())));
    let recorded_requests = Rc::clone(&requests);
    simulation.set_filter(move |message| {
        if let Body::Request(Request { body: RequestBody::Transaction(request), .. }) =
            &message.body
        {
            let mut bytes = Vec::new();
            encode(&mut bytes, request);
            recorded_requests.borrow_mut().push((message.partition, bytes));
        }
        Verdict::Deliver
    });
    create_feed(&mut simulation, "feed", &["orders", "stock"], 1000);
    for order_id in ["1", "2", "3", "4"] {
        drain_feed(&mut simulation, PARTITIONS[0], "feed");
        simulation.execute(0, &create_checkout(&simulation, order_id)).unwrap();
    }
    scan_orders(&mut simulation);
    simulation.run_for(Duration::from_secs(2));
    simulation.start_transaction(0, &create_checkout(&simulation, "5"));
    let is_decided = simulation.run_until(REQUEST_TIMEOUT, |simulation| {
        PARTITIONS.iter().flat_map(|&partition| simulation.iterate_replicas(partition)).any(
            |(replica, _)| {
                let mut decisions = replica.get_state().get_decisions().iterate();
                decisions.any(|(index, _)| index <= replica.get_commit_index())
            },
        ) && PARTITIONS
            .iter()
            .any(|&partition| simulation.count_records(partition, Space::Intents) > 0)
    });
    assert!(is_decided, "no decision was committed");
    let images = PARTITIONS.map(|partition| read_image(&simulation, partition)).into();
    Recording { requests: requests.take(), images, cut_index: 1000 }
}
