//! The files that people edit, as their editors save them: UTF-8, or UTF-16 with a byte order mark.

use std::io::Write;
use std::path::Path;
use std::{fs, io};

/// What is said of a line that has other bytes.
pub const NOT_UTF_8: &str = "is not UTF-8 text; save the file as UTF-8";

/// Another encoding is [`io::ErrorKind::InvalidData`].
pub fn read(path: &Path) -> io::Result<String> {
    decode(&fs::read(path)?, true)
}

/// For a file that is never written back, so that a comment in Latin-1 does no harm. Such a letter
/// becomes [`char::REPLACEMENT_CHARACTER`].
pub fn read_lossy(path: &Path) -> io::Result<String> {
    decode(&fs::read(path)?, false)
}

/// Adds whole lines in the file's own encoding, with one write. An editor may have left its last line open.
pub fn append(path: &Path, lines: &str) -> io::Result<()> {
    let before = fs::read(path).unwrap_or_default();
    let (text, encoding, _) = encoding_rs::UTF_8.decode(&before);
    let lines = if text.is_empty() || text.ends_with('\n') { lines } else { &format!("\n{lines}") };
    let bytes = match encoding.name() {
        "UTF-16LE" => lines.encode_utf16().flat_map(u16::to_le_bytes).collect(),
        "UTF-16BE" => lines.encode_utf16().flat_map(u16::to_be_bytes).collect(),
        _ => Vec::from(lines),
    };
    let mut file = fs::OpenOptions::new().append(true).create(true).open(path)?;
    file.write_all(&bytes).and_then(|()| file.sync_all())
}

/// Names the file. The `advice` is for one that cannot be read at all.
pub fn explain(error: io::Error, path: &Path, advice: &str) -> anyhow::Error {
    let context = match error.kind() {
        io::ErrorKind::InvalidData => format!("cannot use {}", path.display()),
        _ => format!("cannot read {}; {advice}", path.display()),
    };
    anyhow::Error::from(error).context(context)
}

fn decode(bytes: &[u8], is_strict: bool) -> io::Result<String> {
    let (text, _, is_malformed) = encoding_rs::UTF_8.decode(bytes);
    let is_foreign =
        |it| it == '\0' || (is_strict && is_malformed && it == char::REPLACEMENT_CHARACTER);
    if let Some(line) = text.lines().position(|line| line.contains(is_foreign)) {
        let cause = format!("line {} {NOT_UTF_8}", line + 1);
        return Err(io::Error::new(io::ErrorKind::InvalidData, cause));
    }
    // Files that were joined have a mark each.
    Ok(text.split_inclusive('\n').map(|line| line.trim_start_matches('\u{feff}')).collect())
}
