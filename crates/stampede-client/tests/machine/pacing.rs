//! The lifetime of connections.

use std::time::Duration;

use stampede_client::machine::Output;

use crate::harness::{Harness, create_write};

#[test]
fn idle_connections_close_and_the_next_request_opens_one_again() {
    let mut harness = Harness::new();
    let request = harness.execute(&create_write());
    harness.commit(&request, &[]);
    harness.take_outcome().unwrap();
    harness.run_for(Duration::from_secs(1));

    let deadline = harness.machine.finish_turn();
    assert!((590..=600).contains(&(deadline - harness.now).as_secs()));
    harness.now = deadline + Duration::from_secs(1);
    harness.machine.begin_turn(harness.now);
    harness.machine.finish_turn();
    let mut closed_count = 0;
    harness.machine.drain_output(|output| {
        assert!(matches!(output, Output::Close(_)), "{output:?}");
        closed_count += 1;
    });
    assert!(closed_count > 0);
    assert!(!harness.execute(&create_write()).get_execute().is_resend);
}
