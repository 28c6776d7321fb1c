//! File names as text. One must not forge a line, or drive the terminal.

use std::fmt::Write;

pub(super) fn printable(name: &[u8]) -> String {
    let mut text = String::new();
    for chunk in name.utf8_chunks() {
        let valid =
            chunk.valid().escape_debug().to_string().replace("\\'", "'").replace("\\\"", "\"");
        write!(text, "{valid}{}", chunk.invalid().escape_ascii()).expect("memory takes it");
    }
    text
}
