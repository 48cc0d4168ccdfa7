//! The version that a transaction reads of its own write is the one that the row gets.

use stampede_protocol::{OperationResult, Scan, Transaction};
use stampede_sim::Options;

use crate::support::*;

fn get_first_version(result: &OperationResult) -> Option<u64> {
    result.get_version().or_else(|| Some(result.get_page()?.rows[0].version))
}

#[test]
fn version_read_after_a_write_validates_at_the_home_and_at_a_participant() {
    let mut simulation = create_cluster(Options::new(1, 5));
    let keys = [HOME, PARTICIPANT].map(|partition| simulation.find_key(partition));
    let mut previous_versions = vec![0; keys.len()];
    for is_scan in [false, true, false] {
        let mut transaction = create_transfer(&simulation);
        for key in &keys {
            match is_scan {
                true => transaction.scan(TABLE, key, &Scan::new()),
                false => transaction.get((TABLE, key)),
            }
        }
        let results = simulation.execute(1, &transaction).unwrap().decode_results(&transaction);
        let versions: Vec<u64> = results.unwrap().iter().filter_map(get_first_version).collect();
        assert!(versions.iter().zip(&previous_versions).all(|(new, old)| new > old));

        let mut checks = Transaction::new();
        for (key, &version) in keys.iter().zip(&versions) {
            checks.check((TABLE, key)).if_version(version);
        }
        simulation.execute(1, &checks).unwrap();
        simulation.execute(1, &create_transfer(&simulation)).unwrap();
        simulation.execute(1, &checks).unwrap_err();
        previous_versions = versions;
    }
    simulation.audit();
}
