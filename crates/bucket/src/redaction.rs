//! Erases members of a pack, and keeps the others at their offsets for earlier backups of the catalog. No I/O.

use bytes::Bytes;
use splitkey_catalog::state::StoredObject;
use splitkey_store::{BlobRef, Segment, VerifiedSegment};

use crate::layout::locate_segment;

/// Returns `content` with zeros in place of the members `blobs`. Another member that is neither intact nor zeros is
/// erased too if `erases_damage`, and otherwise gives `None`. The result is one byte longer than the pack was, by
/// which a listing shows that it may lack members.
pub(crate) fn redact_pack(
    object: &StoredObject,
    content: &Bytes,
    blobs: &[BlobRef],
    erases_damage: bool,
) -> Option<Bytes> {
    let mut redacted = Vec::with_capacity(content.len() + 1);
    for (blob, location) in object.iter_locations() {
        let segment = Segment::from_offset(blob, 0);
        let range = locate_segment(segment, location).1;
        if !blobs.contains(&blob) {
            let is_intact = |encoded: &&[u8]| {
                encoded.iter().all(|byte| *byte == 0)
                    || VerifiedSegment::decode(segment, &content.slice_ref(encoded)).is_some()
            };
            match (content.get(range.start as usize..range.end as usize)).filter(is_intact) {
                Some(encoded) => redacted.extend_from_slice(encoded),
                None if erases_damage => {}
                None => return None,
            }
        }
        redacted.resize(range.end as usize, 0);
    }
    redacted.push(0);
    Some(redacted.into())
}

#[cfg(test)]
mod tests {
    use splitkey_catalog::state::{ObjectId, ObjectName};
    use splitkey_link::{ClusterId, ClusterIdentity};

    use super::*;

    #[test]
    fn redaction_keeps_verified_members_and_is_repeatable() {
        let members = [&b"aa"[..], b"bbb", b"c"].map(BlobRef::from_content);
        let object = StoredObject {
            name: ObjectName {
                namespace: (&ClusterIdentity::new(ClusterId(1))).into(),
                id: ObjectId::default(),
            },
            members: members.into(),
        };
        for (content, index, expected) in [
            ("aabbbc", 1, Some("aa\0\0\0c\0")),
            ("aa\0\0\0c\0", 1, Some("aa\0\0\0c\0")),
            ("aa\0\0\0c\0", 0, Some("\0\0\0\0\0c\0")),
            ("aabbb", 2, Some("aabbb\0\0")),
            ("aabbb", 1, None),
            ("axbbbc", 1, None),
        ] {
            let redacted = redact_pack(&object, &content.into(), &[members[index]], false);
            assert_eq!(redacted, expected.map(Bytes::from), "{content:?}");
        }
        for (content, expected) in [("aabbb", "aa\0\0\0\0\0"), ("axbbbc", "\0\0\0\0\0c\0")] {
            let redacted = redact_pack(&object, &content.into(), &[members[1]], true);
            assert_eq!(redacted, Some(expected.into()), "{content:?}");
        }
    }
}
