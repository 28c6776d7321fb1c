//! A row's values, and their form as a line without control characters but for the tabs between them.

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Value {
    Null,
    /// As the database prints it, so that no digit is lost. It may be `NaN`, or infinite.
    Number(String),
    Boolean(bool),
    /// Neither database makes sure that it is UTF-8.
    Text(Vec<u8>),
    Blob(Vec<u8>),
}

pub(crate) type Row = Vec<Value>;

const ESCAPE: u8 = b'\\';

impl Value {
    /// Whatever its type.
    pub(crate) fn bytes(&self) -> &[u8] {
        match self {
            Value::Null => b"",
            Value::Number(it) => it.as_bytes(),
            Value::Boolean(true) => b"true",
            Value::Boolean(false) => b"false",
            Value::Text(it) | Value::Blob(it) => it,
        }
    }

    /// A number that JSON and spreadsheets take as it is.
    pub(crate) fn plain_number(&self) -> Option<&str> {
        let Value::Number(text) = self else { return None };
        serde_json::from_str::<serde_json::Number>(text).is_ok().then_some(text)
    }
}

pub(crate) fn encode<'a>(line: &mut Vec<u8>, values: impl IntoIterator<Item = &'a Value>) {
    for value in values {
        line.push(match value {
            Value::Null => b'-',
            Value::Number(_) => b'n',
            Value::Boolean(_) => b'?',
            Value::Text(_) => b't',
            Value::Blob(_) => b'b',
        });
        for &byte in value.bytes() {
            match byte {
                ..0x20 | ESCAPE => line.extend([ESCAPE, byte + 0x40]),
                _ => line.push(byte),
            }
        }
        line.push(b'\t');
    }
}

/// Takes only what `encode` made.
pub(crate) fn decode(line: &[u8]) -> Row {
    let value = |(&tag, rest): (&u8, &[u8])| {
        let (mut bytes, mut rest) = (Vec::with_capacity(rest.len()), rest.iter());
        while let Some(&byte) = rest.next() {
            bytes.push(if byte == ESCAPE { rest.next().expect("a pair") - 0x40 } else { byte });
        }
        match tag {
            b'n' => Value::Number(String::from_utf8_lossy(&bytes).into_owned()),
            b'?' => Value::Boolean(bytes == b"true"),
            b't' => Value::Text(bytes),
            b'b' => Value::Blob(bytes),
            _ => Value::Null,
        }
    };
    line.split(|&it| it == b'\t').filter_map(<[u8]>::split_first).map(value).collect()
}

/// The same for any case, trailing spaces or form of a number.
pub(crate) fn loosely(value: &Value) -> Vec<u8> {
    let text = String::from_utf8_lossy(value.bytes()).trim_end_matches(' ').to_lowercase();
    match value {
        Value::Blob(bytes) => bytes.clone(),
        Value::Number(_) if text.contains('e') => match text.parse::<f64>() {
            Ok(it) if it.fract() == 0.0 => format!("{it:.0}").into(),
            _ => text.into(),
        },
        Value::Number(_) if text == "-0.0" => "0".into(),
        Value::Number(_) if text.contains('.') => {
            text.trim_end_matches('0').trim_end_matches('.').into()
        }
        _ => text.into(),
    }
}

/// Fit for a terminal.
pub(crate) fn printable(text: &str) -> String {
    let shown = |it: char| if it.is_control() { it.escape_default().collect() } else { it.into() };
    text.chars().map(|it| -> String { shown(it) }).collect()
}

/// The whole number that it is, in whatever form.
pub(crate) fn number(value: &Value) -> Option<i64> {
    String::from_utf8_lossy(&loosely(value)).trim().parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_byte_comes_back() {
        let all = Vec::from_iter(0..=255);
        let row =
            [Value::Text(all.clone()), Value::Null, Value::Text(Vec::new()), Value::Blob(all)];
        let mut line = Vec::new();
        encode(&mut line, &row);
        assert!(line.iter().all(|&it| it >= 0x20 || it == b'\t'));
        assert_eq!(decode(&line), row);
    }
}
