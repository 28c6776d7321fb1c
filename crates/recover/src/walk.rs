//! The three versions' rows as sorted lines, and going through those in step.

use anyhow::Result;

use crate::lines::Lines;
use crate::plan::Compared;
use crate::value::{self, Value};

/// Below every byte of a key, so that lines sort as their keys do.
const END_OF_KEY: u8 = 1;
const TABLE_DIGITS: usize = 6;

/// The table's number, the key, and then the row.
pub(crate) fn write_row(line: &mut Vec<u8>, number: usize, table: &Compared<'_>, row: &[Value]) {
    line.clear();
    line.extend(format!("{number:0TABLE_DIGITS$}").bytes());
    for value in table.key.iter().map(|&it| &row[it]) {
        // Shorter numbers first, so that ticket 9 is listed before ticket 10.
        let digits = if let Value::Number(it) = value { it.len().min(40) } else { 0 };
        line.push(b'0' + u8::try_from(digits).expect("it is small"));
        value::encode(line, [value]);
    }
    line.push(END_OF_KEY);
    value::encode(line, row);
}

fn split(line: &[u8]) -> (&[u8], &[u8]) {
    let (key, rest) = line.split_at(line.iter().position(|&it| it == END_OF_KEY).unwrap_or(0));
    (key, &rest[1..])
}

/// One key of one table.
pub(crate) struct Walk<'a> {
    pub(crate) table: usize,
    pub(crate) key: &'a [u8],
    /// In the base, the loser and the winner. One that is absent is empty.
    pub(crate) rows: [&'a [u8]; 3],
}

impl Walk<'_> {
    /// Equal rows of a table without a key pair off one by one.
    pub(crate) fn over(
        versions: &[Lines; 3],
        mut visit: impl FnMut(Walk<'_>) -> Result<()>,
    ) -> Result<()> {
        let mut readers = [versions[0].read()?, versions[1].read()?, versions[2].read()?];
        loop {
            let heads = readers.each_ref().map(|it| it.line().map(split));
            let Some(key) = heads.iter().flatten().map(|it| it.0).min() else { return Ok(()) };
            let rows = heads.map(|it| it.filter(|it| it.0 == key).map_or(&[][..], |it| it.1));
            let (table, key) = key.split_at(TABLE_DIGITS);
            visit(Walk { table: str::from_utf8(table)?.parse()?, key, rows })?;
            let has_key = rows.map(|it| !it.is_empty());
            for (reader, _) in readers.iter_mut().zip(has_key).filter(|it| it.1) {
                reader.advance()?;
            }
        }
    }
}
