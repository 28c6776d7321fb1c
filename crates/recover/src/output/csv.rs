//! One table's changes, for a spreadsheet. The JSON has the exact values.

use std::io::{self, Write};

use crate::change::{Conflict, Kind, Rows};
use crate::schema::Table;
use crate::value::Value;

/// A spreadsheet rounds a number that has more.
const EXACT_DIGITS: usize = 15;

pub(super) fn write_header(out: &mut impl Write, table: &Table) -> io::Result<()> {
    // Without this mark, Excel takes the file for the local code page.
    out.write_all("\u{feff}number,change,conflict".as_bytes())?;
    for prefix in ["", "before: ", "winner: "] {
        table.columns.iter().try_for_each(|it| write_text(out, &format!("{prefix}{}", it.name)))?;
    }
    out.write_all(b"\r\n")
}

/// The row as the loser last had it, then as it was before an update, and then the winner's in a conflict.
pub(super) fn write_change(
    out: &mut impl Write,
    number: usize,
    rows: &Rows,
    conflict: Option<Conflict>,
) -> io::Result<()> {
    let (kind, before) = match rows.kind() {
        Kind::Insert => ("insert", None),
        Kind::Update => ("update", rows.before.as_ref()),
        Kind::Delete => ("delete", None),
    };
    write!(out, "{number},{kind}")?;
    conflict.map_or(Ok(()), |it| write_text(out, it.describe()))?;
    out.write_all(if conflict.is_none() { b"," } else { b"" })?;
    for row in [Some(rows.latest()), before, conflict.and(rows.winner.as_ref())] {
        for at in 0..rows.latest().len() {
            write_value(out, row.map_or(&Value::Null, |it| &it[at]))?;
        }
    }
    out.write_all(b"\r\n")
}

fn write_value(out: &mut impl Write, value: &Value) -> io::Result<()> {
    let is_exact = |it: &&str| it.bytes().filter(u8::is_ascii_digit).count() <= EXACT_DIGITS;
    match (value, value.plain_number().filter(is_exact)) {
        (_, Some(number)) => write!(out, ",{number}"),
        (Value::Null, _) => out.write_all(b","),
        (Value::Boolean(it), _) => write!(out, ",{it}"),
        (Value::Blob(it), _) => write!(out, ",x'{}'", hex::encode(it)),
        _ => write_text(out, &String::from_utf8_lossy(value.bytes())),
    }
}

/// Text that does not begin with a letter could be taken for a formula, a number or a date.
fn write_text(out: &mut impl Write, text: &str) -> io::Result<()> {
    let mark = if text.starts_with(|it: char| !it.is_alphabetic()) { "'" } else { "" };
    write!(out, ",\"{mark}{}\"", text.replace('"', "\"\""))
}
