//! Any bytes are either no record of a log entry, or one that survives a round trip.

#![no_main]

use stampede_state::{
    AccessRecord, Decision, Intent, LogRecord, Term, decode_expiry_key, is_valid_block,
};

fn encode_with(write: impl FnOnce(&mut Vec<u8>)) -> Vec<u8> {
    let mut output = Vec::new();
    write(&mut output);
    output
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Some(record) = LogRecord::read(&mut &*bytes) {
        let encoding = encode_with(|output| record.write(output));
        assert_eq!(LogRecord::read(&mut &*encoding), Some(record));
    }
    for access in AccessRecord::iterate(bytes) {
        let encoding = encode_with(|output| access.write(output));
        assert_eq!(AccessRecord::read(&mut &*encoding), Some(access));
    }
    for term in Term::iterate(bytes) {
        assert_eq!(Term::iterate(&encode_with(|output| term.write(output))).next(), Some(term));
    }
    if let Some(intent) = Intent::decode(bytes) {
        let id = Intent::decode_transaction_id(bytes);
        let encoding = encode_with(|output| intent.write_with_id(output, id.as_ref()));
        assert_eq!(Intent::decode(&encoding), Some(intent));
        assert_eq!(Intent::decode_transaction_id(&encoding), id);
    }
    if let Some(decision) = Decision::decode(bytes) {
        assert_eq!(Decision::decode(&encode_with(|output| decision.write(output))), Some(decision));
    }
    _ = (decode_expiry_key(bytes), is_valid_block(bytes));
});
