# H115: an origin whose file system had failed stayed ready

- **Found by:** the disks tester (a model).
- **Symptom:** every access to `blobs` gave `EIO`. The origin kept a third of the clients, which got 503, and `status` had no `disk_fault`.
- **Cause:** the disk probe ignored all errors.
- **Fix:** while the last probe has failed with `EIO`, the origin is not ready, edges avoid it and `status` names it.
- **Cost:** one transient error of a probe has that effect for up to 5 s.
- **Test:** `H115`.
