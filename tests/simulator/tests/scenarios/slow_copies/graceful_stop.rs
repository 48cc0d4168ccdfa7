//! A graceful stop while another member is catching up.

use stampede_sim::Options;

use crate::support::*;

#[test]
fn graceful_stop_waits_for_a_member_that_is_catching_up() {
    for member_index in [0, 1] {
        let mut simulation = create_cluster(Options::new(1, 3));
        let members = simulation.get_members(HOME);
        let (stopping, lagging) = (members[member_index], members[2]);
        simulation.pause_server(lagging);
        simulation.run_for(to_millis(500));
        simulation.load_rows(HOME, 500, 10_000);
        members[..2]
            .iter()
            .for_each(|&source| simulation.throttle_link(source, lagging, 5_000_000));
        simulation.resume_server(lagging);
        simulation.run_for(to_millis(200));
        simulation.stop_server(stopping);
        let (deposit, stop_time) = (create_deposit(&simulation, &[HOME]), simulation.get_time());
        while simulation.get_time() - stop_time < to_millis(2500) {
            let start_time = simulation.get_time();
            simulation.execute(0, &deposit).unwrap();
            let latency = simulation.get_time() - start_time;
            assert!(latency < to_millis(250), "a commit took {latency:?}");
            simulation.run_for(to_millis(10));
        }
        assert!(!simulation.is_running(stopping), "the stop waits for its timeout");
        simulation.audit();
    }
}
