//! The control socket's queries, and the responses that the command line reads.
#![no_main]

use twinvol_admin::control::{Response, read_query};
use twinvol_fuzz as _; // The limit on the heap.

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Ok(query) = read_query(bytes) {
        let again = read_query(&serde_json::to_vec(&query).unwrap()[..]).unwrap();
        assert_eq!(format!("{again:?}"), format!("{query:?}"));
    }
    if let Ok(Response::Status(report)) = serde_json::from_slice(bytes) {
        twinvol_admin::report::summary::render(&report);
    }
});
