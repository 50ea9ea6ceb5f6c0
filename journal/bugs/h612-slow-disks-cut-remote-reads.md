# H612: a full origin cut what it lacked while all disks were slow

- **Found by:** an independent test (a model).
- **Symptom:** with 200 ms for each read on all three origins, most of the 30 files that the full one lacked got 200 and no complete body.
- **Cause:** `peer_source.rs` marked all remote reads of a stalled origin as diverted. Stalled peers refuse those, and no local copy existed to fall back on.
- **Fix:** a read of a blob that the inventory knows to be missing is not diverted, so the peer waits for its disk. Asking the store instead would touch the stalled disk.
- **Cost:** one lookup in memory for each remote read of a stalled origin.
- **Test:** `scripts/test-regressions H612`.
