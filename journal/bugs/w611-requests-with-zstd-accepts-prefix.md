# W611: requests on urllib3 1 accepts a cut body if the program offers `gzip, deflate, zstd`

- **Found by:** an independent test (a model).
- **Symptom:** the program got a quarter of a file and exited with 0. Release 0.4.0 sent chunks, whose cut it notices.
- **Cause:** that value was taken as proof of urllib3 2, which checks the length. [W101](w101-browser-encodings.md) had narrowed the shortcut and left it.
- **Fix:** the shortcut is deleted, so requests always gets chunks.
- **Cost:** requests on urllib3 2 with zstd no longer gets `Content-Length`, unless it has `accepts_both_length_fields`.
- **Test:** `W611`.
