//! One entry of `changes.json`, on one line.

use std::io::Write;

use anyhow::Result;
use serde_json::json;

use crate::change::{Conflict, Rows};
use crate::plan::Compared;
use crate::schema::Table;
use crate::value::{Row, Value};

pub(super) fn write_change(
    out: &mut impl Write,
    number: usize,
    Compared { table, key, .. }: &Compared<'_>,
    rows: &Rows,
    conflict: Option<Conflict>,
    is_applied: bool,
) -> Result<()> {
    let (database, name, kind) =
        (json!(table.database), json!(table.short_name()), json!(rows.kind()));
    write!(
        out,
        r#"{{"number":{number},"database":{database},"table":{name},"change":{kind},"key":"#
    )?;
    write_row(out, table, rows.latest(), key.iter().copied())?;
    for (name, row) in [("before", &rows.before), ("after", &rows.after), ("winner", &rows.winner)]
    {
        write!(out, r#","{name}":"#)?;
        match row {
            Some(row) => write_row(out, table, row, 0..row.len())?,
            None => out.write_all(b"null")?,
        }
    }
    Ok(write!(
        out,
        r#","conflict":{},"reason":{},"applied":{is_applied}}}"#,
        conflict.is_some(),
        json!(conflict)
    )?)
}

fn write_row(
    out: &mut impl Write,
    table: &Table,
    row: &Row,
    columns: impl Iterator<Item = usize>,
) -> Result<()> {
    for (place, at) in columns.enumerate() {
        out.write_all(if place == 0 { b"{" } else { b"," })?;
        serde_json::to_writer(&mut *out, &table.columns[at].name)?;
        out.write_all(b":")?;
        match (&row[at], str::from_utf8(row[at].bytes())) {
            (Value::Null, _) => out.write_all(b"null")?,
            (Value::Blob(bytes), _) => write!(out, r#"{{"hex":"{}"}}"#, hex::encode(bytes))?,
            (it, Err(_)) => write!(out, r#"{{"text_hex":"{}"}}"#, hex::encode(it.bytes()))?,
            (it, Ok(text)) if matches!(it, Value::Boolean(_)) || it.plain_number().is_some() => {
                out.write_all(text.as_bytes())?;
            }
            (_, Ok(text)) => serde_json::to_writer(&mut *out, text)?,
        }
    }
    Ok(out.write_all(b"}")?)
}
