//! Describes a `multipart/byteranges` body, which may be cut anywhere.

use splitkey_checker::history::Body;
use splitkey_harness::identify_version;

/// Every requested range has at least this many bytes, which reveal the version.
pub const MIN_RANGE_LENGTH: u64 = 8;

/// Appends the `Content-Range` of each part to `part_ranges`.
pub fn parse_multipart(
    content_name: &str,
    boundary: &str,
    bytes: &[u8],
    is_complete: bool,
    part_ranges: &mut Vec<String>,
) -> Body {
    let (mut body, mut rest) = (Body::Unidentified, bytes);
    let describe_mismatch = |rest: &[u8]| Body::Mismatch((bytes.len() - rest.len()) as u64);
    while let Some(head_length) = rest.windows(4).position(|window| window == b"\r\n\r\n") {
        let Some((range, start, length)) = parse_part_head(&rest[..head_length], boundary) else {
            return describe_mismatch(rest);
        };
        part_ranges.push(range.into());
        rest = &rest[head_length + 4..];
        let content = &rest[..length.min(rest.len())];
        if content.len() as u64 >= MIN_RANGE_LENGTH {
            match identify_version(content_name, start, content).map(Body::Version) {
                Ok(part) if body == Body::Unidentified || body == part => body = part,
                _ => return describe_mismatch(rest),
            }
        }
        rest = &rest[content.len()..];
    }
    if is_complete && rest.trim_ascii_end() != format!("\r\n--{boundary}--").as_bytes() {
        return describe_mismatch(rest);
    }
    body
}

/// Returns the part's `Content-Range`, with its start and length.
fn parse_part_head<'a>(head: &'a [u8], boundary: &str) -> Option<(&'a str, u64, usize)> {
    let head = str::from_utf8(head).ok()?;
    let head = head.strip_prefix("\r\n").unwrap_or(head);
    let mut lines = head.strip_prefix(&format!("--{boundary}\r\n"))?.lines();
    let range = lines.find_map(|line| line.strip_prefix("Content-Range: "))?;
    let mut offsets = range.strip_prefix("bytes ")?.split(['-', '/']);
    let mut parse_offset = || offsets.next()?.parse::<u64>().ok();
    let (first, last) = (parse_offset()?, parse_offset()?);
    Some((range, first, last.checked_sub(first)? as usize + 1))
}

#[cfg(test)]
mod tests {
    use splitkey_harness::Content;

    use super::*;

    fn create_body(versions: [u32; 2]) -> Vec<u8> {
        let mut bytes = Vec::new();
        for (start, version) in [50, 0].into_iter().zip(versions) {
            let range = format!("bytes {start}-{}/100", start + 9);
            bytes.extend(format!("\r\n--B\r\nContent-Range: {range}\r\n\r\n").bytes());
            bytes.extend(Content::new("a", version).generate_bytes(start, 10));
        }
        [bytes, b"\r\n--B--\r\n".into()].concat()
    }

    #[test]
    fn only_cuts_and_parts_of_one_version_are_accepted() {
        let parse = |bytes: &[u8], is_complete| {
            parse_multipart("a", "B", bytes, is_complete, &mut Vec::new())
        };
        let bytes = create_body([1, 1]);
        assert_eq!(parse(&bytes, true), Body::Version(1));
        assert!(matches!(
            parse(&create_body([1, 2]), true),
            Body::Mismatch(_)
        ));
        for length in 0..bytes.len() - 2 {
            assert!(!matches!(parse(&bytes[..length], false), Body::Mismatch(_)));
            assert!(matches!(parse(&bytes[..length], true), Body::Mismatch(_)));
        }
    }
}
