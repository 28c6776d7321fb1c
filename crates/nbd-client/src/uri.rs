//! `nbd://HOST:PORT/EXPORT` and `nbd+unix:///EXPORT?socket=PATH`.

use std::fmt;
use std::path::PathBuf;
use std::str::FromStr;

use crate::Error;

const DEFAULT_PORT: u16 = 10809;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Address {
    /// `HOST:PORT`.
    Tcp(String),
    Unix(PathBuf),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Uri {
    pub address: Address,
    /// Empty for the default export.
    pub export: String,
}

impl Address {
    pub fn export(&self, name: &str) -> Uri {
        Uri { address: self.clone(), export: name.to_owned() }
    }
}

/// As `twinvol init --nbd` takes it.
impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Address::Tcp(host) => f.write_str(host),
            Address::Unix(path) => write!(f, "unix:{}", path.display()),
        }
    }
}

impl fmt::Display for Uri {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let export = encode(&self.export);
        match &self.address {
            Address::Tcp(host) => write!(f, "nbd://{host}/{export}"),
            Address::Unix(path) => {
                write!(f, "nbd+unix:///{export}?socket={}", encode(&path.to_string_lossy()))
            }
        }
    }
}

impl FromStr for Uri {
    type Err = Error;

    fn from_str(text: &str) -> Result<Uri, Error> {
        parse(text).ok_or_else(|| Error::BadUri(text.to_owned()))
    }
}

fn parse(text: &str) -> Option<Uri> {
    let (scheme, rest) = text.split_once("://")?;
    let (rest, query) = rest.split_once('?').unwrap_or((rest, ""));
    let (host, export) = rest.split_once('/').unwrap_or((rest, ""));
    let address = match scheme {
        "nbd" if host.contains(':') && !host.ends_with(']') => Address::Tcp(host.to_owned()),
        "nbd" => Address::Tcp(format!("{host}:{DEFAULT_PORT}")),
        "nbd+unix" => {
            let socket = query.split('&').find_map(|pair| pair.strip_prefix("socket="))?;
            Address::Unix(decode(socket)?.into())
        }
        _ => return None,
    };
    Some(Uri { address, export: decode(export)? })
}

fn encode(text: &str) -> String {
    let escape = |byte: u8| {
        if byte.is_ascii_alphanumeric() || b"-._~/".contains(&byte) {
            char::from(byte).to_string()
        } else {
            format!("%{byte:02X}")
        }
    };
    text.bytes().map(escape).collect()
}

fn decode(text: &str) -> Option<String> {
    let mut pieces = text.split('%');
    let mut bytes = Vec::from(pieces.next()?);
    for piece in pieces {
        let (digits, rest) = piece.split_at_checked(2)?;
        bytes.push(u8::from_str_radix(digits, 16).ok()?);
        bytes.extend(rest.bytes());
    }
    String::from_utf8(bytes).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn uris_are_read_as_libnbd_writes_them() {
        let tcp = |host: &str, export| Address::Tcp(host.into()).export(export);
        for (text, uri) in [
            ("nbd://depot", tcp("depot:10809", "")),
            ("nbd://[::1]/sales", tcp("[::1]:10809", "sales")),
            ("nbd://10.0.0.1:99/copy/1%3F", tcp("10.0.0.1:99", "copy/1?")),
            ("nbd+unix:///v?socket=/run/a%20b", Address::Unix("/run/a b".into()).export("v")),
        ] {
            assert_eq!(text.parse::<Uri>().unwrap(), uri);
            assert_eq!(uri.to_string().parse::<Uri>().unwrap(), uri);
        }
        for text in ["depot:10809", "http://depot", "nbd+unix:///v", "nbd://depot/%4"] {
            assert!(text.parse::<Uri>().is_err(), "{text}");
        }
    }
}
