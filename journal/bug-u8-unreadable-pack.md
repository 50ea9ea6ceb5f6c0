# U8: taken-down content stayed in an origin's pack whose table is unreadable

**Found by** reading.

**Cause.** Nothing knows what such a pack holds, and only an audit deleted it. For an edge's packs, see [X17](bug-x17-taken-down-content-on-edges.md).

**Fix.** A takedown deletes it too, under the audit's condition that the origin lacks no other blob.

**What remains.** While a blob is missing, the pack may hold its last copy, so it stays until a later audit. The origin cannot tell that copy from the
taken-down one without the table, and deleting both would lose confirmed data.

**Tests.** `unreadable_pack_is_deleted_only_once_no_blob_is_missing` in `crates/replication/src/inventory.rs`.
