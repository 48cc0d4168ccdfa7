//! Rows are resized faster than a server compacts its memory.

use stampede_worker::Resources;

use super::*;

#[test]
fn shorter_rows_are_refused_only_while_the_compaction_of_a_copy_is_behind() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let key = simulation.find_key(HOME);
    let put_row = |simulation: &mut Simulation, length: usize| {
        let mut transaction = Transaction::new();
        transaction.put(("notes", &key), &Row::new().with("text", "x".repeat(length)));
        simulation.execute(1, &transaction).map(drop).map_err(|failure| failure.error.code)
    };
    put_row(&mut simulation, 900).unwrap();
    set_cluster_out_of_memory(&mut simulation, true);
    let behind = Resources { is_compaction_behind: true, ..Resources::default() };
    for (server, length) in simulation.get_members(HOME).into_iter().zip([800, 700, 600]) {
        assert_eq!(put_row(&mut simulation, length), Ok(()));
        simulation.set_resources(server, behind);
        simulation.run_for(to_millis(200));
        assert_eq!(put_row(&mut simulation, length - 50), Err(ErrorCode::OutOfMemory));
        assert_eq!(put_row(&mut simulation, length), Ok(()));
        simulation.set_resources(server, Resources::default());
        simulation.run_for(to_millis(200));
    }
    simulation.set_resources(simulation.get_members(HOME)[0], behind);
    let mut delete = Transaction::new();
    delete.delete(("notes", &key)).if_exists(true);
    simulation.execute(1, &delete).unwrap();
}
