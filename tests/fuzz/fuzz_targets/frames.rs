//! Any bytes either decode as messages or are an error.

#![no_main]

use stampede_protocol::client::{Request, Response};
use stampede_protocol::direct::{read_execute, read_prepare};
use stampede_protocol::forwarding::{ForwardingMessage, iterate_outputs};
use stampede_protocol::frame::{Frame, decode};
use stampede_protocol::handshake::{Hello, HelloReply};
use stampede_protocol::limits::MAX_REQUEST_FRAME_BYTES;
use stampede_protocol::peer::PeerMessage;
use stampede_protocol::round::{AppendBatch, BatchAcknowledgement};
use stampede_protocol::table_scan::decode_scan_check;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let mut input = bytes;
    while let Ok(Some(frame)) = Frame::split(&mut input, MAX_REQUEST_FRAME_BYTES) {
        _ = frame.decode::<Request>();
        _ = PeerMessage::read_frame(&frame);
        _ = BatchAcknowledgement::read_body(frame.get_body());
        if let Some(batch) = AppendBatch::read_body(frame.get_body()) {
            batch.iterate_parts().for_each(|(_, part)| _ = part.read_append());
        }
    }
    _ = (read_execute(bytes), read_prepare(bytes));
    _ = (ForwardingMessage::read_body(bytes), iterate_outputs(bytes).count());
    _ = decode_scan_check(bytes);
    _ = decode::<Hello>(bytes);
    _ = decode::<HelloReply>(bytes);
    _ = decode::<Request>(bytes);
    _ = decode::<Response>(bytes);
    _ = decode::<PeerMessage>(bytes);
});
