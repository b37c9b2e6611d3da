//! Sizes, rates and durations as users write them.

use std::time::Duration;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::error::{Error, ErrorCode, Result};

/// Largest first.
const SIZE_UNITS: [(&str, u64); 11] = [
    ("PiB", 1 << 50),
    ("PB", 1_000_000_000_000_000),
    ("TiB", 1 << 40),
    ("TB", 1_000_000_000_000),
    ("GiB", 1 << 30),
    ("GB", 1_000_000_000),
    ("MiB", 1 << 20),
    ("MB", 1_000_000),
    ("KiB", 1 << 10),
    ("KB", 1000),
    ("B", 1),
];
/// In milliseconds, largest first.
const DURATION_UNITS: [(&str, u64); 5] = [("d", 86_400_000), ("h", 3_600_000), ("m", 60_000), ("s", 1000), ("ms", 1)];

fn build_unit_error(kind: &str, text: &str, expectation: &str) -> Error {
    Error::new(ErrorCode::InvalidArgument, format!("invalid {kind} {text:?}: {expectation}"))
}

/// Splits `text` into its leading number and the rest.
fn split_number(text: &str) -> (&str, &str) {
    let text = text.trim();
    let (number, rest) = text.split_at(text.find(|c: char| !c.is_ascii_digit() && c != '.').unwrap_or(text.len()));
    (number, rest.trim_start())
}

/// Returns the decimal `number` times `factor`, rounded down, or `None` if it is malformed or above `i64::MAX`.
fn scale_number(number: &str, factor: u64) -> Option<u64> {
    let (integer, fraction) = number.split_once('.').unwrap_or((number, ""));
    let mantissa: u128 = format!("{integer}{fraction}").parse().ok()?;
    let value = mantissa.checked_mul(factor.into())? / 10u128.checked_pow(fraction.len().try_into().ok()?)?;
    i64::try_from(value).ok().map(i64::cast_unsigned)
}

fn find_size_unit(unit: &str) -> Option<u64> {
    SIZE_UNITS.iter().find(|(name, _)| name.eq_ignore_ascii_case(unit)).map(|(_, factor)| *factor)
}

/// Formats `value` without loss, in the largest unit that divides it.
fn format_exactly(value: u64, units: &[(&str, u64)]) -> String {
    let smallest = &units[units.len() - 1];
    let (name, factor) =
        units.iter().find(|(_, factor)| value != 0 && value.is_multiple_of(*factor)).unwrap_or(smallest);
    format!("{}{name}", value / factor)
}

/// Parses a size such as `256MB` or `1.5GiB` into bytes. A number without a unit is in bytes.
pub fn parse_size(text: &str) -> Result<u64> {
    let (number, unit) = split_number(text);
    let factor = if unit.is_empty() && !number.contains('.') { Some(1) } else { find_size_unit(unit) };
    factor
        .and_then(|factor| scale_number(number, factor))
        .ok_or_else(|| build_unit_error("size", text, "expected a number and a unit, such as 256MB or 1.5GiB"))
}

/// Parses a positive rate such as `100MB/s`, `10Gbit/s` or `10Gbps` into bytes per second.
pub fn parse_rate(text: &str) -> Result<u64> {
    let (number, unit) = split_number(text);
    let bit_prefix = unit.strip_suffix("bit/s").or(unit.strip_suffix("bit")).or(unit.strip_suffix("bps"));
    let byte_unit = unit.strip_suffix("/s").unwrap_or(unit);
    let rate = match bit_prefix {
        Some(prefix) => {
            find_size_unit(&format!("{prefix}B")).and_then(|factor| Some(scale_number(number, factor)? / 8))
        }
        None if byte_unit.ends_with('b') => {
            return Err(build_unit_error("rate", text, "b is ambiguous; write B for bytes (MB/s) or bit (Mbit/s)"));
        }
        None => find_size_unit(byte_unit).and_then(|factor| scale_number(number, factor)),
    };
    rate.filter(|rate| *rate > 0).ok_or_else(|| {
        build_unit_error("rate", text, "expected a positive number and a unit, such as 100MB/s or 10Gbit/s")
    })
}

