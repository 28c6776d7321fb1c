//! Sizes and times, as people write them.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use twinvol_store::BLOCK_BYTES;

const BINARY_UNITS: [&str; 5] = ["B", "KiB", "MiB", "GiB", "TiB"];

/// Reads `4096`, `64M`, `4TiB` or `3.84TB`. A bare letter is binary, as in `truncate` and `qemu-img`.
pub fn parse_size(text: &str) -> Result<u64, String> {
    let invalid = || format!("{text:?} is not a size; write a number and a unit, like 4TiB");
    let (number, unit) =
        text.split_at(text.bytes().take_while(|it| matches!(it, b'0'..=b'9' | b'.')).count());
    let unit = unit.trim().to_ascii_lowercase();
    let scale = match unit.as_bytes() {
        [] | [b'b'] => 1,
        [prefix, rest @ ..] => {
            let (_, power) = b"kmgt".iter().zip(1..).find(|x| x.0 == prefix).ok_or_else(invalid)?;
            match rest {
                b"" | b"ib" => 1024u64.pow(power),
                b"b" => 1000u64.pow(power),
                _ => return Err(invalid()),
            }
        }
    };
    let (whole, fraction) = number.split_once('.').filter(|_| scale > 1).unwrap_or((number, ""));
    let bytes = || {
        let scaled =
            format!("{whole}{fraction}").parse::<u128>().ok()?.checked_mul(scale.into())?;
        scaled.div_ceil(10u128.checked_pow(fraction.len().try_into().ok()?)?).try_into().ok()
    };
    bytes().ok_or_else(invalid)
}

/// The shortest text that [`parse_size`] reads back exactly.
pub fn exact_size(mut bytes: u64) -> String {
    let mut unit = 0;
    while bytes > 0 && bytes.is_multiple_of(1024) && unit + 1 < BINARY_UNITS.len() {
        bytes /= 1024;
        unit += 1;
    }
    format!("{bytes}{}", BINARY_UNITS[unit])
}

pub fn size(bytes: u64) -> String {
    let unit = (bytes.max(1).ilog(1024) as usize).min(BINARY_UNITS.len() - 1);
    let value = format!("{:.1}", bytes as f64 / (1u64 << (10 * unit)) as f64);
    format!("{} {}", value.trim_end_matches(".0"), BINARY_UNITS[unit])
}

/// Saturates, since some counts are whatever the other node says.
pub fn block_bytes(blocks: u64) -> u64 {
    blocks.saturating_mul(BLOCK_BYTES as u64)
}

pub fn blocks(count: u64) -> String {
    match count {
        0 => "no blocks".to_owned(),
        1 => format!("1 block ({})", size(block_bytes(1))),
        _ => format!("{count} blocks ({})", size(block_bytes(count))),
    }
}

pub fn date(unix_seconds: u64) -> String {
    humantime::format_rfc3339_seconds(time_at(Duration::from_secs(unix_seconds))).to_string()
}

pub fn moment(unix_millis: u64) -> String {
    humantime::format_rfc3339_millis(time_at(Duration::from_millis(unix_millis))).to_string()
}

pub fn unix_time() -> Duration {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default()
}

pub fn unix_millis() -> u64 {
    unix_time().as_millis().try_into().unwrap_or(u64::MAX)
}

/// In its two largest units, like "3h 20m".
pub fn span(seconds: u64) -> String {
    let exact = humantime::format_duration(Duration::from_secs(seconds)).to_string();
    exact.split(' ').take(2).collect::<Vec<_>>().join(" ")
}

fn time_at(unix_time: Duration) -> SystemTime {
    // The other node's clock is not ours to trust, and the formatter stops at the year 9999.
    const LAST_SECOND: u64 = 253_402_300_799;
    UNIX_EPOCH + unix_time.min(Duration::from_secs(LAST_SECOND))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_absurd_count_from_the_other_node_is_shown_as_absurd() {
        assert_eq!(block_bytes(1 << 60), u64::MAX);
    }

    #[test]
    fn sizes_are_read_in_binary_and_decimal_units() {
        assert_eq!(parse_size("4TiB"), Ok(4 << 40));
        assert_eq!(parse_size("64M"), Ok(64 << 20));
        assert_eq!(parse_size("4 TB"), Ok(4_000_000_000_000));
        assert_eq!(parse_size(&exact_size(4_000_000_000_000)), Ok(4_000_000_000_000));
        assert_eq!(parse_size("3.84TB"), Ok(3_840_000_000_000));
        assert_eq!(parse_size("1.5G"), Ok(3 << 29));
        for bad in [
            "",
            "TiB",
            "-1",
            "1.5",
            ".G",
            "1.000.000k",
            "1,5G",
            "4XB",
            "4Tbit",
            "99999999999T",
            "4é",
        ] {
            assert!(parse_size(bad).is_err(), "{bad}");
        }
    }
}
