//! No sequence of transaction, feed and scan requests stops a server or breaks a simulator invariant.

#![no_main]

use std::time::Duration;

use stampede_fuzz::{RECORDING, apply_edits, create_cluster, send_requests};

libfuzzer_sys::fuzz_target!(|edits: &[u8]| {
    let mut simulation = create_cluster();
    send_requests(&mut simulation, &apply_edits(&RECORDING.requests, edits));
    simulation.run_for(Duration::from_millis(300));
});
