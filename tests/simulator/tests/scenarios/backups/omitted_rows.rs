//! A table scan omits only the overdue rows that the log has deleted (R43).

use stampede_protocol::mutation::Space;
use stampede_protocol::operation::OnExpire;
use stampede_protocol::{Row, Transaction};
use stampede_sim::Options;

use super::table_scans::try_read_page;
use crate::support::*;

#[test]
fn table_scan_agrees_with_later_reads_about_an_overdue_target() {
    for (hold_ttl_ms, is_created_again) in [(38, false), (42, true)] {
        let mut simulation = create_cluster(Options::new(1, 3));
        let key = simulation.find_key(HOME);
        let [mut put, mut puts, mut check] = std::array::from_fn(|_| Transaction::new());
        // The deletion of this row marks the start of a sweep period.
        put.put((TABLE, &key), &Row::new()).set_ttl_ms(20);
        simulation.execute(0, &put).unwrap();
        while simulation.count_records(HOME, Space::Rows) > 0 {
            simulation.run_for(to_millis(1));
        }
        let on_expire = OnExpire::new().with_update(TABLE, "", [("count", 2)]);
        puts.put(("holds", &key), &Row::new()).set_ttl_ms(hold_ttl_ms).set_on_expire(&on_expire);
        puts.put((TABLE, &key), &Row::new().with("count", 5)).set_ttl_ms(40);
        simulation.execute(0, &puts).unwrap();
        simulation.run_for(to_millis(44));
        assert_eq!(simulation.count_records(HOME, Space::Rows), 2, "a sweep preceded the scan");
        check.check((TABLE, ""));
        let rows = try_read_page(&mut simulation, HOME, &check, &mut Vec::new()).unwrap();
        assert_eq!(rows.len(), usize::from(is_created_again), "hold_ttl_ms={hold_ttl_ms}");
        simulation.run_for(to_millis(1000));
        let expected_row = is_created_again.then(|| Row::new().with("count", 2));
        assert_eq!(simulation.read_row((TABLE, &key)), expected_row, "hold_ttl_ms={hold_ttl_ms}");
    }
}
