//! The native module of the npm package: a [`stampede_binding::Session`]. `src/session.ts` uses it.

#![allow(unsafe_code, missing_docs, reason = "the code that `napi` generates")]

use napi::bindgen_prelude::{FnArgs, Function};
use napi::threadsafe_function::ThreadsafeFunctionCallMode;
use napi_derive::napi;
use stampede_binding::IntegerFormat;

fn convert_to_text(response: Vec<u8>) -> String {
    String::from_utf8(response).expect("a response is JSON")
}

#[napi]
pub struct Session {
    session: stampede_binding::Session,
}

#[napi]
impl Session {
    /// The message of the error is a failure response. `handle_response` does not keep the event loop alive.
    #[napi(constructor)]
    pub fn new(
        options: String,
        handle_response: Function<FnArgs<(i64, String)>, ()>,
    ) -> napi::Result<Self> {
        let handle_response = handle_response.build_threadsafe_function().weak::<true>().build()?;
        let deliver_response = move |id, response| {
            let arguments = FnArgs::from((id as i64, convert_to_text(response)));
            handle_response.call(arguments, ThreadsafeFunctionCallMode::NonBlocking);
        };
        stampede_binding::Session::open(options.as_bytes(), IntegerFormat::Tagged, deliver_response)
            .map(|session| Self { session })
            .map_err(|response| napi::Error::from_reason(convert_to_text(response)))
    }

    #[napi]
    pub fn submit_request(&self, id: i64, message: String) -> Option<String> {
        self.session.submit_request(id as u64, message.as_bytes()).map(convert_to_text)
    }

    #[napi]
    pub fn release_request(&self, id: i64) {
        self.session.release_request(id as u64);
    }

    #[napi]
    pub fn close(&self) {
        self.session.close();
    }
}
