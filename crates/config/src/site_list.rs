//! Lists of site IDs and ranges, such as `1-8,100`.

use std::collections::BTreeSet;

use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::ids::SiteId;

/// The most IDs that one list may contain.
pub const MAX_SITE_COUNT: u64 = 100_000;

/// Recognizes the items around the comma of `1-1,800` or `1-10,000`, where it is a thousands separator.
fn is_thousands_separator(&(left, right): &(&str, &str)) -> bool {
    let (first, last) = left.trim().rsplit_once('-').unwrap_or(("", left.trim()));
    right.bytes().take_while(u8::is_ascii_digit).count() == 3
        && (first == last || right.starts_with('0'))
        && (1..3).contains(&last.len())
}

/// Parses IDs and inclusive ranges, separated by commas or line ends, into sorted, distinct IDs.
pub fn parse_site_list(text: &str) -> Result<Vec<SiteId>> {
    let build_error = |cause: String| Error::new(ErrorCode::InvalidArgument, format!("invalid site list: {cause}"));
    if let Some((left, right)) = text.split(',').zip(text.split(',').skip(1)).find(is_thousands_separator) {
        return Err(build_error(format!("\"{left},{right}\" is ambiguous; write IDs without thousands separators")));
    }
    let mut sites = BTreeSet::new();
    for item in text.split([',', '\n']).map(str::trim).filter(|item| !item.is_empty()) {
        let (first, last) = item.split_once('-').unwrap_or((item, item));
        let (Ok(first), Ok(last)) = (first.trim().parse::<u64>(), last.trim().parse::<u64>()) else {
            return Err(build_error(format!("{item:?} is not an unsigned 64-bit ID or a range such as 1-8")));
        };
        if first > last {
            return Err(build_error(format!("the range {item} is descending")));
        }
        sites.extend((first..=last).take(MAX_SITE_COUNT as usize + 1).map(SiteId));
        if sites.len() as u64 > MAX_SITE_COUNT {
            return Err(build_error(format!("it has more than {MAX_SITE_COUNT} sites")));
        }
    }
    if sites.is_empty() {
        return Err(build_error("it is empty; expected IDs and ranges such as 1-8,100".into()));
    }
    Ok(sites.into_iter().collect())
}

/// Formats ascending IDs as `parse_site_list` reads them.
pub fn format_site_list(sites: &[SiteId]) -> String {
    let format_range = |range: &[SiteId]| match range {
        [first, .., last] => format!("{first}-{last}"),
        _ => range[0].to_string(),
    };
    let ranges = sites.chunk_by(|left, right| left.0.checked_add(1) == Some(right.0));
    ranges.map(format_range).collect::<Vec<_>>().join(",")
}
