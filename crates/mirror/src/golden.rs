//! For the tests that pin bytes: those of the link, and of the notes in the store.
//!
//! The store's `tests/golden.rs` says when and how to write a fixture again.

use std::fmt::Write;

use twinvol_history::{Generation, GenerationId, Tip, WriteNumber};

/// Every field of a sample differs from its neighbours, so that a swap shows.
pub(crate) fn write_number(from: u64) -> WriteNumber {
    WriteNumber { generation: GenerationId { depth: from, random: from + 1 }, count: from + 2 }
}

pub(crate) fn tip(from: u64) -> Tip {
    Tip::from_iter([write_number(from), write_number(from + 3)])
}

pub(crate) fn generation(from: u64) -> Generation {
    let id = GenerationId { depth: from + 6, random: from + 7 };
    Generation {
        id,
        parents: tip(from),
        node: Some("a".into()),
        writer: Some("b".into()),
        began_unix_seconds: from + 8,
    }
}

fn path_of(fixture: &str) -> String {
    format!("{}/fixtures/{fixture}", env!("CARGO_MANIFEST_DIR"))
}

/// For what an earlier release sends, before the fixture is written again. So a new field must have a
/// default. Only a protocol that was never released may be broken, by deleting the fixture first.
pub(crate) fn assert_still_read(fixture: &str, is_read: impl Fn(Vec<u8>) -> bool) {
    for line in std::fs::read_to_string(path_of(fixture)).unwrap_or_default().lines() {
        let byte = |at| u8::from_str_radix(&line[at..at + 2], 16).unwrap();
        assert!(is_read((0..line.len()).step_by(2).map(byte).collect()), "no longer read: {line}");
    }
}

/// The fixture has a line of hexadecimal for each sample.
pub(crate) fn assert_unchanged(fixture: &str, samples: impl IntoIterator<Item = Vec<u8>>) {
    let path = path_of(fixture);
    let mut text = String::new();
    for sample in samples {
        sample.iter().for_each(|byte| write!(text, "{byte:02x}").unwrap());
        text.push('\n');
    }
    if std::env::var_os("REGENERATE").is_some() {
        std::fs::write(&path, &text).unwrap();
    }
    assert_eq!(std::fs::read_to_string(&path).unwrap(), text);
}
