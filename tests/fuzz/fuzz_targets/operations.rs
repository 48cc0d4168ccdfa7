//! Operations that pass validation write only rows that are valid and canonically encoded.

#![no_main]

use stampede_protocol::operation::{Effect, iterate_operations, validate_operations};
use stampede_protocol::result::{read_get_result, read_scan_result};
use stampede_protocol::{Row, Transaction, VersionedRow};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    _ = read_get_result(&mut &*bytes);
    _ = read_scan_result(&mut &*bytes);
    let Ok(summary) = validate_operations(bytes) else { return };
    assert_eq!(iterate_operations(bytes).count(), summary.operation_count);
    let (mut row, mut scratch) = (None::<Row>, Vec::new());
    for operation in iterate_operations(bytes) {
        if let Some(scan) = operation.get_scan() {
            _ = scan.check_rows([(scan.start, 1)].into_iter());
        }
        let current = row.as_ref().map(|row| VersionedRow { row: row.to_ref(), version: 1 });
        match operation.apply(current, &mut scratch) {
            Ok(Effect::Write(written)) => {
                let mut put = Transaction::new();
                put.put(("table", "key"), written);
                put.validate().unwrap();
                assert_eq!(Row::from_iter(written.to_map()).to_ref(), written);
                row = Some(written.to_row());
            }
            Ok(Effect::Delete) => row = None,
            Ok(Effect::Unchanged) | Err(_) => {}
        }
    }
});
