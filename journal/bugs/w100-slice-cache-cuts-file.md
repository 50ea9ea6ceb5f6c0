# W100: behind a cache with slices, Python took the first slice of a replaced file for all of it

- **Found by:** an independent test (a model).
- **Cause:** the fix of [B100](b100-header-read-is-refused.md) served `bytes=0-N` of up to 1 MiB, which is the slice in nginx's manual.
  nginx then answered 200, got 412 for the second slice, and closed the connection. urllib and requests on urllib3 1 accept that.
  Release 0.4.0 refused the first slice, so the client got the 412.
- **Measured:** with slices of 1 MiB, 256 KiB and 64 KiB, requests saved about one slice of 3 MiB and exited with 0.
- **Rejected:** recognizing the cache. nginx adds no field by default, and can send curl's order.
- **Fix:** a read of the start is limited to 32 KiB. No cache asks for a suffix, so that limit stays at 1 MiB.
- **Cost:** a longer header of a replaced file needs a validator, as in 0.4.0. [W102](w102-end-read-joins-versions.md) remains.
- **Test:** `tests/regressions/clients/test_slice_cache_cuts_replaced_file.py`.
