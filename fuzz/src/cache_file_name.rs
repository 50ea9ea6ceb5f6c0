//! A file in the cache of a bucket is indexed only under the name by which it would be read and evicted.

use splitkey_store::{BlobRef, CacheClass, Segment, format_segment_name, parse_segment_name};

pub fn create_seeds() -> Vec<Vec<u8>> {
    let blob = BlobRef {
        size: 30 << 20,
        ..BlobRef::from_content(b"")
    };
    let files = [(0, CacheClass::Owned), (14, CacheClass::Copy)];
    Vec::from_iter(
        files.map(|(index, class)| format_segment_name(Segment { blob, index }, class).into()),
    )
}

pub fn check_input(input: &[u8]) {
    let name = String::from_utf8_lossy(input);
    let parsed = parse_segment_name(&name);
    assert!(parsed.is_some() || !create_seeds().iter().any(|seed| seed == input));
    if let Some((segment, class)) = parsed {
        assert_eq!(format_segment_name(segment, class), name);
    }
}
