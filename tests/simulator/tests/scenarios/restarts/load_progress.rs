//! The planner waits for a server that is loading its data.

use stampede_protocol::admin::{LoadProgress, PlannerRequest};
use stampede_sim::{Options, Simulation};

use crate::support::*;

#[test]
fn repair_waits_only_while_the_load_reaches_new_maxima() {
    let mut options = Options::new(1, 4);
    options.settings.repair_delay = to_millis(2000);
    let mut simulation = create_cluster(options);
    let server = simulation.get_members(HOME)[2];
    simulation.kill_server(server);
    let report_progress = |simulation: &mut Simulation, loaded_mb: u64| {
        let progress =
            LoadProgress { loaded_bytes: loaded_mb * 1_000_000, total_bytes: 100_000_000 };
        simulation.call_planner(PlannerRequest::ReportLoadProgress(server, progress)).unwrap();
        simulation.run_for(to_millis(500));
    };
    // This outlasts the timeout for a member that does not answer its primary, too.
    (1..=60).for_each(|loaded_mb| report_progress(&mut simulation, loaded_mb));
    assert_eq!(simulation.count_marks("image installed"), 0);
    let problems = simulation.fetch_cluster_status().problems;
    let expected = format!("Server {server} has loaded 60% of 100 MB.");
    assert!(problems[0].advice.starts_with(&expected), "{problems:?}");

    // The server fails, and starts over.
    (1..=20).for_each(|loaded_mb| report_progress(&mut simulation, loaded_mb));
    assert!(!simulation.get_members(HOME).contains(&server));
}
