//! Large requests on a host whose page faults are slow.

use std::time::Duration;

use stampede_protocol::{Row, Transaction};
use stampede_sim::Options;

use crate::support::*;

#[test]
fn large_requests_cause_no_election_when_page_faults_are_slow() {
    let mut options = Options { worker_counts: vec![1; 3], ..Options::new(1, 3) };
    // A hypervisor can take 4 us to supply each KiB, and a request is copied into several buffers.
    options.cpu.kilobyte_cost = Duration::from_micros(40);
    let mut simulation = create_cluster(options);
    let election_count = simulation.count_marks("primary elected");
    let (mut transaction, row) =
        (Transaction::new(), Row::new().with("text", "x".repeat(1_000_000)));
    for index in 0..8 {
        transaction.put((TABLE, &index.to_string()), &row);
    }
    for _ in 0..10 {
        simulation.start_transaction(0, &transaction);
        simulation.run_for(Duration::from_secs(2));
        assert_eq!(
            simulation.count_marks("primary elected"),
            election_count,
            "large requests have caused an election"
        );
    }
}
