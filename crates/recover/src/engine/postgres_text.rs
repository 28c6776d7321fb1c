//! How a PostgreSQL database's text is read.

use anyhow::{Context, Result};

use crate::value::Value;

#[derive(PartialEq)]
pub(super) enum Encoding {
    /// `SQL_ASCII` promises nothing about its bytes, so they are not converted.
    Unknown,
    /// PostgreSQL converts it to UTF-8.
    Converted,
    /// It has a byte for each letter, and may hold bytes that stand for none, at which PostgreSQL would stop.
    Unmapped,
    /// The same, with the letters of the bytes from 128 on.
    Mapped(Vec<Option<Vec<u8>>>),
}

impl Encoding {
    pub(super) const FUNCTION: &str =
        "CREATE FUNCTION pg_temp.letter(byte int) RETURNS text LANGUAGE plpgsql SET exit_on_error = off AS $$
        BEGIN RETURN encode(convert(set_byte('?', 0, byte), getdatabaseencoding(), 'UTF8'), 'hex');
        EXCEPTION WHEN data_exception THEN RETURN ''; END $$;\n\n";
    pub(super) const QUERY: &str =
        "SELECT byte, pg_temp.letter(byte) FROM generate_series(128, 255) byte";

    pub(super) fn called(name: &str) -> Encoding {
        match name {
            "SQL_ASCII" => Encoding::Unknown,
            _ if ["WIN", "LATIN", "ISO_8859", "KOI8"].iter().any(|it| name.starts_with(it)) => {
                Encoding::Unmapped
            }
            _ => Encoding::Converted,
        }
    }

    /// From the rows of `QUERY`.
    pub(super) fn map(rows: Vec<(String, String)>) -> Result<Encoding> {
        let letters = rows
            .iter()
            .map(|(_, it)| hex::decode(it).map(|it| Some(it).filter(|it| !it.is_empty())));
        Ok(Encoding::Mapped(
            letters.collect::<Result<_, _>>().context("postgres printed no letter")?,
        ))
    }

    pub(super) fn of_statements(&self) -> &'static str {
        if *self == Encoding::Unknown { "SQL_ASCII" } else { "UTF8" }
    }

    pub(super) fn of_rows(&self) -> &'static str {
        if *self == Encoding::Converted { "UTF8" } else { "SQL_ASCII" }
    }

    /// Text with a byte that stands for no letter stays as its bytes.
    pub(super) fn value(&self, stored: &[u8]) -> Value {
        let Encoding::Mapped(letters) = self else { return Value::Text(stored.into()) };
        let mut text = Vec::with_capacity(stored.len());
        for &byte in stored {
            match byte.checked_sub(128).map(|it| letters.get(usize::from(it))) {
                None => text.push(byte),
                Some(Some(Some(letter))) => text.extend(letter),
                Some(_) => return Value::Blob(stored.into()),
            }
        }
        Value::Text(text)
    }
}
