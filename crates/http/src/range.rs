//! The `Range` field (RFC 9110, section 14).

use std::ops::Range;

use super::request::{parse_decimal, split_list};

/// zchunk starts at 256 ranges per request.
pub(super) const MAX_RANGE_COUNT: usize = 512;

/// Returns the satisfiable ranges of a representation of `size` bytes, in request order.
///
/// Returns `None` if the field is to be ignored: it is malformed, has too many ranges, or asks for
/// more bytes than the whole representation has, or for all of an empty one.
pub(super) fn parse_ranges(field: &[u8], size: u64) -> Option<Vec<Range<u64>>> {
    let (unit, specifiers) = field.split_at_checked("bytes=".len())?;
    let specifier_count = split_list(specifiers).count();
    if !unit.eq_ignore_ascii_case(b"bytes=") || !(1..=MAX_RANGE_COUNT).contains(&specifier_count) {
        return None;
    }
    let mut ranges = Vec::with_capacity(specifier_count);
    let mut unrequested_length = size;
    for specifier in split_list(specifiers) {
        let hyphen_index = specifier.iter().position(|&byte| byte == b'-')?;
        let range = match (&specifier[..hyphen_index], &specifier[hyphen_index + 1..]) {
            ([], suffix_length) => size.saturating_sub(parse_decimal(suffix_length)?)..size,
            (first, []) => parse_decimal(first)?..size,
            (first, last) => {
                let first = parse_decimal(first)?;
                let last = parse_decimal(last).filter(|&last| last >= first)?;
                first..last.saturating_add(1).min(size)
            }
        };
        if size == 0 && range.start == 0 {
            return None;
        }
        if !range.is_empty() {
            unrequested_length = unrequested_length.checked_sub(range.end - range.start)?;
            ranges.push(range);
        }
    }
    Some(ranges)
}

/// Whether every range of the valid `field` is `0-N` or `-N`.
pub(super) fn has_only_end_ranges(field: &[u8]) -> bool {
    split_list(field.get("bytes=".len()..).unwrap_or_default())
        .all(|specifier| matches!(specifier, [b'-', ..] | [b'0', b'-', _, ..]))
}
