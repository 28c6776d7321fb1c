//! `twinvol.toml`. What is accepted must mean the same after it has been saved again.
#![no_main]

use std::time::Duration;
use twinvol_fuzz as _; // The limit on the heap.

use twinvol_host::directory::settings::Settings;

libfuzzer_sys::fuzz_target!(|text: &str| {
    match Settings::from_toml(text) {
        Ok(settings) => {
            settings.node_config(Duration::ZERO);
            settings.nbd_uri(None);
            let again = Settings::from_toml(&settings.to_toml().unwrap()).unwrap();
            assert_eq!(format!("{again:?}"), format!("{settings:?}"));
        }
        // Showing the place of a mistake takes arithmetic on the text.
        Err(error) => drop(format!("{error:#}")),
    }
});
