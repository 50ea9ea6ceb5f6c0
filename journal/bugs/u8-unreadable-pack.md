# U8: taken-down content stayed in an origin's pack whose table is unreadable

**Found by** reading.

**Cause.** Nothing knows what such a pack holds, and only an audit deleted it. For an edge's packs, see [X17](x17-taken-down-content-on-edges.md).

**Fix.** A takedown deletes it too, under the audit's condition that the origin lacks no other blob that a pack could hold (up to 256 KiB).
A pack that becomes readable again counts as a commit of its blobs, so the taken-down ones are deleted at once instead of at the next audit.

**Second fix.** A full origin never repairs those blobs, so it kept the pack for good. While a takedown exists, an origin now
[counts their copies](../copy-counting.md) every 2 s, and deletes the pack once a majority of the voters has each.

**What remains.** While such a blob is on no majority, as on a sole origin, the pack may hold its last copy and stays. The origin cannot tell that copy from the
taken-down one without the table, and deleting both would lose confirmed data.

**Failed attempt.** Deleting the pack at every takedown passes the open case, and fails its `--transient` variant: the other confirmed files are lost.
At the takedown the origin sees the same errors in both, so for the packs that exist no rule passes both.

**Considered, not built.**

- Hashing the pack at every block to find the content. It finds nothing if the data is unreadable too, as in `U8`, and could erase an equal part of another blob.
- A second copy of each table. It cannot help with a pack that is already unreadable. An entry must also be cleared before its content, or the erased
  copy would shadow a later upload once the table is readable; an unreadable block cannot be changed in part. So the copy would have to become the table, in a new store format.

**Tests.** `unreadable_pack_is_deleted_only_once_no_blob_is_missing` in `crates/replication/src/inventory.rs`; `U8`.
