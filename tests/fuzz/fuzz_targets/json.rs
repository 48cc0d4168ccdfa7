//! Any text is a request or an error, and every accepted row survives a round trip.

#![no_main]

use stampede_json::{
    FeedReadRequest, JsonRow, RowView, StatusRequest, TableScanRequest, TransactionRequest,
    parse_json,
};

libfuzzer_sys::fuzz_target!(|text: &[u8]| {
    _ = parse_json::<StatusRequest>(text);
    _ = parse_json::<FeedReadRequest>(text);
    if let Ok(scan) = parse_json::<TableScanRequest>(text) {
        _ = (scan.build_query(), scan.build_segment(), scan.decode_cursor());
    }
    let Ok(request) = parse_json::<TransactionRequest>(text) else { return };
    let Ok(transaction) = request.into_transaction() else { return };
    assert_eq!(transaction.iterate().count(), transaction.get_operation_count());
    for row in transaction.iterate().filter_map(|operation| operation.get_row()) {
        let JsonRow(parsed) = parse_json(&serde_json::to_vec(&RowView(row)).unwrap()).unwrap();
        assert_eq!(parsed.to_ref(), row);
    }
});
