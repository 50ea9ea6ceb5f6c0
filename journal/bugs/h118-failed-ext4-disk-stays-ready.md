# H118: an origin with a failed ext4 disk was ready again after 5 s

- **Found by:** the uploads tester (a model), after the fix of [H115](h115-failed-file-system-stays-ready.md).
- **Symptom:** the device under `blobs` failed all I/O. `/ready` was 503 for 5 s and then 200, `status` had no `disk_fault`, and a third of the requests got 503.
- **Cause:** the first failed write aborts ext4's journal. Later probes got `EROFS`, which counted as a read-only disk that can serve.
- **Fix:** on `EROFS`, the probe reads one block of a stored file with `O_DIRECT`. Keeping the fault until a write succeeds would have taken a readable disk out of service.
- **Cost:** on a read-only file system, each probe opens up to 257 directories and reads 4 KiB. A bad sector in that block counts as a failed disk. Without support for `O_DIRECT`, the read detects nothing.
- **Test:** `H118`.
