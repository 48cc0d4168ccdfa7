//! A consumer reads a partition with many changes in small pages, because a page takes one turn of its worker.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use stampede_client::Segment;
use stampede_protocol::client::RequestBody;
use stampede_protocol::transaction::TransactionRequest;
use stampede_protocol::{Row, Transaction};
use stampede_sim::operator::create_feed;
use stampede_sim::{Body, Options, Simulation, Verdict};

use crate::support::*;

const CHANGE_COUNT: usize = 6000;
const WRITE_INTERVAL: Duration = Duration::from_micros(250);
/// The changes before the consumer knows that the partition is busy.
const WARM_UP_COUNT: usize = 3000;

fn count_home_polls(simulation: &mut Simulation) -> Rc<Cell<usize>> {
    intercept(simulation, Verdict::Deliver, |message| {
        matches!(&message.body, Body::Request(request) if message.partition == HOME
            && matches!(request.body, RequestBody::Transaction(TransactionRequest::Feed(_))))
    })
}

#[test]
fn busy_partition_is_polled_with_every_batch_until_it_is_idle() {
    let mut simulation = create_cluster(Options { partition_count: 1024, ..Options::new(1, 3) });
    create_feed(&mut simulation, "stock", &[TABLE], u64::MAX);
    let (sender, pages) = std::sync::mpsc::channel();
    simulation.start_client_call(1, |client| async move {
        let mut consumer = client.open_feed("stock", Segment::new(0, 1).unwrap());
        while sender.send(consumer.read_page().await.unwrap().changes).is_ok() {}
    });
    let mut put = Transaction::new();
    put.put((TABLE, &simulation.find_key(HOME)), &Row::new().with("content", vec![0_u8; 100]));
    for _ in 0..CHANGE_COUNT {
        simulation.start_transaction(0, &put);
        simulation.run_for(WRITE_INTERVAL);
    }
    simulation.run_for(to_millis(200));
    let pages = Vec::from_iter(pages.try_iter());
    let positions = Vec::from_iter(pages.iter().flatten().map(|change| change.position));
    assert!(
        positions.len() == CHANGE_COUNT && positions.is_sorted_by(|first, second| first < second)
    );
    let is_late = |page: &&Vec<_>| {
        page.first().is_some_and(|change: &stampede_client::Change| {
            change.position > positions[WARM_UP_COUNT]
        })
    };
    let max_length = pages.iter().filter(is_late).map(Vec::len).max().unwrap();
    assert!(max_length < 64, "a page has {max_length} changes");

    let poll_count = count_home_polls(&mut simulation);
    simulation.run_for(Duration::from_secs(1));
    assert!(poll_count.get() <= 10, "the idle partition was polled {} times", poll_count.get());
}
