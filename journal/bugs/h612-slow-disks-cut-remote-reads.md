# H612: a full origin cuts what it lacks while all disks are slow (open)

- **Found by:** an independent test (a model).
- **Symptom:** with 200 ms for each read on all three origins, most of the 30 files that the full one lacked got 200 and no complete body.
- **Cause:** `peer_source.rs` marks all remote reads of a stalled origin as diverted. Stalled peers refuse those, and no local copy exists to fall back on.
- **Untried remedy:** mark a read as diverted only if the origin has the blob.
- **Test:** `scripts/test-regressions H612`, an expected failure.