/// Parses a duration such as `500ms`, `1.5s`, `20m` or `1h30m`, to a whole number of milliseconds.
pub fn parse_duration(text: &str) -> Result<Duration> {
    let sum_terms = || {
        let (mut total_ms, mut rest) = (0u64, text);
        loop {
            let (number, tail) = split_number(rest);
            let (unit, tail) = tail.split_at(tail.find(|c: char| !c.is_ascii_alphabetic()).unwrap_or(tail.len()));
            let (_, factor) = DURATION_UNITS.iter().find(|(name, _)| *name == unit)?;
            total_ms = total_ms.checked_add(scale_number(number, *factor)?)?;
            if tail.is_empty() {
                return Some(total_ms);
            }
            rest = tail;
        }
    };
    let total_ms = if text.trim() == "0" { Some(0) } else { sum_terms() };
    // The limit keeps sums of durations and clock readings far from overflow.
    total_ms.filter(|total_ms| *total_ms <= 36_500 * 86_400_000).map(Duration::from_millis).ok_or_else(|| {
        build_unit_error("duration", text, "expected a number and a unit (ms, s, m, h or d), such as 30s, up to 36500d")
    })
}

/// Formats a byte count for display, in decimal units with about three significant digits.
pub fn format_size(byte_count: u64) -> String {
    let mut decimal_units = SIZE_UNITS.iter().filter(|(name, _)| !name.contains('i'));
    match decimal_units.find(|(_, factor)| byte_count >= *factor && *factor > 1) {
        Some((name, factor)) => {
            let value = byte_count as f64 / *factor as f64;
            let precision = usize::from(value < 100.0) + usize::from(value < 10.0);
            format!("{value:.precision$} {name}")
        }
        None => format!("{byte_count} B"),
    }
}

/// Formats a rate for display.
pub fn format_rate(bytes_per_second: u64) -> String {
    format!("{}/s", format_size(bytes_per_second))
}

/// Formats a duration for display, with at most two units.
pub fn format_duration(duration: Duration) -> String {
    match duration.as_secs() {
        0 => format!("{}ms", duration.as_millis()),
        1..60 => format!("{}s", (duration.as_millis() / 100) as f64 / 10.0),
        seconds @ 60..3600 => format!("{}m{:02}s", seconds / 60, seconds % 60),
        seconds @ 3600..86_400 => format!("{}h{:02}m", seconds / 3600, seconds / 60 % 60),
        seconds => format!("{}d{:02}h", seconds / 86_400, seconds / 3600 % 24),
    }
}

macro_rules! define_text_quantity {
    ($(#[$documentation:meta])* $name:ident, $parse:ident, $suffix:literal) => {
        $(#[$documentation])*
        pub struct $name;

        impl serde_with::SerializeAs<u64> for $name {
            fn serialize_as<S: Serializer>(value: &u64, serializer: S) -> std::result::Result<S::Ok, S::Error> {
                (format_exactly(*value, &SIZE_UNITS) + $suffix).serialize(serializer)
            }
        }

        impl<'de> serde_with::DeserializeAs<'de, u64> for $name {
            fn deserialize_as<D: Deserializer<'de>>(deserializer: D) -> std::result::Result<u64, D::Error> {
                $parse(&String::deserialize(deserializer)?).map_err(serde::de::Error::custom)
            }
        }
    };
}

define_text_quantity!(
    /// A `serde_with` adapter that stores a byte count as text with a unit.
    ByteSize, parse_size, ""
);
define_text_quantity!(
    /// A `serde_with` adapter that stores bytes per second as text with a unit.
    ByteRate, parse_rate, "/s"
);
