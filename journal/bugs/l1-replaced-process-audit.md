# L1: a replaced process's audit deleted confirmed files

**Found by** the operations and storage testers (models).

**Symptom.** After `restart` during an audit, the files of the next confirmed publish vanished from every origin.

**Cause.** An audit compares the store with the catalog from its start, and relies on an in-memory set to protect blobs that
were counted since. The replaced process continued its audit, never learned what its successor counted, and `BlobStore::remove`
did not check for the handover.

**Fix.**
- Every change of the store holds a guard (`store/src/ownership.rs`). `hand_over` waits for the guards and then refuses new ones.
- The replicator's tasks and transfers end at the handover, and the old process no longer replaces `sent-blobs-1`.
- Releases 0.2.0 and 0.3.0 skip a removal while another process has a shared lock on `blobs/00`. The owner now always holds one,
  which stops an unfixed predecessor's audit. It keeps the lock until its own successor has started.

**Rejected.** Renaming the directory would make the old process's paths fail, but also every downgrade.

**What remains, only in the upgrade from 0.3.0.** [L35](l35-successor-crash-resumes-audit.md) makes the lock survive the successor's crash.
The one `unlink` that has already passed its check is not stopped.
It matters only if it is delayed until the successor has started and a publish has counted that same blob.

**Cost.** A replaced process repairs nothing, so a corrupt blob cuts its response. A successor deletes nothing until it is ready.

**Tests.** `L1`, with the upgrade from 0.3.0, and `store/tests/ownership.rs`. Three tests in `store/tests/packs.rs` wrote through a
store after its handover. One now asserts the refusal, and the others create their files before the handover.
